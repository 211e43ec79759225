# A stuck disk, or a hung thread?

**The problem.** The checker once stopped a worker's saving thread by accident, and the run stood still with no abort and no
message. The test was then relaxed to match (mistake 12 in [promise-checks.md](promise-checks.md)), on the argument that a stopped
thread cannot be told from a slow disk. That argument was wrong, and a fault test may not be weakened. It is restored.

## Telling them apart

| Option | Why not, or why |
|---|---|
| A deadline for the whole save | A save of gigabytes may rightly take minutes. And the thread can stop while it is idle, long before a save is due. |
| The kernel's state alone: `D` is the disk | FUSE, some NFS waits and libraries that retry all sleep in `S`, like a blocked thread. |
| A flag around each disk call | A signal is handled as a system call returns, while the flag is still set. A thread that blocks in the handler would pass for a stuck disk. |
| **The flag, overruled by the kernel** | Kept. The thread is excused if it is runnable, in `D`, or asleep inside a disk call with its usual signal mask. |

These were weighed by reasoning, and only the last was built. A test raises the signal inside `fsync`, to cover the third row.
An idle saving thread wakes four times a second, so that it can be seen to stop.

Being runnable only *suspends* the count of hung seconds, and does not restart it. A blocked thread that wakes once a second is now and
then caught waiting for a core, and restarting on that is the suspected cause of an earlier abort after 10.07 s.
In the checker, at a load of 200 on 32 cores, the abort took 5.5 s.

## What follows a stuck disk

It is reported after 6 s, which is longer than any pause that is allowed to go unremarked. The report travels in the agent's
status, and not through its own `events.jsonl`, which is on the disk that is stuck. If the leader's disk is stuck too, it prints it.

After `--stall-limit` a spare takes the machine's ranks. Three rules keep that from doing harm:

- Only a single call that never returns counts, or a batch. A save that is slow but moving is reported and waited for.
- Nothing moves if all machines are stuck, since the cause is then something that they share.
- A machine that was replaced is used as a spare for this purpose only after a later commit. Otherwise two machines whose `fsync`
  takes longer than the limit would abort each other's saves for ever.

With no spare, replacing the worker's process was considered. It would meet the same disk and lose the save that was under way, so
the run waits and says so. A stuck commit log is the coordinator's version of the same fault, and a standby takes the lead.

The hand-over goes back to the last commit, because the stuck machine cannot save. Moving a machine that is merely slow should save first.

## A mistake that the simulator found

The count of hung seconds leaves out pauses of the whole process, so that a pause alone is not taken for a hang. At first leases were
limited by that same count. In 2 of 5,000 schedules a pause followed the hang and the abort came late, once after more than 10 s. As for
the compute thread, there are now two figures: a lower bound for declaring the hang, and an upper bound for the leases (87b54f9).

## The end of a shared stall, and a disk that fails at once

An independent review found two holes in the rules above.

**The last machine out.** "Nothing moves if all machines are stuck" was judged afresh at every tick, against each machine's whole time. So
when a shared outage of more than the limit ended, the machine that recovered last had been "stuck alone for over the limit" for a moment,
and was replaced. All work since the last commit was lost just as the outage ended. Time in a shared stall now counts for nobody. We
also widened "shared" from *all* machines to *more than the spares can replace*: at 64 machines one of them is usually between disk
calls, and replacing two of 63 loses the work and mends nothing. The simulator had tested only the middle of a shared stall, never its end.

**Errors.** A disk that hangs got a spare, and one that returns EIO never did, because a failed save is skipped. The run then trained for
ever without a commit.

| Option | Why not, or why |
|---|---|
| Abort after N failed saves | A full shared disk would abort the run and lose work that could be saved once room is made. |
| Count from the first failure until a save succeeds | With a commit every ten minutes, one passing error would replace a sound machine. |
| **Count from the first failure to the latest, as a stall** | Kept. It needs no new mechanism: the `slow` event, the limit, and the rules for shared causes and against swapping back all apply. |

A failed restore and a failed last save now name their rank as the suspect, so the rule that moves a machine which is blamed twice covers them.
