# An editor's backup turns the check of a JSON configuration off

**Found by.** An independent test of the fixes.

**How it showed.** A queued job trained an edit once `exp.json~` lay beside the file. So it did if an optional file was deleted or created.

**Cause.** Each start decided afresh which files are configuration.

**Fix.** Every file that the trial noted is compared. One that is created later counts [if it changes the job](shared_cache_fails_a_queued_job.md).

**Test.** `tests/runtime/test_served_source.py`.

**Cost.** None.
