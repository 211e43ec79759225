# A step that keeps its last two outputs is refused

**Found by** an independent test of PyTorch jobs that keep Python state.

**How it showed.** A forward hook ran `kept["old"] = kept.get("new", output).detach()`, and then `kept["new"] = output`. The job keeps the three rules, but was refused under the second. No wrong step was trained.

**Cause.** The two kept tensors share memory after the first step, and not after later ones.

**Fix.** Where this would have been the refusal, the recording starts again, and one of the two gets its own memory after the first step. If the second step writes to either and uses the other, that would differ from eager PyTorch, so it is refused. Two variables that hold the very same tensor at first are still refused, since the step could tell with `is`, so `test_two_variables_may_hold_one_tensor_at_first` is expected to fail.

**Test.** `test_a_step_may_keep_its_last_two_outputs` in `tests/torch/test_python_state.py` and `test_two_kept_tensors_that_share_memory_at_first_may_not_be_written_to`.

**Cost.** Only such a job is recorded once more.
