# A full disk under TensorBoard hung `train`

**How it showed.** After six seconds of a full disk, `train` never exited, and ignored SIGTERM. Script:
`full_disk_with_tensorboard_hangs_train`.

**Cause.** tensorboardX's thread died of the error, and its queue then filled.

**Fix.** A thread of Meshcut's own writes the events. It starts another file after an error, and values are dropped while 10,000
steps wait.

**Test.** `tests/runtime/test_output.py`: `test_tensorboard_outlasts_a_disk_that_fails`.

**Cost.** The values of the steps during the fault are missing from the curves.
