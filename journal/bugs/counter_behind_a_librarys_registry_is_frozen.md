# A counter behind a library's registry is frozen

**Found by** a review of the fixes for Python's state.

**How it showed.** A hook for all modules, or a patch of `torch.nn.functional`, counted its calls in vain. Such a patch also ran twice for each call.

**Cause.** No root led to the function. And PyTorch hands a function mode whatever its module has under the function's name.

**Fix.** Each recording notes the user's functions that run, and makes a root of any that was not reached. The mode calls the original.

**Test.** `counter_in_a_patch_of_pytorchs_function` in `tests/torch/hidden_state_jobs.py`.

**Cost.** Recording runs under `sys.settrace`.
