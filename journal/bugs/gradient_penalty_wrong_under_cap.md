# `decide_once` replaced an array by an unrelated one

**How it showed.** `gradient_penalty_wrong_under_cap`: a ReLU network with a gradient penalty was right with no cap, and 52% off under one, with no error.

**Cause.** `passes/meetings.py` drops gradients, tables and large arrays from a set of copies by a mask. A recomputed gradient was classed differently from
its original, so the mask split the two. The search for the missing twin then indexed with -1, which is the last copied value of the whole graph.
The router replaced one by the other if their types were equal, and `verify_decisions` passed the result, since it uses the same analysis.

**Fix.** A mask holds all copies of a value or none. And the router itself now checks, from the two operations alone, that they are distinct and have one
origin, and that the values are the same result of each. If not, the rewrite does not apply, and the search goes on without it.

**Test.** `test_a_recomputed_gradient_penalty_keeps_its_own_values` and
`test_a_value_is_replaced_only_by_another_copy_of_itself_whatever_the_analysis_says`, in `tests/passes/test_decisions.py`.

**Cost.** No golden plan changed. Speed was not measured.
