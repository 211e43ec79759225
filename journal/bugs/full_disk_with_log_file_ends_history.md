# A full disk under the log file ended the run's history

**How it showed.** After five seconds of a full disk, `events.jsonl` ended at step 20 of 300. Script:
`full_disk_with_log_file_ends_history`.

**Cause.** The thread that writes events reported its failure on standard error, which raised too.

**Fix.** `train`, `agent`, `etcd`, `serve`, the coordinator and the agent write through streams that drop what cannot be written
(`system/streams.py`).

**Test.** `tests/runtime/test_output.py`: `test_the_history_goes_on_after_a_disk_was_full_for_it_and_for_the_log_file`.

**Cost.** None.
