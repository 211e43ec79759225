# A stop near a failure dropped reported steps

**Found by** an independent test of the core.

**How it showed.** A worker died just before Ctrl-C, and `train` exited with 130 with step 60 reported and 14 committed. If it died during the stop, nothing was committed. And a stop in a slow evaluation tried no save, if that of the step before had failed once.

**Cause.** A stop owed a replay only after a NaN or a failed check.

**Fix.** The leader remembers the last step that any ended generation has reported. A stop or a hand-over goes through the ordinary recovery until that step is committed, and agents that leave with it stay. A stop that can no longer retry its save replays too. That replay first queued behind the evaluation's stuck batch for a minute, so during a stop a loader that has been stuck for 6 s now ends with its generation.

**What failed.** Waiting the whole stall limit for workers held up a drain, which `test_drains.py` caught. Copies of commits matter more than steps that can be repeated, so a machine that hands over waits 3 s.

**What remains.** With machines missing, no replay is possible. The stop then ends at once and says what is not committed. It exits with 1: see [the exit code](stop_that_lost_reported_steps_exits_as_if_it_had_committed.md). `test_a_stop_commits_undone_steps_although_a_machine_is_away` is expected to fail, since a stop that waited for machines could outlast a scheduler's warning.

**Test.** `tests/simulation/test_stops.py`.

**Cost.** A stop after a failure can take as long as the steps since the last commit. A second Ctrl-C still ends it. Other stops are unchanged.
