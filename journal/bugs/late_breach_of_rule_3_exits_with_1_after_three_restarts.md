# A late refusal of a batch exits with 1

**Found by** a second independent test of the PyTorch fixes.

**How it showed.** `batch` set a variable of the step's at step 21. The run failed three times with the right message, and exited with 1 and not 2. No wrong step was trained.

**Cause.** A loader reports every error of a batch as a fault that may pass.

**Fix.** None has been tried. The protocol would have to tell a refusal from a fault.

**Test.** `test_a_job_file_that_breaks_a_rule_late_exits_with_2` is expected to fail.

**Cost.** None.
