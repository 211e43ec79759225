# A part of a PyTorch batch stayed that of batch 0, or was dropped

**Found by** an independent test of the clients.

**How it showed.** With exit code 0: a dict whose `__dict__` is itself trained on batch 0 for ever, and so did a mask from `__post_init__`. A dataset's text arrived as None. A tensor lost `requires_grad`, so a reentrant checkpoint trained no first layer.

**Cause.** The step got a shallow copy of batch 0 in which only items and fields were replaced, and of those only the shapes and dtypes counted.

**Fix.** A container's other attributes are leaves too, and `requires_grad` is part of a batch's form. A dataset's texts and a container's other private attributes, such as a `BatchEncoding`'s words, arrive as an object that refuses any use. Refusing them outright would have refused every dataset with an unused column.
The first fix went by names, and so missed a dict that mirrors its items, and private numbers. An attribute now counts as an item only if it is the very same object.

**Still open.** `batch["flag"] is True` is always false for a Python bool, since nothing can intercept `is`. No fix has been tried. `test_a_batchs_flag_may_be_tested_with_is` is expected to fail.

**Test.** The jobs under "What a batch holds beside its items" in `tests/torch/sharing_jobs.py`, and `test_a_datasets_text_is_there_but_cannot_be_used`.

**Cost.** A batch with such attributes has more leaves, so its stored run needs `--allow-change data,program` once.
