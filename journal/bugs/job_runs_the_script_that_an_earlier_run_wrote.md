# A job runs the script that an earlier run wrote

**Found by.** An independent test of the fixes to submitted jobs.

**How it showed.** A late batch wrote a script and ran it. The text that an earlier run had left there was run instead, and gave a weight of 1010 for 20, though nothing was edited.

**Cause.** [An earlier fix](edit_reaches_joblibs_workers.md) froze every script that the job's strings name.

**Fix.** That part was undone. Watching for the job's own writes was rejected, since a shell or another loader may make them, and those look like an edit. The older bug is back, but takes an edit to show.

**Test.** `test_a_script_that_a_late_batch_writes_is_run_as_written` in `tests/runtime/test_served_source.py`.

**Cost.** An edit reaches a script that the job starts and does not import.
