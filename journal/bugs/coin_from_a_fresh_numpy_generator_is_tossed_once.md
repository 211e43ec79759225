# A coin from a fresh generator is tossed once

**Found by** an independent test of the PyTorch front end.

**How it showed.** A branch of probability 0.05 was taken in none of 300 steps.

**Cause.** Only a direct call of `os.urandom` was refused.

**Fix.** The seal refuses entropy by way of NumPy, `random` or any other library. [The design](../pytorch-wall.md) says what it must let through.

**Test.** `step_looks_at_numpys_fresh_generator`, `step_seeds_its_generators` in `tests/torch/hidden_state_jobs.py`.

**Cost.** None for a step.
