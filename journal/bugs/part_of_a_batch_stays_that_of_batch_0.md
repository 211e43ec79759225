# A part of a PyTorch batch stayed that of batch 0, or was dropped

**Found by** an independent test of the clients.

**How it showed.** With exit code 0: a dict whose `__dict__` is itself trained on batch 0 for ever, and so did a mask from `__post_init__`. A dataset's text arrived as None. A tensor lost `requires_grad`, so a reentrant checkpoint trained no first layer.

**Cause.** The step got a shallow copy of batch 0 in which only items and fields were replaced, and of those only the shapes and dtypes counted.

**Fix.** A container's other attributes are leaves too, and `requires_grad` is part of a batch's form. A dataset's texts and a container's other private attributes, such as a `BatchEncoding`'s words, arrive as an object that refuses any use. Refusing them outright would have refused every dataset with an unused column.
The first fix went by names, and so missed a dict that mirrors its items, and private numbers. An attribute now counts as an item only if it is the very same object.

It still missed slots, which stayed those of batch 0, and the attributes of tuples, lists and tensors, which were dropped, so that `getattr(batch, "weight", 1)` gave 1. Those of containers now travel, and a tensor's refuse any use.
Hiding every private attribute [broke other jobs](private_setting_of_a_batch_is_hidden.md).

**Test.** The jobs under "What a batch holds beside its items" in `tests/torch/sharing_jobs.py`, and `test_a_datasets_text_is_there_but_cannot_be_used`. `test_the_attributes_of_any_container_travel` and `test_the_attribute_of_a_tensor_cannot_be_used` in `tests/torch/test_batch_parts.py`.

**Cost.** A batch with such attributes has more leaves, so its stored run needs `--allow-change data,program` once.
