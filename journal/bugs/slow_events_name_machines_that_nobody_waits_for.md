# Machines were called slow, and moved, for saves that no step waited for

**How it showed.** Found by an independent test, in two ways. Every machine was named at every long save, and one was replaced for a disk that delayed no step.

**Cause.** An agent took its workers to wait whenever the last step's save was open, although they were running the next step. And each machine judged by itself whether it was late.

**Fix.** Workers wait only if no further step is granted, or if they need the snapshot while an earlier save is in it. The leader names a machine only once most others have finished the save.

**Test.** `test_no_machine_is_named_for_a_save_that_runs_beside_a_long_step`, `test_a_disk_that_delays_no_step_moves_nothing` and `test_a_save_that_is_slow_everywhere_names_no_machine` in [`tests/simulation/test_moves.py`](../../tests/simulation/test_moves.py).

**Cost.** A wait for a save is reported a second later.
