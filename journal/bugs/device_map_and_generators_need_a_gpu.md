# `device_map` and generators need a GPU

**Found by** an independent test of fine-tuning.

**How it showed.** `device_map="cuda"` and `torch.Generator(device="cuda")` failed with libraries' errors.

**Cause.** No function mode sees those calls.

**Fix.** Both are replaced while the job's code runs.

**Test.** `test_a_device_map_and_a_generators_device_stand_for_the_mesh` in `tests/torch/test_whole_exports.py`.

**Cost.** None.
