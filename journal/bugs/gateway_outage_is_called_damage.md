# A gateway's 404 was called damage

**Found by** an independent test of saved state.

**How it showed.** Five seconds of `404 page not found` ended a resume with advice that would have deleted an intact commit.

**Cause.** Any 404 counted as a missing object.

**Fix.** An object is missing only with the store's own code, or if a listing succeeds without it. Any other 404 is an outage. An answer to HEAD has no code, so a GET follows it.
Likewise, shards that are missing from a directory are damage only if that still holds the run's log. Messages about unreadable commits now advise a fork, which deletes nothing.

**Test.** `test_an_object_is_missing_only_if_the_store_itself_says_so` in `tests/cloud/test_store.py`, and `test_a_directory_that_is_unmounted_during_a_read_is_not_damaged` in `tests/commits/test_losses.py`.

**Cost.** One more request when the size of an absent object is asked for.
