# A step that keeps its last two outputs is refused (open)

**Found by** an independent test of PyTorch jobs that keep Python state.

**How it showed.** A forward hook ran `kept["old"] = kept.get("new", output).detach()`, and then `kept["new"] = output`. The job keeps the three rules, but was refused under the second. No wrong step was trained.

**Cause.** The two kept tensors share memory after the first step, and not after later ones.

**Fix.** None has been tried. Adding `.clone()` avoids the sharing.

**Test.** `test_a_step_may_keep_its_last_two_outputs` in `tests/torch/test_python_state.py` is expected to fail.
