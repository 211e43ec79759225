# A noise scheduler that `batch` shares is refused

**Found by** an independent test of the PyTorch fixes.

**How it showed.** `add_noise` met a tensor with no data.

**Cause.** The step had moved a table to its device, and `batch` was shown that copy.

**Fix.** `batch` gets the real tensor, which it may not change.

**Test.** `table_that_the_step_moves_and_batch_reads` in `tests/torch`.

**Cost.** None for a step.
