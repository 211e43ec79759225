# A full log file ended a member of etcd

**How it showed.** `meshcut etcd >log` exited with a traceback when that disk filled. Script: `full_log_file_ends_etcd_member`.

**Cause.** A notice raised in the supervising loop.

**Fix.** `train`, `agent`, `etcd`, `serve`, the coordinator and the agent write through streams that drop what cannot be written
(`system/streams.py`).

**Test.** `tests/runtime/test_output.py`: `test_etcd_runs_with_nowhere_to_write_its_notices`.

**Cost.** None.
