# A trainer's evaluation was collated in training mode

**Found by** an independent test of the trainer's new loop.

**How it showed.** A collator that augments `if model.training` also augmented the evaluation's set.

**Cause.** The forks kept the mode that the step leaves. `train` also fetches a training batch in eval mode after each evaluation.

**Fix.** The evaluation's fork calls `eval`. The training data may read the mode only if it would always be training.

**Test.** `test_a_collator_that_asks_for_the_models_mode`.

**Cost.** Such a collator is refused if evaluations are scheduled.
