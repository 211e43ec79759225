# A fork with a longer length repeated its parent's tokens

**Found by.** An independent test of clients and data.

**How it showed.** Half of its tokens were repeats.

**Cause.** Other lengths give another shuffle, which looked like another corpus.

**Fix.** A place names its corpus and its size of block. Another shuffle of the same files and seed is refused. See [the design](../places.md).

**Test.** `tests/test_places.py`: `test_another_shuffle_of_the_same_files_is_refused`.

**Cost.** Such a fork needs another `seed`.
