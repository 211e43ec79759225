# A deletion that hung held every save, and a stop never ended

**How it showed.** Found by an independent test of [the ledger of room](../room.md). With the documented room and deletions that did not return, no step and no event came, and SIGTERM went unheeded.

**Cause.** A save that had no room waited for the measurement that follows the deletions, and that wait had no deadline.

**Fix.** A `waiting` event says so after 6 s. After 20 s with no answer and no bytes moving, saves are tried as they come until there is an answer.

**Test.** `test_deletions_that_hang_hold_up_neither_the_steps_nor_a_stop` in [`tests/simulation/test_room.py`](../../tests/simulation/test_room.py).

**Cost.** On a tight disk that needs longer to delete a save, one save may fail that could have waited.
