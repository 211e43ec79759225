# A restart of the coordinator moved healthy ranks

**How it showed.** In `coordinator_restart_moves_healthy_ranks` a spare that connected first was given the ranks of a machine that
was about to.

**Cause.** Ranks were given out as soon as there were enough slots.

**Fix.** A new coordinator that hears from agents of an earlier one gives ranks only to those that have workers for them, until 2
s after the first has connected.

**Test.** `test_a_restart_of_the_coordinator_moves_no_rank_…` in `tests/simulation/test_phases.py`.

**Cost.** If a machine is lost together with a lone coordinator, recovery takes up to 2 s longer.
