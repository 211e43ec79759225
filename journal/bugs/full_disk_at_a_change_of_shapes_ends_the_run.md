# A full disk at a change of shapes ended the run

**Found by.** An independent test of the core under load and faults.

**How it showed.** Exit code 1 after 15 s.

**Cause.** The failed save of a plan's last step was taken for that of the run's.

**Fix.** The workers keep their state, and the save is tried every 2 s with no limit.

**Test.** `tests/simulation/test_full_disk_at_a_change.py`.

**Cost.** None.
