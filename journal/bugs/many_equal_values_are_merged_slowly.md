# Many equal values are merged slowly (open)

**How it showed.** `long_program_overruns_while_loading` passed on 440191f. On a6db33b its plan of 1,000 unrolled steps timed out after 170 s, in all three tries and on both releases of JAX.

**Cause.** Each step computes `x @ w` again. Such values [now count as copies](guard_shared_between_copies_side_by_side.md), and `DecideOnce` no longer skips a step without decisions.
`decide_once` merges only the nearest copies in a round, so 80 trips take about 40 rounds, each of which analyses the whole graph.

**Fix.** None yet. Merging all the copies that lie side by side in one round should do. The two changes stay, since each cured a wrong answer.

**Test.** `test_a_value_that_every_trip_of_an_unrolled_loop_repeats_is_merged_in_a_few_rounds` in `tests/passes/test_meetings.py`, which is expected to fail.
