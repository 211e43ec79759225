# A base that lost every copy during the last save took all commits

**Found by** a second reading of [what is deleted](../what-is-deleted.md).

**How it showed.** On local disks, with the base deleted during the last save, `train` aborted, could restore nothing, and exited with 1.

**Cause.** Another try at a step kept its bases, for the agent to fetch again. The leader knew of a lost commit only on shared storage, so the second failure ended the generation.

**Fix.** A count that finds no copy of a base marks the latest commit as lost, so the workers keep their state. A try does without a base that was missing at the try before too.

**Test.** `test_a_base_that_loses_every_copy_during_the_last_save_costs_only_that_save` in tests/runtime/test_confirming.py.

**Cost.** None.
