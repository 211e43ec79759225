# An evaluation sorts its sampler

**Found by** an independent test of fine-tuning.

**How it showed.** The first ten batches were all of one class.

**Cause.** The indices were sorted, to make them the same on every machine.

**Fix.** The sampler's order is kept. It is drawn once, with seeded generators.

**Test.** `test_an_evaluation_keeps_its_samplers_order` in `tests/torch/test_python_state.py`.

**Cost.** None.
