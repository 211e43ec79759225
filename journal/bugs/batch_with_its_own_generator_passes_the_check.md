# A batch that drew from one generator was accepted

**How it showed.** `batch_with_its_own_generator_passes_the_check.py`: a resumed run ended with another state than one in one go.

**Cause.** Each process compared only its first call of `batch(0)`, and those are equal.

**Fix.** The command calls it twice, and refuses a difference. A `batch` that turns impure later is caught when a step is replayed or resumed.

**Test.** `test_a_batch_that_draws_from_one_generator_is_refused`.

**Cost.** One more call of `batch(0)`, of which only the first row is loaded if it is lazy.
