# A stranger takes a host's turn

**Found by.** An independent test of the launchers.

**How it showed.** Another user bound the name of an abstract socket when a connection dropped, and that host never rejoined.

**Cause.** The lock was that name, which has no owner and which all can read.

**Fix.** It is one byte of a private file, in the user's runtime directory or cache.

**Test.** `test_a_stop_that_cannot_save_fails_and_no_host_holds_a_name_that_a_stranger_could_take` in `tests/deploy/test_surroundings.py`.

**Cost.** None.
