# `check` passes wrong PyTorch jobs

**Found by** an independent review of the design.

**How it showed.** It passed ten of ten.

**Cause.** It took one step, and its eager side shared the job's variables and its rounded batches.

**Fix.** It takes eight, and [eager PyTorch has a process of its own](../pytorch-wall.md#check).

**Test.** `test_eager_pytorch_takes_eight_steps_of_its_own_from_the_raw_batches` in `tests/torch/test_check.py`.

**Cost.** Seven more steps, and one more process.
