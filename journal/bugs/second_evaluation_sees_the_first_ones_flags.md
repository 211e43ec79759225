# A second evaluation sees the first one's flags

**Found by** an independent test of fine-tuning.

**How it showed.** The same data gave 0.06 and 3.45.

**Cause.** Tensors were put back between recordings, and Python's state was not.

**Fix.** Each is undone from a snapshot.

**Test.** `test_each_evaluation_starts_from_the_trained_model` in `tests/torch/test_python_state.py`.

**Cost.** None for a step.
