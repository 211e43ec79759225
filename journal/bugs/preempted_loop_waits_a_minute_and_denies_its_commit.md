# A pre-empted loop waited a minute, and then denied its commit

**How it showed.** Found by an independent test. SIGTERM reached another machine just before an open run's loop. That waited for the stall limit, and said that a committed step was not. Reading `steps_done` on the way out waited for ever.

**Cause.** The last commit was queued behind the interrupted step, which no mesh was left to run.

**Fix.** A loop that is leaving drops the steps and calls before it while machines are missing.

**Test.** `test_a_loop_that_is_leaving_does_not_wait_behind_a_step_that_has_no_machines` in [`tests/simulation/test_room.py`](../../tests/simulation/test_room.py).

**Cost.** Such a step is not taken, even if the machine is soon back.
