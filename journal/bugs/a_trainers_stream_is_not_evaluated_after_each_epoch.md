# A stream's epochs were never evaluated

**Found by** an independent test.

**How it showed.** With `eval_strategy="epoch"`, a run evaluated only at its end.

**Cause.** `max_steps` was taken for the length of an epoch.

**Fix.** That strategy is refused for a stream without a `len`, for saving too.

**Test.** `test_a_streams_epochs_cannot_be_scheduled`.

**Cost.** Such a trainer has to give steps.
