# A batch's private setting was hidden from the step

**Found by** an independent test of older jobs.

**How it showed.** `self._mode is Mode.SUM` was false, with exit code 0: the loss was 1.44, and eager PyTorch's 11.55. `y != self._pad` was refused, and so were TensorDict, Box, DotMap and addict. The release trained all of them.

**Cause.** [An earlier fix](part_of_a_batch_stays_that_of_batch_0.md) replaced each private attribute by an object that refuses any use but `is`.

**Fix.** `private_attributes.py` gives the step the plain data that its code names, and each batch must have the same there. A compiled class, such as Box, counts as naming all. Other objects still refuse any use, and now `is` too.
Comparing all private data would end runs whose batches hold paths or texts that nothing reads. Probing a few batches would miss a late change.

**Test.** The tests with `private` in their names in `tests/torch/test_batch_parts.py`. The four libraries, EasyDict and Munch were each run for 50 steps against eager PyTorch, but are not in the suite.

**Cost.** A batch whose private data the step reads is walked twice. An evaluation whose batch has some that it does not read is recorded once more.
