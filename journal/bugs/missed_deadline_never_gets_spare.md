# A missed deadline that recurred never tried the spare

**How it showed.** An independent review read it in the code. In the simulator, one machine that computed for ever ended the run after
three deadlines, beside a free spare.

**Cause.** Every agent misses `--step-deadline` at once, so the fault names no machine. It was not among the causes for which spares
stand in for one machine after another.

**Fix.** It is now. The first machine to be left out is the one whose workers had waited least, since the others were waiting for it.

**Test.** `test_a_missed_deadline_that_recurs_…`, `test_a_step_that_is_too_long_everywhere_…` and `test_the_spare_is_tried_for_each_…` in
tests/simulation/test_outages.py.

**Cost.** With a free spare, a step that is too long everywhere ends the run after up to ten deadlines, and not three. Only eight machines
are left out, because on 64 the default deadline would otherwise keep them all busy for days.
