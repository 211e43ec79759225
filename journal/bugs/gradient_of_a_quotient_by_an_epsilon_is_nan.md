# The gradient of `x / (total + 1e-20)` was NaN at zero

**Found by** an independent test of the PyTorch front end, as a lead.

**How it showed.** `t / a / b` gave an infinity where eager PyTorch gives 1e25. PyTorch writes a quotient's gradient in that form.

**Cause.** XLA turns it into `t / (a * b)`, and the product underflows.

**Fix.** A quotient that is divided again passes the fence that already guards [a sum's epsilon](../../src/meshcut/frontend/torch/symbolic/values.py). XLA still simplifies `log(exp(x))`, `sqrt(x * x)` and `exp(x) * exp(y)`, which only avoids an overflow.

**Test.** `test_a_quotient_by_a_tiny_epsilon_…` in `tests/torch/ops/test_edges.py`.

**Cost.** None was measured.
