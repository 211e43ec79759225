# A PyTorch evaluation's batches were cut as JAX's containers

**Found by** an independent test of the clients.

**How it showed.** A dataset of dataclasses was not cut at its end, so examples counted twice: 2.83 for 3.5. A dict of tensors arrived sorted, so `x, y = batch.values()` swapped them. A dataset of `input_ids` and `attention_mask` with a short last batch was refused for its order.

**Cause.** `jax.tree.map` sorts dicts, and opens no dataclass.

**Fix.** The front end cuts these batches itself, with the `map_leaves` that carries all its others. A `DataLoader`'s dataset is also asked through its `__getitems__`, as PyTorch does.

**Test.** `test_the_short_last_batch_of_a_dataset_keeps_its_form` and `test_an_evaluation_keeps_the_order_of_a_dict_of_tensors` in `tests/torch/test_python_state.py`.

**Cost.** None.
