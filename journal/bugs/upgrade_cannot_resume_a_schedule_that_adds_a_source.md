# Upgrade cannot resume a schedule that adds a source

**Found by** an independent test of the places in the data.

**How it showed.** A run of the last release whose second stage adds labels could not be resumed.

**Cause.** The schedule refused to part them from their inputs.

**Fix.** The new source now stays level with the one that goes on.

**Test.** tests/test_own_numbering.py, test_a_stages_new_labels_are_moved_with_their_inputs.

**Cost.** None on the step's path.
