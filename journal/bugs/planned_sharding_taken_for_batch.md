# The planner's sharding was taken for the user's

**How it showed.** In `planned_sharding_taken_for_batch.py`, `stages=2` was refused for plain attention.

**Cause.** On a JAX mesh the planner's choice is written into the arguments' specs. `batch_of` read it as an annotation, and
so cut the sequence.

**Fix.** The dimensions of examples are recorded before the specs are filled in.

**Test.** `test_a_sharding_that_the_planner_chose_does_not_say_where_the_examples_are` in `tests/passes/test_stages.py`.

**Cost.** None.
