# A variable that a later batch sets is ignored

**Found by** an inventory of what was known.

**How it showed.** A weight ended at 2.89, and eager PyTorch's at 1.47.

**Cause.** Only batch 1 was tried.

**Fix.** The wall stands at every batch, and refuses the job with the variable and the line. [The design](../pytorch-wall.md) has the attempts that lost.

**Test.** `test_the_wall_stands_at_any_step_of_a_resumed_run` in `tests/torch/test_python_state.py`.

**Cost.** That of [the wall](../pytorch-wall.md#what-it-costs).
