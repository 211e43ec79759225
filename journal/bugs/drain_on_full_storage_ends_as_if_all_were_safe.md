# A drain on full storage ends as if all were safe

**Found by** the review of the known limits.

**How it showed.** Shared storage had no room for the reserves, so a drained machine left after four tries. Its agent ended as after any drain, even if the frozen weights' only file was damaged by then.

**Cause.** The leader released the machine in the same words, whether the workers had confirmed the commit or had given up.

**Fix.** The release now carries the last error. The agent says that it had to leave before the commit was safe, with the damaged file or the lack of room, and exits with 1.
The frozen weights are still stored only once then. [Nothing else can hold the bytes](restart_with_no_room_cannot_outlive_its_base.md), and the machine is about to be taken away.

**Test.** `test_a_drain_that_cannot_make_the_commit_safe_ends_with_an_error` in tests/simulation/test_planned_ends.py. The simulator now accepts that one error of an agent, after a failed save.

**Cost.** None.
