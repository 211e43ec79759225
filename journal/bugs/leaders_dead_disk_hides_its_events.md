# A leader with a dead disk committed, and no history showed it

**How it showed.** The scenario `dead-disks` of [the independent check](../promise-checks.md#the-independent-check-of-the-last-round): after the
leader's disk died the run committed over 100 times, but no `events.jsonl` had a step or a commit, not even the standby's.

**Cause.** A coordinator sends the others what it reads back from its own `events.jsonl`. Until [a dead disk no longer stopped
the commits](leaders_dead_disk_stops_all_commits.md) there was little to miss.

**Fix.** `EventWriter` hands back its owner's lines that the disk has refused, and the coordinator sends those directly. Lines that
came from another machine are not passed on, so two coordinators with dead disks do not echo each other.

**Test.** `test_a_standby_gets_the_events_that_the_leaders_disk_refuses`, which failed before the fix. It replaces the expected failure
`test_commits_are_reported_although_the_leaders_disk_takes_no_events`, which had the same fault and wanted the same event.

**Cost.** None while the disk works, and no new message. Refused lines are not kept, so a standby that is away misses them. What the agent
and the workers of that machine record still goes only to their standard error.
