# A `yield` under an `if` on data always yielded

**Found by** an independent test.

**How it showed.** An optional term of a loss was in every step's loss, with exit code 0.

**Cause.** The generator's caller ran inside the open branch.

**Fix.** An `if` with `yield` or `await` is not rewritten, so it is refused with its line. Every other way out of a branch leaves it open, which was already refused.

**Test.** `yields` in `tests/torch/test_branch_effects.py`.

**Cost.** None.
