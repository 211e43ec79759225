# Upgrade with a grown dataset starts it over

**Found by** an independent test of the places in the data.

**How it showed.** A run of format 2 whose dataset had grown began it again.

**Cause.** Format 2 names a dataset by its length too, so the grown one seemed new.

**Fix.** If the first row is the same, the command is refused, and says to take one step with the old data first.

**Test.** tests/test_own_numbering.py, test_a_dataset_that_has_grown_since_format_2_is_not_begun_again.

**Cost.** None on the step's path.
