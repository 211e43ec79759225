# Saves failed for ever beside a free spare

**How it showed.** The simulator's lasting faults found it. With local disks, the link that carries copies between two working
machines was cut. Every save failed until the last step ended the run, and the spare was never tried.

**Cause.** Only a machine whose own disk fails its saves counts as stuck, and the failure of the last step named no suspect.

**Fix.** Once saves have failed for the stall limit with no machine stuck, a spare stands in for one machine after another, beginning
with those that report the error. The failure of the last step names one of those.

**Test.** `test_a_spare_stands_in_when_two_machines_cannot_copy_to_each_other` in `tests/simulation/test_phases.py`.

**Cost.** Each stand-in gives up the steps since the latest commit, which a repair of the link would have saved.
