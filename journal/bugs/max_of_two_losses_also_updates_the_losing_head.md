# Python's `max` sent zeros into the operand that lost

**Found by** an independent test: `max_of_two_losses_also_updates_the_losing_head` and `max_passes_nan_from_the_operand_that_it_drops`.

**How it showed.** AdamW moved a head whose gradient is None in eager PyTorch. `max(0.0, mean of no rows)` made the weights NaN.

**Cause.** `max` was `torch.where`.

**Fix.** [Each node of the backward pass gets a condition](../branches.md#max-and-min), and passes on nothing unless it holds. PyTorch's updates are undone for a gradient that is None, and any other use of it is refused. The result may be its operand, so a write to either is refused if the other is used later.

A backward hook that only the loser needs still counted its calls. It now runs as a branch, as does a custom `backward`. A checkpoint that writes to a tensor as it is recomputed there is refused, and so is reading a `retain_grad`. Each such hook costs a snapshot.

**Test.** The last tests of `tests/torch/test_branch_effects.py`, and `test_drawn_branches.py`.

**Cost.** A walk of autograd's graph for each backward pass after such a `max`, and a selection where the loser's graph joins the rest. Such a run resumes with `--allow-change program`.
