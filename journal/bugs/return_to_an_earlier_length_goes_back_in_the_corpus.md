# A return to an earlier length went back in the corpus

**Found by** an independent test of the places in the data.

**How it showed.** Unshuffled files at length 2, then 4, then 2 repeated the long stage.

**Cause.** A place that had been taken over was kept, and won over its heir.

**Fix.** It is dropped, whether a command or a later stage took it over.

**Test.** `test_a_corpus_has_one_place_whatever_lengths_it_has_had`.

**Cost.** None on the step's path.
