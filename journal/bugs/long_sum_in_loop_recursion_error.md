# Analyses recursed for each operation

**How it showed.** In `long_sum_in_loop_recursion_error.py`, a carry that added up 600 leaves raised RecursionError under a
cap.

**Cause.** `Split._linear_path` recursed for each term. A search for functions that call themselves found the same in the
conditions of a `while`, and in three of the CPU backend's rewrites: `view_of`, `_is_broadcast` and `_affine`.

**Fix.** They use a stack or a loop, except `_affine`, which stops at a small depth. Those that walked every path now visit
each value once.

**Test.** `tests/compiler/test_long_chains.py`, and `test_a_loop_may_test_very_many_conditions` in
`tests/frontend/test_from_jaxpr.py`.

**Cost.** None.
