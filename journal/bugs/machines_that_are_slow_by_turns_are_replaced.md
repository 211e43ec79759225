# Machines that were slow by turns were replaced for no gain

**Found by** [the largest run](../large-run.md).

**How it showed.** The leader replaced 13 and 17 machines, at about 7 s a move, and the step stayed at 1.6 s. In the simulator, with four of twelve machines slow at any time, it used up all of six spares in two minutes.

**Cause.** A machine's evidence was added up against the median, but the gain over those that would stay was judged in the last period alone. Among many slow machines, chance soon supplies one such period. That gain also counted on every lagging machine that had a spare, although only those with enough evidence moved.

**Fix.** The leader keeps its last 50 periods. Machines move only if being without exactly those, since the start of some period, would have saved both the 5 s of a move and a tenth of the time. They are named as before. Nothing moves in that simulation now, and a machine that is always slower than the rest still does. The largest run was not repeated.

**What failed.** Nothing else was built. Backing off after a move that did not help lost on reading, since it would also hold up the move of a machine that is really bad.

**Test.** `test_machines_that_are_slow_by_turns_stay_and_hide_none_that_is_slower` in `tests/simulation/test_slow_machines.py`.

**Cost.** A machine that is only a little slower than the next moves later, after up to 50 periods. A machine can still recover just after its move, which no rule can foresee. Workers' steps are not touched.
