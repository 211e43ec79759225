# A stop during `--from-step 0` gave up every commit

**How it showed.** `stop_during_from_step_0_deletes_commits`. Stopping one agent did the same.

**Cause.** A stop saves the last granted step. That was step 0, and its save counted as proof that the run could go back.

**Fix.** While a rollback is only proposed, step 0 counts as settled, so nothing asks for its save. `--from-step 0 --steps 0` has
no step to wait for, and is unchanged.

**Test.** `test_a_stop_before_the_first_step_from_step_0_costs_no_commit`.

**Cost.** None.
