# A queued job trains an edit of a `torch.jit.script` function

**Found by.** An independent test of the operator's tools.

**How it showed.** The job completed with 36 for 4.

**Cause.** `inspect.getsource` read the disk.

**Fix.** [The frozen texts are served by path](edit_reaches_a_running_job_through_spawned_workers.md).

**Test.** `tests/runtime/test_served_source.py`.

**Cost.** None.
