# Sources after the 64th lost their places

**Found by.** An independent test of clients and data.

**How it showed.** 16 of 80 corpora skipped examples.

**Cause.** Further places were dropped without a word.

**Fix.** A commit holds 4,096. If more were dropped it says so, and a source that lacks its place is refused.

**Test.** `tests/test_places.py`: `test_each_of_many_sources_keeps_its_place`.

**Cost.** About 50 bytes in each commit for each source.
