# What a trainer held of its weights got no gradient

**Found by** an independent test.

**How it showed.** A penalty over a list of weights moved nothing, and an optimizer that was made from such a list trained nothing. Also `parameters_that_a_trainer_holds_get_no_gradient.py` and `parameter_groups_given_with_the_optimizers_class_train_nothing.py`.

**Cause.** The swap reached only the model and the optimizer.

**Fix.** It reaches all that the step can, also sets and `id`s. A step that still reads an old weight is refused.

**Test.** `test_a_weight_is_replaced_everywhere_and_keeps_its_hooks`, and `test_a_step_that_reads_a_weight_from_out_of_reach_is_refused`.

**Cost.** A trainer that keeps another view of a published weight's memory is now refused.
