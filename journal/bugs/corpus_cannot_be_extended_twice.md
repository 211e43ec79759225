# A corpus could not be extended twice

**Found by** an independent test of the places in the data.

**How it showed.** The second extension was refused.

**Cause.** Both earlier forms had places, as in [a return to a length](return_to_an_earlier_length_goes_back_in_the_corpus.md).

**Fix.** The same.

**Test.** `test_a_dataset_may_grow_again_and_again`.

**Cost.** None on the step's path.
