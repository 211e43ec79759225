# An edit reaches joblib's workers

**Found by.** An independent test of the fixes to the launchers.

**How it showed.** New workers imported an edited module. The run exited with 0, and summed 120060 for 180.

**Cause.** joblib starts Python with a copy of `multiprocessing` of its own, and so gets no frozen texts.

**Fix.** Its copy [sends them too](edit_reaches_a_running_job_through_spawned_workers.md). A Python that the job starts by `subprocess` still reads the disk. A `sitecustomize` on `PYTHONPATH` would reach that, but would also hide the user's own and reach Pythons that lack Meshcut. That has not been tried.

**Test.** The reproduction passes. `test_another_python_that_the_job_starts_does_not_import_an_edit` in `tests/runtime/test_served_source.py` is expected to fail.

**Cost.** None.
