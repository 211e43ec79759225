# A rule for every leaf refuses a PyTorch job with an evaluation

**Found by** an independent test of PyTorch jobs against older builds. It is a regression since 1bebcaf0.

**How it showed.** A job with `batch_rules={"": P("data")}` and any `Evaluation` exited with 2, over the sharding of a leaf `_number` that the user had never made.

**Cause.** That scalar tells each batch of an evaluation its number, so that it draws its own random numbers. The job's rules were applied to it.

**Fix.** They no longer are.

**Test.** `tests/torch/test_batch_rules.py`.

**Cost.** None.
