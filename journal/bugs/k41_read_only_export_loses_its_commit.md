# An export with no right to write lost its commit

**Found by** a review of the known limits.

**How it showed.** It exited with 1 if the run retired the commit meanwhile.

**Cause.** Such a reader can take no pin.

**Fix.** An export of the latest commit begins again, up to twice. The other half of this limit stays: a leader that is paused between its look at the history and its append can repeat a
`commit` line. Only a lock that a paused process could hold for ever would end that. The line has the same `entry`, by which readers count commits.

**Test.** `test_an_export_that_cannot_pin_the_latest_commit_takes_the_next` in `tests/checkpoint/test_losses.py`.

**Cost.** None.
