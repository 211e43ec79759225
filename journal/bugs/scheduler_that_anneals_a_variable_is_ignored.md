# A variable that a scheduler anneals is ignored

**Found by** an independent test of the PyTorch front end.

**How it showed.** A loss term's weight stayed at zero.

**Cause.** The check compared only before and after the probe, and starting the scheduler again had put the variable back.

**Fix.** The wall stands at every batch, and refuses the job with the variable and the line. [The design](../pytorch-wall.md) has the attempts that lost.

**Test.** `scheduler_anneals_a_variable` in `tests/torch/stateful_jobs.py`.

**Cost.** That of [the wall](../pytorch-wall.md#what-it-costs).
