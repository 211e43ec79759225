# A run with a commit trains an edit of its configuration

**Found by.** An independent test of the fixes to the launchers.

**How it showed.** An edit to what a file said of later batches was trained: 4006 for 10.

**Cause.** [The first fix](submitted_job_trains_an_edit_of_a_file_run_by_path.md) compared such files only until a commit, which covers only the batches before it.

**Fix.** Every start of a submission compares them.

**Test.** `tests/runtime/test_served_source.py`.

**Cost.** A harmless edit also ends the job at its next start. Submitting again resumes it.
