# A fork to another slice of a Grain source began in its middle

**Found by** an independent test of the places in the data.

**How it showed.** A fork from `records[:150]` to `records[150:]` skipped 20 records. Another shuffle went on in its middle too.

**Cause.** All datasets over one source counted as one corpus.

**Fix.** The starts and strides of slices, and the seeds of shuffles, now count. See [what is the same corpus](../places.md#what-is-the-same-corpus).

**Test.** `test_another_slice_or_shuffle_of_a_grain_source_begins_at_its_start`.

**Cost.** None on the step's path.
