# A base that was lost at a planned restart left no readable commit

**Found by** an independent test of the core.

**How it showed.** A base's file was deleted just after the commit at a change of shapes. The run ended with 1, and none of its commits could be read.

**Cause.** Healthy workers gave up their state for a commit that shared a file with all the earlier ones. Drains, hand-overs, moves and growth did the same.

**Fix.** All of those now wait for one thing, in `coordinator/planned_ends.py`: a commit that has every reported step and uses no base. A change of shapes is known ahead, so its save is whole at once.
The others first make the ordinary commit, since a machine that is drained may have little time. If that uses a base, one more step is run and saved whole. Local disks have copies, and need none of this.

| Other designs | Why not |
|---|---|
| Keep the old workers until the new ones have restored | Twice the memory, which breaks the cap. A machine that leaves could not wait |
| Hold the commit's files open | It helps only against deletion, and not in a bucket or on NFS |
| Read the commit back first | The file can be lost just after that |
| Save whole at a stop and at the last step too | No worker follows, so a later loss is that of any stored file. Every run would store its frozen weights twice |

Under `meshcut.open` the commit before a new function is whole too. If that step is committed already, each worker instead leaves a temporary copy of its blocks, which its successor
reads if the commit is damaged (`worker/reserve.py`).

The bases still serve if the whole save fails, as for want of room. No second copy could be made there either, and waiting would stop runs that can go on.
They also serve if the next batch takes over 6 s, so that a machine which is being drained can leave. A reserve would help there only if the mesh stayed the same.

**Test.** `test_a_base_that_is_lost_as_the_workers_restart_costs_nothing` in tests/simulation/test_planned_ends.py, and `test_the_commit_at_a_change_of_shapes_needs_no_earlier_file` in tests/runtime/test_leaving.py.

**Cost.** Frozen weights are written once more at each planned restart on shared storage. Grants and leases have another field.
