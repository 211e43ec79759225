# An extended dataset lost its place after the first pass

**Found by** an independent test of the places in the data.

**How it showed.** It went on with example 2, and not 12.

**Cause.** A position counted passes of the old length.

**Fix.** A place records the length of a pass, and is converted.

**Test.** `test_a_dataset_that_is_extended_in_any_pass_goes_on`.

**Cost.** None on the step's path.
