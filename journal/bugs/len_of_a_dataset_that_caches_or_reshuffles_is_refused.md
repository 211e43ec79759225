# The length of a dataset that reshuffles is refused

**Found by** an independent test of the PyTorch fixes.

**How it showed.** The wall refused a scheduler that took `len(dataset)`.

**Cause.** A tripwire rang for `len`.

**Fix.** It answers for as long as the length is the first one.

**Test.** `length_of_an_order_that_batch_reshuffles` in `tests/torch`.

**Cost.** None for a step.
