# A corpus that became rare started over

**Found by** the seeded histories, once they drew more shapes of `batch`.

**How it showed.** A fork to `books(n // 100)` in every hundredth batch repeated the books' first examples.

**Cause.** The command looked only eight batches ahead, unless it had already seen a mixture.

**Fix.** It looks up to 1,024 ahead for a source that the job refers to and the run has a place for.

**Test.** `test_a_corpus_that_becomes_rare_goes_on_although_its_first_call_is_far_off`.

**Cost.** None on the step's path.
