# A scheduler sees the step's counter stand still

**Found by** an independent review of the design.

**How it showed.** A warm-up by examples seen kept the rate at 0 for ever.

**Cause.** The scheduler ran in a process where no step ever ran.

**Fix.** The wall stands at every batch, and refuses the job with the variable and the line. [The design](../pytorch-wall.md) has the attempts that lost.

**Test.** `scheduler_reads_a_counter_late`, `dataset_reads_a_counter` in `tests/torch/stateful_jobs.py`.

**Cost.** That of [the wall](../pytorch-wall.md#what-it-costs).
