# A step was committed half from each machine's data

**How it showed.** `machines_that_disagree_on_trips_are_committed.py`: two machines ran 2 and 1 trips of a loop that had no collective, and `train` exited with 0.

**Cause.** The trips came from a stale file. Only the transport could notice, and only if the loop communicates.

**Fix.** The machines compare the batch before the step is granted: see [the fix for replicas](replicas_that_disagree_are_committed.md).

**Test.** `test_a_machine_with_a_stale_file_ends_the_run_after_the_steps_before`. `test_divergence.py` and the checker provoked their divergences through
`batch`, and the hashes now catch those. They remain, and each has a twin that changes the trips after hashing (`diverges_in=memory`, `diverge-in-memory`), which only the engine can find.
The test of a machine that computes for 40 s gives it its extra work in the same way.

**Cost.** None beyond that fix's.
