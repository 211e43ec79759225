# An autocast that was made at import was ignored

**Found by** an independent test of assumptions about PyTorch.

**How it showed.** Rotary angles under `@torch.autocast("cuda", enabled=False)` were computed in bfloat16.

**Cause.** The device was mapped in `__init__`, and only while a step was recorded.

**Fix.** It is mapped on entry. With no GPU, PyTorch also turns such a context off as it is made, so job/autocasts.py notes what was asked, from before a job file or `meshcut.torch` is imported. A context that is older still is refused if it names bfloat16. Otherwise it stays off, as PyTorch has warned.

**Test.** `test_autocasts_that_were_made_at_import_act_as_on_a_gpu`.

**Cost.** None.
