# Planning time doubled with each layer in nested branches

**How it showed.** `nested_branches_plan_for_ever`: 32 layers, each in two `lax.cond`s, were never planned.

**Cause.** Two analyses walked every path through the branches that hand a value on unchanged. Five more recursed once for each such branch, which overflows the stack.

**Fix.** `FloatFlow.steps` lists operations and their values' other names in program order. All seven analyses are now one loop over it.

**Test.** `test_a_value_is_followed_through_any_number_of_branches_that_hand_it_on` in `tests/passes/test_decisions.py`.

**Cost.** Not measured.
