# A queued job trains an edit of a file that it runs by its path

**Found by.** An independent test of the operator's tools.

**How it showed.** With `runpy`, `exec` or `spec_from_file_location`, the job completed with the edited rate.

**Cause.** Only imported modules were submitted.

**Fix.** An audit hook notes the files that the trial runs (`job/files_run.py`). A start that finds another text is refused, until a commit holds the run to its program. A file that is only read, as for a log, or that the job writes itself, does not count.
Pinning the trial's program hash was rejected, since a job may rightly build another program on a compute node than on the login node. So an edit of a YAML file while the job is queued still takes effect.

**Test.** `tests/runtime/test_served_source.py`.

**Cost.** Such a job must be submitted again after the edit.
