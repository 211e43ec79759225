# A job object's second corpus lost its place

**Found by.** An independent test of clients and data.

**How it showed.** It skipped 16 examples.

**Cause.** Only the sources of `batch(0)` were known.

**Fix.** Whichever source has an order takes over its place. See [the design](../places.md).

**Test.** `tests/test_place_histories.py`.

**Cost.** None.
