# `--on-nan continue` hid the errors of a PyTorch step

**Found by** an independent test of the core.

**How it showed.** A run trained on with an index out of range, and exited with 0.

**Cause.** Such an error turns a leaf under `checks/` into NaN, which the leader took for any other.

**Fix.** Under that flag it is a failed check.

**Test.** `test_an_error_of_pytorchs_ends_a_run_that_goes_on_after_nans` in tests/simulation/test_nans.py.

**Cost.** None.
