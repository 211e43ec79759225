# A queued job trains an edit of a module under jaxtyping's import hook

**Found by.** An independent test of the operator's tools.

**How it showed.** The job completed with 10000 for 10.

**Cause.** The hook has a loader of its own, which read the disk.

**Fix.** [The frozen texts are served by path](edit_reaches_a_running_job_through_spawned_workers.md).

**Test.** `tests/runtime/test_served_source.py`.

**Cost.** None.
