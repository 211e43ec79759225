# A late refusal of a batch exits with 1

**Found by** a second independent test of the PyTorch fixes.

**How it showed.** `batch` set a variable of the step's at step 21. The run failed three times with the right message, and exited with 1. It was worse where `batch` counted its own calls: the new loader counted from 0, and the run finished with exit code 0 and a frozen variable.

**Cause.** A loader reported every error of a batch as a fault that may pass.

**Fix.** A `BrokenRule` has its own cause, `rule`. As for `memory`, the leader commits the steps before it and ends the run. The exit code stays 1, because 2 promises that nothing on disk was changed, and the manual now says so.

**Test.** `test_a_job_file_that_breaks_a_rule_late_is_not_tried_again` in `tests/torch/test_python_state.py`.

**Cost.** None.
