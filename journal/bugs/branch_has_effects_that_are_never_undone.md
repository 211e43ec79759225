# A branch had effects in steps that did not take it

**Found by** two independent tests: `branch_has_effects_that_are_never_undone`, `branch_that_calls_super_is_always_taken` and `assignment_to_data_in_a_branch_writes_in_place`.

**How it showed.** `if norm < limit: super().step()` always stepped. So did writes to `from_numpy` tensors, to `view._base`, by hooks and by a callee's `backward`, a hook on `grad_fn`, and a cast in autocast's cache. `p.data = ...` wrote in place. All exited with 0.

**Cause.** Only what the branch's text named was watched, undone and selected.

**Fix.** [A branch is observed](../branches.md). Each write is noted as it happens, and the snapshot has all roots and all running frames. A replaced `data` is selected into a new storage. The hook and the cached cast are refused.
Two more were found on the way: a draw from a generator of the user's came again after the branch, and a write to a choice of a choice was not seen by the first tensor.

**Test.** `tests/torch/test_branch_effects.py` has each case by itself, since the script passes on any one refusal. `test_drawn_branches.py` draws mixtures.

**Cost.** See the design's entry. A step with such branches may need `--allow-change program`.
