# A joined batch kept the attributes of one batch

**Found by** reading the code after a like bug of PyTorch's batches.

**How it showed.** A `Stream` went on inside a batch, and `batch.mask` had other rows than `batch.ids`.

**Cause.** The container was copied, and only its items or fields were joined.

**Fix.** Attributes that are arrays, or that mirror an item, are joined too.

**Test.** `test_a_batch_that_is_joined_from_two_has_its_attributes_joined_too`.

**Cost.** None for plain containers.
