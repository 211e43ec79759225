# An assertion on a comparison is refused on Python 3.13

**Found by** an independent test of clients and connectors.

**How it showed.** `assert loss < 100` was taken for a branch on data.

**Cause.** From 3.13 on, the comparison's own instruction asks for the truth value, and not the jump after it.

**Fix.** The jump after such a comparison counts.

**Test.** `step_asserts_a_comparison` in `tests/torch/hidden_state_jobs.py`. It fails without the fix only on 3.13.

**Cost.** None.
