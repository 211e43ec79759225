# `meshcut.train` computed on the GPU that worker 0 needs

**How it showed.** With a pretended GPU as the default backend, the calling process ran two programs on it. JAX then keeps 75% of
that GPU. Script: `train_from_python_computes_on_the_gpu`.

**Cause.** Only the command chose the CPU, and only if `JAX_PLATFORMS` was unset. Meshcut's neutral settings also reset the
default device.

**Fix.** `plan`, `check`, `train` and the thread that serves batches run under `on_host`, which the neutral settings now respect.
The command always sets `JAX_PLATFORMS=cpu` for itself.

**Test.** `tests/api/test_train.py`: `test_the_caller_computes_nothing_on_a_gpu_that_a_worker_needs`.

**Cost.** None. It has not been tried on a real GPU. A Python caller that hides the CPU with `JAX_PLATFORMS=cuda` still computes
on the GPU.
