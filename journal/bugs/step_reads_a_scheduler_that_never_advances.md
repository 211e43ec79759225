# A step reads a scheduler that never advances

**Found by** an independent test of the PyTorch front end.

**How it showed.** `get_last_lr()` gave the first rate in every step.

**Cause.** Any item that was added to a dict was taken for a cache.

**Fix.** The wall stands at every batch, and refuses the job with the variable and the line. [The design](../pytorch-wall.md) has the attempts that lost.

**Test.** `step_asks_the_scheduler` in `tests/torch/stateful_jobs.py`.

**Cost.** That of [the wall](../pytorch-wall.md#what-it-costs).
