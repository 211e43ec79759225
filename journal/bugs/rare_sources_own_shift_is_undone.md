# A rare source's own shift was undone

**Found by** an independent test of the places in the data.

**How it showed.** `books(10 + n // 10)` trained on its held-out rows.

**Cause.** A source that the first eight batches did not call was taken to count from 0.

**Fix.** See [a move needs proof](../places.md#a-move-needs-proof).

**Test.** `test_a_rare_sources_own_shift_is_kept`.

**Cost.** None on the step's path.
