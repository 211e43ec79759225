# A collator saw a trainer that never stepped

**Found by** an independent test.

**How it showed.** If a function made the trainer, a collator always read a `global_step` of 0.

**Cause.** The data belonged to a second trainer.

**Fix.** The fork runs the loop of the trainer that `make` has made, and that loop counts its steps.

**Test.** `test_a_drawn_trainer_trains_as_it_does_itself`.

**Cost.** None.
