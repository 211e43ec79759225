# A schedule started a rare source over

**Found by** an independent test of the places in the data.

**How it showed.** A corpus with one batch in 100 was repeated.

**Cause.** What 64 batches had not called was taken to be new.

**Fix.** See [a move needs proof](../places.md#a-move-needs-proof).

**Test.** `test_a_rare_source_goes_on`, `test_the_leader_admits_no_batch_that_contradicts_the_recorded_places`.

**Cost.** Up to 1,024 more batches at a stage's start and end, if it holds a shared corpus and does not call it.
