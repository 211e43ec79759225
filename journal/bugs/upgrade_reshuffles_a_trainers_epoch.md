# An upgrade reshuffled a trainer's epoch

**Found by** an independent test.

**How it showed.** A run of 0.3.0 with `group_by_length`, resumed as its refusal advised, trained 8 of 40 examples twice and 8 never.

**Cause.** That release drew another order than `train()`, and nothing in the place said so.

**Fix.** An old place is carried over only for the default sampler, in a stream's first pass, or at the end of an epoch. Otherwise the refusal says why, and gives the example with which the epoch begins.

**Test.** `test_a_place_that_counted_steps_becomes_one_that_counts_examples`.

**Cost.** The first resume reads the earlier batches again, to count their rows.
