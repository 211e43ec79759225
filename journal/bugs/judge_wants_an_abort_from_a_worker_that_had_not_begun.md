# The judge wanted an abort from a worker that had not begun

**How it showed.** The scenario `0-kept-shared` broke `abort` once in CI. A worker was killed just after a commit, the run resumed 18 ms later, and the coordinator was killed 5 ms after that. Two ranks reported this second fault, and four did not. All six stepped again within a second.

**Cause.** The checker's. It took `resume` to mean that every worker runs, but the leader writes that as it tells the machines. One that has not begun has nothing to abort.

**Fix.** If a coordinator fails within 0.1 s of a `resume`, and that generation reports no step, then the very same process may instead take part in a later step within the 10 s. A worker that hangs, or is replaced, still breaks the promise. So does one on a machine where any worker has reported that generation, a condition that an independent review added.

**Test.** `test_a_worker_that_a_dying_leader_has_not_told` in tests/checker/test_judge.py, and the record of that run.

**Cost.** A whole machine that was told in that instant, reported nothing and stepped again within 10 s would now pass. Only an event for each join could tell it from one that was not told.
