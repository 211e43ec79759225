# `batch` was called before `make`

**Found by** an independent test of the clients.

**How it showed.** A corpus that was tokenized on first use kept the padding from before `make`.

**Cause.** The first batch was made before the recording began.

**Fix.** It is made after `make`. **A map-style dataset is still read before,** since its first examples identify it in stored runs. Undoing those reads by snapshot was weighed, but would also undo a cache whose iterator stays used up.

**Test.** `batch_caches_what_make_has_set`. `test_a_dataset_caches_only_what_it_has_made_after_make` is expected to fail.

**Cost.** None for a step.
