# What a trainer's step told its collator or its loop was dropped

**Found by** an independent test.

**How it showed.** A curriculum never advanced, and `should_training_stop` stopped nothing. Also `what_a_trainers_step_tells_its_collator_is_dropped.py` and `a_trainer_that_stops_itself_trains_on.py`.

**Cause.** A stand-in kept what was assigned to it, and nothing read `control`.

**Fix.** The step has the real objects, and [is refused](../trainers-loop.md#what-the-two-processes-share) if it changes them.

**Test.** `test_a_step_that_shares_a_variable_with_the_loop_is_refused_before_it_is_taken`.

**Cost.** Each check of a step also compares the data's variables.
