# A batch's private setting was hidden from the step

**Found by** an independent test of older jobs.

**How it showed.** `self._mode is Mode.SUM` was false, with exit code 0: the loss was 1.44, and eager PyTorch's 11.55. `y != self._pad` was refused, and so were TensorDict, Box, DotMap and addict. The release trained all of them.

**Cause.** [An earlier fix](part_of_a_batch_stays_that_of_batch_0.md) replaced each private attribute by an object that refuses any use but `is`.

**Fix.** `private_attributes.py` gives the step the plain data that its code names, and each batch must have the same there. A compiled class, such as Box, counts as naming all. Other objects still refuse any use, and now `is` too.
Comparing all private data would end runs whose batches hold paths or texts that nothing reads. Probing a few batches would miss a late change.

A test of this fix found three more wrong answers, now closed: an attribute that batch 0 lacks, `getattr` with a default on a hidden object, and `isinstance` on a hidden dict. It also found that an unread attribute of a later tensor ended the run.

**Still open.** Reads are told by names alone. So private data that differs is refused if the code only hands it on, or uses that name on another object. The release ran such jobs. Recording again with the data hidden should tell the two apart, and was not tried.

`getattr` with a default is now also refused for the keys of a hidden dict that is read by attribute. It still gives the default if only later objects have the attribute (`test_a_private_object_may_gain_an_attribute`), or if only later tensors do and a global variable holds its name (`test_a_later_attribute_whose_name_is_in_a_variable`). A `to` method that walks over a hidden list, or calls `to` on a hidden object, is refused, though 1bebcaf0 ran it (`test_a_step_may_move_all_attributes_of_its_batch`). No fix has been tried for these.

**Test.** `tests/torch/test_batch_edges.py`. The tests with `private` in their names in `tests/torch/test_batch_parts.py`. The four libraries, EasyDict and Munch were each run for 50 steps against eager PyTorch, but are not in the suite.

**Cost.** Each batch is walked twice. An evaluation whose batch has some that it does not read is recorded once more.
