# Many equal values were merged slowly

**How it showed.** `long_program_overruns_while_loading` passed on 440191f. On a6db33b its plan of 1,000 unrolled steps timed out after 170 s, in all three tries and on both releases of JAX.

**Cause.** Each step computes `x @ w` again. Such values [now count as copies](guard_shared_between_copies_side_by_side.md), and `DecideOnce` no longer skips a step without decisions.
`decide_once` put off every conflict whose first copy was being replaced itself, so 80 trips took about 40 rounds, each of which analyses the whole graph.
A meeting also reports only one pair of copies, so a loop that is called twice, or a concatenation of equal values, took a round for each trip.

**Fix.** In a chain of conflicts, every copy gives way to the earliest in one round. After four rounds, what the user wrote side by side is merged by common subexpression elimination,
as `jax.jit` does. The two changes that caused it stay, since each cured a wrong answer.

**Test.** `test_a_value_that_every_trip_of_an_unrolled_loop_repeats_is_merged_in_a_few_rounds` in `tests/passes/test_meetings.py`, in five shapes.

**Cost.** A step that needs over four rounds may keep an equal value for longer than it had to. No golden plan changed. Not measured.

**Still open.** An independent review found that a loop which is called twice still takes a round for each trip, if each trip has a sharding constraint, a checkpoint, a barrier, a scan or a branch.
Only primitives are merged as common subexpressions, and each of those gives the next trip other operands. On a busy machine, 80 trips took 9 to 16 core-seconds, as before the fix, and 160 took 40 to 62.
The plain loop took 2 and 4. It changes no answer, and no fix was tried. `test_an_unrolled_loop_that_is_called_twice_is_merged_in_a_few_rounds_whatever_its_trips_hold` is expected to fail.

**Since then** the loop that is called twice is merged in a few rounds too, and its test passes.
