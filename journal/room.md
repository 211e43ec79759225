# Who owns a disk's room

**The problem.** With the true state on 64 machines, three saves began on top of each other and filled every disk. On one machine, a plain stop and resume was enough to end all commits on disks of the documented size.
Nothing knew how much room there was until a write failed, and only a commit ever freed any.

## The design

After each commit a disk's owner deletes the garbage and measures how many saves fit beside the kept commits. The leader admits open saves, oldest first, as far as the fullest disk allows.
A save that is not admitted waits in the workers' snapshots, so the steps go on. Each file then takes its blocks with `fallocate` before its first byte. [The internals](../docs/internals/storage.md#room) have the rest.

| Question | Chosen | Instead of |
|---|---|---|
| How is room reserved? | By the size of the last commit, measured after it and not on the way to a save | A round of reservations for each save. Its size is known only once the workers have hashed it, so that would put a round trip after the hashing, or ask a run with frozen weights for the whole state |
| Who decides? | The leader, from each owner's figure | Each agent alone. A partner's copy of the next save could then take the room of a slower partner's copy of this one |
| What if the figure is wrong? | `fallocate` fails before a byte moves, the save is called off, and the next 100 go one at a time | Trusting free space, which does not show a quota |
| When do surplus copies go? | When room is short | At once, which has every recovery verify and fetch before it heals, on disks that do not need it |
| How is a save called off? | The grant names it, and every machine still reports | Settling it at the first error. Late reports and writes would then meet the next try and the deletion |
| How is a transfer left? | A context that the loops which move bytes look at | A parameter through the readers, the stores and the streams |
| What makes way by default? | In the end all commits but the latest | Asking for four saves at the start, which refuses runs that can work |
| What is refused at the start? | Less than one whole save, and for each commit that must stay, the leaves that depend on the batch | N + 1 whole saves, which refuses fine-tuning; or counting as frozen only leaves that are passed through, which misses Optax's `p + 0` |

**Giving up a copy is the only deletion that the log does not justify.** So each holder verifies and syncs its own first, in another directory, and a machine that vouches for a copy withdraws its own deletion of it.
Without that, two machines that follow different placements could each count on the other.

## What went wrong on the way

- The first version measured only after the deletions. A test whose collector never returns then never committed. What is free before them is now given out at once.
- It also held a rescue's save for its room. In 240 simulated schedules with a caller, rescues that reached their commit fell from 89 to 74. A rescue's save is no longer held.
- A called-off upload at first only stopped taking new parts. The 64 MB on their way still filled the link, and the recovery took 14 s where it now takes 5.
- Counting a second refusal of memory like other failures gave three tries, since the commit before the step counted as progress. The step's number is now remembered.

## Under load

Eight machines on one host trained a state of 8 × 130 MB for ten minutes with the default flags. Their ext4 disks had room for 4.2 saves, and their links carried 250 Mbit/s, or 100 for one sender.
Two workers and an agent were killed, a machine was drained and one rebooted, and the run was stopped twice. All 2,214 steps were right, there were 17 commits, and no save failed. Each stop committed everything within 14 s.

## For the work on speed

A save is held after its snapshot and before its write, and `Grant.failed_saves` ends it at any stage. Copies that are sent from memory, or repeated elsewhere, can use both as they are.
A repeated copy is a surplus one, and makes way by itself. `transfers.advance` sees every part that moves, so pacing and a machine's true rate belong there.
