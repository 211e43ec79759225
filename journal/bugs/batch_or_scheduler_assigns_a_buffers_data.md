# An assignment to a buffer's `data` is ignored

**Found by** an independent test of the PyTorch fixes.

**How it showed.** A scheduler annealed a buffer in vain.

**Cause.** That assignment is no operator, and changes no variable.

**Fix.** It is refused outside a recording.

**Test.** `batch_assigns_to_a_weights_data` in `tests/torch`.

**Cost.** None for a step.
