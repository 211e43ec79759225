# A float64 batch is rounded

**Found by** an inventory of what was known.

**How it showed.** The gaps between Unix times were all zero.

**Cause.** Batches travelled in 32 bits.

**Fix.** A float64 tensor has a second leaf with its exact bits, as in the state. That holds for a dataset's too.

**Test.** `test_a_float64_batch_keeps_its_bits` in `tests/torch/test_python_state.py`.

**Cost.** Such a tensor takes 12 bytes an element, in place of 4.
