# A resume jumped over a lambda's late milestone

**Found by** an independent test of the core.

**How it showed.** A fork trained at ten times the rate.

**Cause.** A function counted as pure if it changed nothing in 1,000 steps.

**Fix.** Its code must also have no assignment, and name no method that changes an object. Never jumping lost, since that costs seconds for each million steps after every restart.

**Test.** `test_a_lambda_whose_first_milestone_is_late_is_not_jumped_over`.

**Cost.** None for a step.
