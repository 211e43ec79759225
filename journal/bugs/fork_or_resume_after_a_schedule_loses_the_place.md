# A fork after a schedule's change skipped or repeated examples

**Found by.** An independent test of clients and data.

**How it showed.** It went on with example 60, 72 or 18, and not 36.

**Cause.** Each stage had its own key, and the first stage's place was handed over.

**Fix.** See [the design](../places.md).

**Test.** `tests/test_place_histories.py`.

**Cost.** A fork, or a resume that may change the data, calls `batch` about 85 more times.
