# A stage that added files started the corpus over

**Found by** an independent test of the places in the data.

**How it showed.** Tokens were repeated.

**Cause.** As for [a longer length](schedule_of_mixtures_with_a_longer_length_repeats_tokens.md).

**Fix.** The same.

**Test.** `test_files_may_be_added_only_after_the_place`.

**Cost.** None on the step's path.
