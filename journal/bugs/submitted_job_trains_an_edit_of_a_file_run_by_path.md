# A queued job trains an edit of a file that it runs by its path

**Found by.** An independent test of the operator's tools.

**How it showed.** With `runpy`, `exec` or `spec_from_file_location`, the job completed with the edited rate.

**Cause.** Only imported modules were submitted.

**Fix.** An audit hook notes the files that the trial runs (`job/configuration.py`). A start that finds another text is refused. A Python file that is only read, as for a log, or that the job writes itself, does not count.
Pinning the trial's program hash was rejected, since a job may rightly build another program on a compute node than on the login node.

An edit of a YAML file was trained in the same way, so the hook also notes small files of settings. JSON and text may be data or its index, which can rightly grow. They count only if the command names them, or they lie among code and settings.

**Test.** `tests/runtime/test_served_source.py`.

**Cost.** Such a job must be submitted again after the edit.
