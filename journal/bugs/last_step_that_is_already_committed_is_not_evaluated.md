# A last step that was already committed was not evaluated

**Found by** an independent test of stops.

**How it showed.** After a stop at step 43, `--steps 43 --eval-every 10` exited with 0 and no evaluation.

**Cause.** An evaluation is part of its step, and the command took none.

**Fix.** If the history has no evaluation of that step, the command makes one as `meshcut eval` does, and records it.
On several machines it only says so, since their agents serve this run's directory and cannot join a scratch run.

**Test.** `test_a_command_with_no_step_to_take_evaluates_the_last_once`, whose second case is expected to fail.

**Cost.** Such a command reads the history once.
