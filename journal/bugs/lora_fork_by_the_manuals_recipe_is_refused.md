# The manual's recipe for adding LoRA to a fork was refused

**Found by** an independent test of clients.

**How it showed.** It exited with 2, and advised what the user had just done.

**Cause.** The check for renamed leaves took the adapter for the dropped weights.

**Fix.** If `--init-from` gives a leaf for each that a part of the state drops, that part's new leaves of other shapes do not count.

**Test.** `tests/weights/test_wrapped_weights.py`.

**Cost.** None.
