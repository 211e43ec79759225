# An editor's backup turns the check of a JSON configuration off (partly open)

**Found by.** An independent test of the fixes.

**How it showed.** A queued job trained an edit once `exp.json~` lay beside the file. So it did if an optional file was deleted or created.

**Cause.** Each start decided afresh which files are configuration.

**Fix.** Every file that the trial noted is compared. One that is created later is still trained: to refuse files that the trial did not read would also refuse those that only a compute node has.

**Test.** `tests/runtime/test_served_source.py`, where the created file is expected to fail.

**Cost.** None.
