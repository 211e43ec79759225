# A leader that died as it barred a machine never said which commits are in doubt

**Found by** an independent test of the core.

**How it showed.** The leader was killed just after the bar reached the log. The bar held, but no `barred` event came, and training went on from the commits in doubt.

**Cause.** Agents keep a bar until the leader has reported it, but a new leader ignored those that the log had already.

**Fix.** It takes up every bar that an agent still holds, and reports it. It does not know since when the machine had worked, so it names all kept commits. Storing that step with the bar lost on reading, since it changes the log's format.

**Test.** `test_a_bar_is_reported_although_its_leader_dies_once_the_log_has_it` in `tests/simulation/test_corruption.py`.

**Cost.** If a leader dies just after its report, the event comes twice. If all agents die with it just before, only `status` shows the bar.
