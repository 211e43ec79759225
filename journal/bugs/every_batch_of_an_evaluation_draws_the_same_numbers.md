# Every batch of an evaluation draws the same numbers

**Found by** an independent test of fine-tuning.

**How it showed.** 2,000 examples got four timesteps.

**Cause.** The key depended only on the state.

**Fix.** Each batch has its number as a leaf, which is folded into the key.

**Test.** `test_each_batch_of_an_evaluation_draws_its_own_numbers` in `tests/torch/test_python_state.py`.

**Cost.** Four bytes a batch.
