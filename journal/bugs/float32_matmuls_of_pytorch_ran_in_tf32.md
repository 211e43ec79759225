# A PyTorch job's float32 matmuls would have run in TF32 on GPUs

**Found by** an independent reading of the code against PyTorch's manual.

**How it showed.** It was not run. The translations named no precision.

**Cause.** JAX's default on a GPU is TF32. PyTorch's is float32, except in convolutions.

**Fix.** Each translation is traced under the precision that `torch.backends` has at that call.

**Test.** `test_float32_matmuls_have_the_precision_that_pytorch_gives_them`.

**Cost.** Such matmuls are as much slower on a GPU as in PyTorch, and the planner does not count that. `torch.set_float32_matmul_precision("high")` asks for TF32.
