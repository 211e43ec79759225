# An evaluation used its first batch's static fields

**Found by** an independent test.

**How it showed.** It counted 24 of 40 tokens, with exit code 0.

**Cause.** Only `batch` and `eval_batch` were compared with their first.

**Fix.** The batches of each set are too, and one that changes the trace ends the run.

**Test.** `test_a_batch_of_an_evaluation_may_not_change` in `tests/data/test_stacking.py`.

**Cost.** One comparison of signatures for each batch.
