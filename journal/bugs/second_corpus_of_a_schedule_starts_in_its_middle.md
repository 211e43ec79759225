# A schedule's second corpus began in its middle

**Found by.** An independent test of clients and data.

**How it showed.** In one pass over 80 sequences, 17 never came.

**Cause.** Only a source with an earlier relative was placed.

**Fix.** Every later stage is placed. One that an earlier release has begun stays where it is. See [the design](../places.md).

**Test.** `tests/test_data_schedules.py::test_a_later_corpus_begins_at_its_first_example`.

**Cost.** None.
