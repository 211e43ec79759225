# Assigning to a real tensor's `data` crashes

**Found by** a review of the fixes for Python's state.

**How it showed.** `average.data = ...` on a global tensor gave a segmentation fault.

**Cause.** The real tensor got a traced one's storage, which has no memory.

**Fix.** It is refused with the line. A move or a cast, as `Module.to` makes, is done on the real tensor.

**Test.** `step_assigns_to_the_data_of_a_real_tensor` in `tests/torch/hidden_state_jobs.py`.

**Cost.** None.
