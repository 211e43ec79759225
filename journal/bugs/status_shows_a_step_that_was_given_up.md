# `status` showed a step that was given up

**Found by** an independent test of the operator's tools.

**How it showed.** After `--from-step 4 --steps 4`, it had step 9 and its metrics.

**Cause.** It took the last `step` event.

**Fix.** It leaves out the later steps of a run that has gone back and taken no step since.

**Test.** `test_status_shows_no_step_that_was_given_up` in `tests/commits/test_later_commands.py`.

**Cost.** None.
