# A trainer's `log` was given no metrics

**Found by** an independent test.

**How it showed.** A metric that a subclass worked out from the loss was missing.

**Cause.** `log` was called with an empty dict.

**Fix.** It gets the step's loss, norm and rate.

**Test.** `test_a_drawn_trainer_trains_as_it_does_itself`.

**Cost.** None.
