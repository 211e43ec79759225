# `is_compiling()` was true in the user's step

**Found by** an independent test of the PyTorch fixes.

**How it showed.** A step that asked trained another way than eager PyTorch's.

**Cause.** Libraries need that answer, or they branch on data.

**Fix.** The answer depends on who asks. Falling back to True where the eager way cannot be recorded lost: nothing shows that the two ways agree.

**Test.** `step_asks_whether_it_is_compiled` in `tests/torch/sharing_jobs.py`.

**Cost.** Code of the user's that hides a branch on data behind this test is now refused.
