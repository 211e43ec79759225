# `max` of a sequence of `.item()`s was refused

**Found by** a second independent test of the PyTorch fixes.

**How it showed.** So was `np.clip`.

**Cause.** Only `max(a, b)` was traced.

**Fix.** Both are.

**Test.** `step_clips_its_numbers_and_takes_the_largest`.

**Cost.** None for a step.
