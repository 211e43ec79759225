# A streamed evaluation set was refused

**Found by** an independent test.

**How it showed.** The message named a loader that the user had never made.

**Cause.** An evaluation's data had to have an index.

**Fix.** The trainer's own loader is iterated over.

**Test.** `test_an_evaluation_weighs_its_batches_as_the_trainer_does`.

**Cost.** The stream is read once more, to count its batches.
