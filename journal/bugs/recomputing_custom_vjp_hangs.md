# Two scans over a `custom_vjp` that recomputes never finished compiling

**How it showed.** `recomputing_custom_vjp_hangs`, with no cap or flag.

**Cause.** That of [the gradient penalty](gradient_penalty_wrong_under_cap.md). Here the wrong twin was the value itself. `decide_once` put the conflict off,
because its first value was about to be replaced, and found it again in every round.

**Fix.** The same. Only a conflict whose first value comes strictly earlier is put off, so each round resolves or refuses at least one.

**Test.** `test_two_scans_over_a_custom_vjp_that_recomputes_are_compiled` in `tests/passes/test_decisions.py`.

**Cost.** Not measured.
