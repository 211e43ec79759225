# `commit` events follow from the log

**The problem.** Whether a commit was reported depended on four variables in two layers, all in one leader's memory. So two
leaders that died in a row lost an event, and one that woke wrote an old event after later ones.

| option | |
|---|---|
| the log's head lists the commits that are unreported | Designed first, and not built. The list would nearly always hold just the latest commit. |
| the entry holds the whole event, with its time | Not built. That time comes before the write, by seconds if etcd is slow, so the event would claim durability too early. |
| a leader reports the latest commit before it writes the next, and a history takes each entry once | Chosen. It needs no change of format. |

With local disks a commit from an earlier generation is reported once the machines have healed, which is always before they
finish another save. The event's time is read before a look at the log that confirms the lead, so it is never later than a
successor's. That costs one read for each commit and generation, in runs that have a standby.

The simulator's oracle now requires that no commit follows one that has had no event. On a shared disk, a leader that is paused
between its look at the history and its append looks again afterwards, and [erases its line](bugs/k41_paused_leader_repeats_a_commit_line.md) if that is a repeat.
