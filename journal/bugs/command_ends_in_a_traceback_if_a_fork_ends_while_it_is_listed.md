# A command ended in a traceback if a fork ended while it was listed

**Found by** an independent test, once, and then by CI, in `test_a_killed_worker_and_a_killed_leader_cost_no_more_than_a_step_or_two_and_change_no_bit`.

**Cause.** A command lists the processes that the job has left running. A data fork that had been dropped ended between two looks at `/proc/PID/task`, and `Path.glob` raised.

**Fix.** A process that has gone has no children.

**Test.** `test_a_process_that_ends_while_its_children_are_listed_has_none` in tests/system/test_orphans.py.

**Cost.** None.
