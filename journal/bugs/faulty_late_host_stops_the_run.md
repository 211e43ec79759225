# A faulty host that came late stopped a healthy run

**How it showed.** In the simulator, after [the move to a late host](late_host_gets_no_copies.md) was added. A run on one host moved a rank to a spare that had no data, another corpus or a full disk,
and then waited for ever. If the spare's links were cut, the run ended after ten minutes. If it mounted a working agent's directory, the run ended at once, or the spare passed for a second host and kept a real one out.

**Cause.** The run counted as spread as soon as the placement was logged, so nothing could take the rank back. And a spare that had once been blamed was never moved to again.

**Fix.** Hosts beyond those that a run began on count only once a commit has followed their placement, which the log shows to any later leader. If the mesh fails before that, and still fits where it was,
one added machine loses its ranks, and the failure does not count against the run. Its device is tried again after 30 s, and after four times as long each time, up to 30 min.
A spare that uses a working agent's directory is no other place, and is the last to get ranks [while the copies need one](spare_that_shares_a_directory_is_passed_over.md).

**Test.** `test_a_run_goes_back_to_its_one_host_if_the_spare_that_came_late_is_of_no_use`, and the three after it.

**Cost.** Each try of a faulty spare costs a commit, two restores, and the time until it fails, which for a full disk is the stall limit; not measured. A failure that had another cause leaves the copies on one device for 30 s more.
A run whose second host is lost after its first placement, and before a commit there, now goes on with one device, where b72e954f waited. That is part of the first [known issue](../../docs/limits.md#open-bugs).
A placement has a new field, `next_spread`, which older entries do without.

**What failed.** The first form kept the move only in the leader's memory, so a standby that took over blamed the wrong machine for ever. Random schedules then showed three faulty spares taking turns
with no commit between them, and a good spare that lost its rank along with a bad one.
