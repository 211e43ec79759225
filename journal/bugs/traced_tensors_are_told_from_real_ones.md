# A step can tell its tensors from real ones

**Found by** an inventory of what was known.

**How it showed.** `type(x) is Tensor` was false, a subclass of `Parameter` lost its class, and a write did not reach the NumPy array behind a tensor.

**Cause.** A traced tensor is a subclass with no memory.

**Fix.** `type` gives PyTorch's class in the user's code, and a parameter keeps its subclass. A step that uses such an array after the write is refused, if a variable holds it. `torch.compiler.is_compiling()` stays true, because published models rely on it to skip their branches on data.

**Test.** `step_tests_a_tensors_type`, `subclass_of_parameter`, `array_that_is_written_through_a_tensor` in `tests/torch/hidden_state_jobs.py`.

**Cost.** None for a step.
