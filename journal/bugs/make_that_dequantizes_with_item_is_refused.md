# `make` was refused for scaling codes by `.item()`

**Found by** an independent test of the clients.

**How it showed.** The job was said not to load the scale.

**Cause.** The check saw only the arrays that workers load.

**Fix.** It now covers only weights that are paired by name. What `make` reads, it scales as in eager PyTorch.

**Test.** `test_make_may_scale_quantized_weights_by_a_number`.

**Cost.** None for a step.
