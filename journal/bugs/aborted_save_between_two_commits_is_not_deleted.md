# An aborted save between two commits was not deleted

**How it showed.** Found by an independent test. A machine that was down at an abort kept its half of the save for as long as the commit before it, which with `--keep 0` is for ever.

**Cause.** A save was garbage only before the oldest commit or after the latest.

**Fix.** Each entry of the log names the last two commits, and the pairs around the last 16 changes of generation. Whatever lies between a pair is garbage.

**Test.** `test_a_machine_that_was_away_deletes_its_part_of_an_aborted_save` in [`tests/simulation/test_room.py`](../../tests/simulation/test_room.py), and `test_a_save_that_two_commits_have_passed_over_is_deleted_whenever_it_is_found` in [`tests/commits/test_room.py`](../../tests/commits/test_room.py).

**Cost.** Up to 17 pairs in an entry. A machine that misses more than 16 generations with commits keeps its part until the commit before it is retired.
