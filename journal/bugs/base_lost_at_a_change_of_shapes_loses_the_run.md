# A base that was lost at a planned restart left no readable commit

**Found by** an independent test of the core.

**How it showed.** A base's file was deleted just after the commit at a change of shapes. The run ended with 1, and none of its commits could be read.

**Cause.** Healthy workers gave up their state for a commit that shared a file with all the earlier ones. Drains, hand-overs, moves and growth did the same.

**First fix.** All of those waited for a commit that used no base. If the ordinary commit used one, one more step was run and saved whole.
That failed where the next batch took over 6 s, and where the whole save had no room: the workers then left without another look at the base.

**Fix.** They make the ordinary commit, and then [confirm it](open_restarts_from_a_commit_with_a_lost_base.md) and add reserves, which any mesh can read. That needs no step and no batch, and the whole saves are gone.
With no room for reserves the workers look at the base again, and leave only if it is whole. Otherwise they keep their state and try again, and a machine that is being drained gives up after four tries.

| Other designs | Why not |
|---|---|
| Keep the old workers until the new ones have restored | Twice the memory, which breaks the cap. A machine that leaves could not wait |
| Hold the commit's files open | It helps only against deletion, and not in a bucket or on NFS |
| Read the commit back first | The file can be lost just after that |
| Save whole at a stop and at the last step too | No worker follows, so a later loss is that of any stored file. Every run would store its frozen weights twice |

With no room for a second copy, a base that is lost after the last worker has gone is lost as any stored file is. Waiting for room would stop runs that can go on.

**Test.** `test_a_drain_beside_a_stuck_batch_needs_no_base`, `test_a_drain_waits_for_the_room_to_write_a_lost_base_again` and
`test_a_base_that_is_lost_as_the_workers_restart_costs_nothing` in tests/simulation/test_planned_ends.py, and `test_the_commit_at_a_change_of_shapes_needs_no_earlier_file` in tests/runtime/test_leaving.py.

**Cost.** The whole state is written once more at each planned restart on shared storage, if the commit uses a base. A drain no longer runs one more step.
