# A seeded masking collator could not have workers

**Found by** an independent test.

**How it showed.** The job was refused, since two calls of `batch(0)` differed.

**Cause.** It makes a generator in each process, and any worker could make any batch.

**Fix.** The loader's own loop gives the batches, in a fork. Its workers take turns.

**Test.** `test_a_generator_that_the_data_keeps_goes_on_after_a_resume` in `tests/data/test_loaders.py`.

**Cost.** A generator that is made inside a worker is not in a bookmark, so such a resume reads its pass again.
