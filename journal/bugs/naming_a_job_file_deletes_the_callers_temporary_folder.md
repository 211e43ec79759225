# Naming a job file deleted the caller's temporary folder

**Found by** an independent test of the fixes to the data feed, before they were released.

**How it showed.** `meshcut.plan("job.py")` deleted a `TemporaryDirectory` that one of the caller's modules held, with the run in it.

**Cause.** The fork that compares libraries' settings forgets the user's modules, which ran their objects' finalizers.

**Fix.** The fork first takes a reference to every object that it has inherited.

**Test.** `test_the_comparison_runs_none_…` in `tests/api/test_library_settings.py`.

**Cost.** The fork copies the pages that hold the caller's containers.
