# A divergence in a long step was found late

**How it showed.** In `divergence_in_long_step_found_late.py` one machine left a loop a trip early and computed on for 25 s. The abort took 27 to 30 s, on both engines.

**Cause.** Nothing was sent at a decision, so a worker that had gone another way looked like one that was late. On the jax engine, the comparison after a loop also passed for that of its next trip.

**Fix.** Every decision of a `while` or a `cond` that has a collective is checked by all workers before they act on it (`Collectives.agree`). Natively each way has an all-reduce of its own, which the headers name. The jax engine adds the way to its hash of the path, compares, and reports at once; that replaces its comparison in each trip of a `while`. The loops of Meshcut's own rules need no check, since their counts come out of an all-reduce.

**Test.** `test_a_worker_that_leaves_out_a_collective_and_computes_on_is_found`, for both engines and both constructs, and `test_the_plan_counts_the_bytes_with_which_workers_agree`.

**Cost.** One all-reduce of four bytes over the whole mesh for each such decision, which `sent_bytes` and `collectives` count. The time was not measured, and the planner does not predict it. Scans are not affected. An idle pipeline stage no longer skips a loop that holds such a decision. No bit of a result changes.
