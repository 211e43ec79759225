# A trainer's weight lost its hooks

**Found by** an independent test.

**How it showed.** Rows that a gradient hook froze were trained. Also `a_trainers_model_loses_the_hooks_on_its_parameters.py`.

**Cause.** Published weights were swapped for twins that had only their attributes.

**Fix.** The files now give only first values. `adopt` makes the one swap, and carries the hooks over.

**Test.** `test_a_weight_is_replaced_everywhere_and_keeps_its_hooks`.

**Cost.** None.
