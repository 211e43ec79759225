# A second call in one process ran the first call's code

**How it showed.** A second `meshcut.train` used the first one's helper module, after an edit and for a job in another folder: 2
for 200, and 2 for 10. Script: `second_train_in_a_process_runs_stale_code`.

**Cause.** `sys.modules`, `sys.path` and the cache of job files outlive a call.

**Fix.** Every public call builds its job under `job_imports`. That runs the job's file again, unloads the modules beside it, and
hides the caller's own modules of those names until it ends. The user's libraries elsewhere are unloaded if any source was edited,
or if another folder's job imported them. Threads build one job at a time.

**Test.** `tests/runtime/test_job_code.py`: `test_each_call_in_a_process_runs_the_jobs_own_modules_as_they_are_then`.

**Cost.** Each call imports the modules beside the job again. One that cannot be imported twice, because it registers a name with
a library, now fails loudly at the second call.
