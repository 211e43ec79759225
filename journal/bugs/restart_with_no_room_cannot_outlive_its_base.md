# With no room for reserves, a restart cannot outlive its base

**Found by** an independent test of the fixes to storage.

**How it showed.** The disk refused the reserves of a planned restart. A base was deleted after the old workers had checked it and before the new ones had read it, and the commit was damaged.

**Cause.** Between two sets of workers the state is only in storage, which has room for one copy.

**The attempt.** Where a reserve was refused, each worker gave its bases a hard link in the commit's folder, and readers fell back on the links. That is 15 lines, takes no room, and passed the test as it then stood. It was tried against five ways to lose the file:

| The base is | With links |
|---|---|
| deleted by name | whole |
| deleted with its folder | whole |
| purged by age, as with `find -mtime +30 -delete` | damaged, since the link is as old |
| changed in one bit | damaged |
| cut short | damaged |

So it mends the test's own case and not the kind. It does nothing in a bucket, and a copy that does not keep links grew from 1.9 MB to 3.8 MB. It was not kept, and the test now also flips a bit.

**Why no other fix is possible.** To outlive the loss of a file takes its bytes in a second place, and there are only three.

| Place | Why not |
|---|---|
| The storage, once it has room | [Tried](change_of_shapes_never_passes_in_a_bucket_with_a_quota.md). A run under a quota then waited for ever, although it could go on |
| The old workers' memory, or a file in memory | Both sets of workers would hold the state at once, which breaks the memory cap. A machine that is drained takes it along |
| A worker's own disk | A run on shared storage is promised none, and the successor may be on another machine |

The workers do check the base last thing before they leave, and stay if it is lost. What is left is the risk of any stopped run, for the seconds of a restart.

**Later.** On several machines the run now [needs that room, or `--survive 0`](../survival.md#what-is-refused).

**Test.** `test_a_restart_with_no_room_for_reserves_waits_and_so_outlives_its_base` in tests/commits/test_reserves.py.

**Cost.** None.
