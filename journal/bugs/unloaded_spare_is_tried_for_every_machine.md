# A spare that could not load was tried in place of every machine

**How it showed.** In an independent review, in the simulator: a recurring hang with no suspect, beside a spare whose workers never finish loading. Each try stood still for `--stall-limit`, so on 64 machines the error would have come after an hour.

**Cause.** Any spare that was not stuck counted as a cure.

**Fix.** Only one that hears the leader and has loaded workers counts.

**Test.** `test_a_spare_that_cannot_load_is_not_tried_for_a_fault_that_names_no_machine`.

**Cost.** A spare that is still loading at the last allowed failure no longer keeps the run from ending.
