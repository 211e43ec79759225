# The check missed a late step that replaced a module

**Found by** an independent test.

**How it showed.** A copy of the model that a batch's text asked for was never made, and the export had the untrained weights under its name.

**Cause.** The check compared the values of the old tensors, which the rerun had left alone.

**Fix.** After a rerun that changes any variable, each tensor of the state must still be in its place.

**Test.** `test_a_late_step_that_replaces_what_no_step_reads_is_refused`.

**Cost.** None: it uses a snapshot that was already taken then.
