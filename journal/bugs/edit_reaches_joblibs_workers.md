# An edit reaches joblib's workers, and a Python that the job starts

**Found by.** An independent test of the fixes to the launchers.

**How it showed.** New workers imported an edited module. The run exited with 0, and summed 120060 for 180.

**Cause.** joblib starts Python with a copy of `multiprocessing` of its own, and so gets no frozen texts.

**Fix.** Its copy [sends them too](edit_reaches_a_running_job_through_spawned_workers.md).

A program that the job starts with `subprocess` or `os.system` gets an archive in memory on its `PYTHONPATH`, with the texts and a `sitecustomize` (`job/served_elsewhere.py`). That needs only the standard library, and then runs the user's own `sitecustomize`.
Freezing the scripts that the job's strings name [was undone](job_runs_the_script_that_an_earlier_run_wrote.md). Refusing every subprocess after an edit was rejected, since it would end a job that only calls `ffmpeg`.

**Still not reached.** A Python that is started with `-I`, `-E` or `-S`, with a `PYTHONPATH` that a shell sets, or in a container. Nor is a script or module that the job itself does not import.

Refusing a command that has such a flag or `PYTHONPATH=`, once a frozen module has been edited, was tried too. It ended a job whose `python -I` imports nothing of its own, as a sandbox for generated code does, and still trained the edit when a shell script set the path.

**Test.** `test_another_python_that_the_job_starts_does_not_import_an_edit` in `tests/runtime/test_served_source.py`, and two expected failures after it.

**Cost.** Such a Python reads one small archive as it starts. Nothing in a step.
