# A trainer's evaluation weighed its batches otherwise

**Found by** an independent test.

**How it showed.** With a short last batch, `Seq2SeqTrainer`'s loss and TRL's metrics differed from their own. Also `trls_evaluation_metrics_are_averaged_otherwise.py`.

**Cause.** Every batch was weighed by its examples.

**Fix.** The fork asks the trainer's accelerator for each batch's weight. TRL's metrics count each batch once.

**Test.** `test_an_evaluation_weighs_its_batches_as_the_trainer_does`, and `test_a_run_matches_the_trainers_own`.

**Cost.** A start reads each set once.
