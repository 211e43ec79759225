# An evaluation did not get its loader's own batches

**Found by** an independent test. It is also the bug of `evaluation_never_calls_its_loaders_worker_init_fn`.

**How it showed.** One step had three answers, and a `worker_init_fn` was never called.

**Cause.** Evaluations had a second, simpler way to read a loader.

**Fix.** Each evaluation reads the first pass of the same loop, in a fresh fork.

**Test.** `test_each_evaluation_has_the_first_pass` in `tests/torch/test_datasets.py`.

**Cost.** With a collator of the user's, each process reads the set once more, to count it.
