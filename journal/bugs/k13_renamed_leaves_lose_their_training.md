# A renamed leaf lost its training

**Found by** a review of the known limits, and shown by an independent test of fused operations.

**How it showed.** A fork renamed `linear/kernel` to `dense/kernel` and added an average. `--allow-change state` reset the weight, with exit code 0.

**Cause.** Only a name that was another with more parts was taken for a renaming.

**Fix.** That guess is deleted. A change that both drops leaves and adds untrained ones must name what it drops, with `--drop-leaves`. One that only drops cannot reset anything, and is listed as before. A new average still begins at the first weights, as the manual says: `init` cannot tell it from a frozen reference, which must.

**Test.** `test_new_leaves_come_from_init_and_dropped_ones_are_listed`.

**Cost.** Replacing an optimizer needs one more flag.

**What an independent test of the fix found.** A renamed leaf counted as given if the run's usual `--init-from` still matched it, and so went back to the first weights. And any loaded leaf excused
the reset of a renamed optimizer. Now only arrays that the run did not start from count, and only those that take a dropped leaf's place excuse zeros. The test is `test_a_renaming_is_not_excused_by_the_first_weights`.
