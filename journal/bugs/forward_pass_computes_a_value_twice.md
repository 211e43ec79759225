# What the forward pass computed twice did not always meet itself exactly

**How it showed.** In the test mode that disturbs last bits, `sin(h) - sin(again).max()` had no exact zero if `again` was `optimization_barrier(h)`, or if both were a table that depends on no argument.

**Cause.** Value numbering takes what a forward barrier returns for a new value, because [seeing through it](recomputation_behind_a_barrier_is_no_copy.md) would undo the rounding that it forces.
And tables side by side were never copies unless they led to a decision, because [merging the rotary tables](guard_shared_between_copies_side_by_side.md) changes the decoder's plans.

**Fix.** If the same work is done both with and without a barrier, `store_beside_barriers` stores the operand for the side that had none. That only adds a rounding to the value's own type, and the two are then equal operations.
Tables are copies like any other value. They may only meet in a dense matmul, which is where the rotary tables of queries and keys do, and whose last bits depend on the order of its sum anyway.

**Test.** `test_what_the_forward_pass_computes_twice_meets_itself_exactly` in `tests/passes/test_meetings.py`. `test_work_beside_a_barrier_does_not_undo_the_rounding_that_it_forces` guards against the simpler fix.

**Cost.** Such a step stores one more array, or keeps a table for longer, and gets a new fingerprint. No golden plan changed. Not measured.
`h / 3` and `h / barrier(3.0)` now tie as they do without `jax.jit`, under which the first becomes a product and they do not.
