# Reserves filled the disk, and no later save succeeded

**Found by** an independent test of the fixes to storage.

**How it showed.** A partly frozen model was drained under `--keep=2`, on a disk with room for three more saves. Every later save failed, and the run ended with 27 of 100 steps committed.

**Cause.** A regression. A planned restart leaves reserves, which went only with their commit. Retiring that commit takes later commits, which needed the reserves' room.

**Fix.** After the first step beyond that commit, and before they save, workers delete each reserve whose files verify to the last byte. Waiting for a full disk was rejected: by then the reserves may be in an older commit, which no worker knows.

**What remains.** With no room for reserves, a base that is lost between the old workers and the new ones is [lost as any stored file is](restart_with_no_room_cannot_outlive_its_base.md). A worker does not wait for the others' deletions, so a save just after that step can still fail once.

**Test.** `test_the_reserves_of_a_restart_give_up_their_room_before_the_next_save` and `test_only_the_reserves_of_lost_files_stay_once_the_run_goes_on`.

**Cost.** When a commit with a base is resumed, each worker lists one folder. If there are reserves, the commit is read once more, beside the steps.
