# A replay saved values that the run never had

**Found by** an independent test of the clients.

**How it showed.** After a resume with another rate, at a commit that was gone, `replay --save` wrote 6.79 for 96.94.

**Cause.** All steps were replayed with the last one's record, and a replay with `--save` compared nothing. The search for a step's record also stopped at a rollback, so steps from before one got the later settings.

**Fix.** `runs_between` gives every record under which a range of steps was taken. A replay across another program, seed or weights is refused, and one with `--save` across other data too.
A job that has been edited since leaves no record, so `--save` also compares the metrics, within 5% of their largest value. A smaller edit passes that.

**Test.** `test_a_step_has_the_settings_and_the_mesh_that_it_had_then`, `test_steps_before_a_rollback_keep_their_own_settings` and `test_saved_values_of_an_edited_job_do_not_pass_for_the_runs`, in `tests/inspecting/test_changing_runs.py`.

**Cost.** None.
