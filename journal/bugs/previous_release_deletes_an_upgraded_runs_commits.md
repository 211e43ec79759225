# The release of format 1 deleted an upgraded run's commits

**Found by** an independent test of saved state.

**How it showed.** 66007733 called the log damaged, and with `--from-step` it deleted the newer commits.

**Cause.** It takes a later format for damage, and looks past up to 10,000 such entries.

**Fix.** Every directory of shards gets the note `.log-length-999999999`, which this release ignores. 66007733 reads it as a billion lost entries, and gives up.
1bebcaf0 refuses format 3 by itself. Two other designs lost on reading. An entry of format 1 with an unreadable record could be built upon by an old standby.
An entry with the highest index would be taken for the latest by any tool that lists the log.

A run that only 1bebcaf0 has upgraded lacks the note until this release has resumed it. So does an empty disk that is pointed at a run's etcd.

**Test.** `test_a_released_run_is_exported_and_goes_on_from_its_place_in_the_data` in `tests/runtime/test_old_run.py` checks the note. Both real releases were run against new and upgraded runs.

**Cost.** One empty file.
