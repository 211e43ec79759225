# A batch without labels made a trainer's loss NaN

**Found by** an independent test.

**How it showed.** `eval/loss` was NaN at every evaluation.

**Cause.** `logging_nan_inf_filter` was taken to have no effect.

**Fix.** Such a batch has no weight. A step's loss is filtered too, but only while its gradient is finite, so that a divergence still shows.

**Test.** `test_an_evaluation_weighs_its_batches_as_the_trainer_does`, and `test_a_part_without_labels_is_logged`.

**Cost.** None.
