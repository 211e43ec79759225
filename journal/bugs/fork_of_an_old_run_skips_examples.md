# A fork of a commit of format 1 skipped examples

**Found by.** An independent test of commits and upgrades.

**How it showed.** It began at example 80, and not 40.

**Cause.** That format has no places, which looked like a new corpus.

**Fix.** If the job may have the same corpus and its batches differ, the command is refused. One step with the old data records the place.

**Test.** `tests/test_places.py`: `test_a_commit_without_places_goes_on_only_as_it_was`.

**Cost.** None.
