# Lost output changed the exit code

**How it showed.** A finished run exited with 1 after a closed pipe or a full disk. Script: `lost_output_changes_exit_code`.

**Cause.** Printing the result raised.

**Fix.** `train`, `agent`, `etcd`, `serve`, the coordinator and the agent write through streams that drop what cannot be written
(`system/streams.py`).

**Test.** `tests/runtime/test_output.py`: `test_output_that_cannot_be_written_does_not_change_the_exit_code`.

**Cost.** A result that could not be printed is no longer signalled by the exit code. `meshcut status` has it.
