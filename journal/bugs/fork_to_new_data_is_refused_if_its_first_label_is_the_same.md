# Fork to new data is refused if its first label is the same

**Found by** an independent test of the places in the data.

**How it showed.** A fork to new inputs and labels was refused.

**Cause.** Labels with the same first class passed for the old ones, corrected.

**Fix.** A source that only resembles an old one begins with the new one that it is paired with.

**Test.** tests/test_own_numbering.py, test_new_data_may_begin_with_the_same_label.

**Cost.** None on the step's path.
