# A machine that is drained hands its copies over

## The problem

An agent that got SIGTERM had the work so far committed, and left. Nothing moved its copies. In a stress test on local disks, a rolling
replacement lost every commit in 3 of 3 tries: once the first machine had gone no generation ran, so the second was let go at once, with the
last copy of a shard. Notice to all machines at once lost every commit too, 3 of 3, although loaded spares were waiting.

## The decision

The leaver does the work, and the leader only names who stays. For each shard of a kept commit on its disk, the leaver asks one machine in each
of `--copies` domains to verify or fetch a copy. Three rules make that safe:

1. It begins only when no commit can put new copies on it: after the generation in which it had ranks has been fenced, or has made the run's last commit.
2. A machine that has begun to leave refuses, and looks at that flag after the copy is made. So whatever it has confirmed was on its disk when it listed its
   own shards, and it hands that on. No order between leavers is needed.
3. The heirs are in the commit log before a leaver hears of them. Otherwise an export would not look on a spare that never had ranks.

| option | why not |
|---|---|
| Keep the leaver as a spare until the next generation has healed | It needs no new message. But it needs a whole mesh, so a machine with no spare would wait although the others could take its copies in a second. And a run that is ending heals nothing. |
| The leader counts the copies and orders the transfers | Its work would grow with machines times kept commits, and it would have to version every order against the set of machines that stay. Rule 2 replaces that. |
| Trust a header and a length, as the recount does | These may be the last good copies. An heir reads a copy that it has not seen intact in its present state. |
| Wait 60 s when the leading `train` is stopped too | Ctrl-C on a run of two machines, and every time limit under Slurm, would take a minute for a machine that nobody is going to start. The leavers hand over to whoever is there, and otherwise say that their disks must be kept. **This is the weak point:** a pre-emption of every machine, the leader's included, with no spare, leaves the commits on those disks. |
| Cut the copying off at 60 s | The limit is on waiting for a machine. A large state on a slow link must be allowed to finish, and the scheduler has its own limit. |

Under Slurm no node can join an allocation, so `submit` gives `--drain-wait 0`.

## What the simulator found

Its oracle checks the disks whenever an agent says that its disk is not needed. Of the first 2,000 schedules with drains and lost racks, 22 broke that.
An heir had confirmed a file that its own healing had just renamed, and whose directory was not yet synced. We had seen that window on paper and
taken it for negligible, but the machine that takes a leaver's ranks is always doing both at once. An heir now syncs before it confirms, and the same
2,000 pass. One of 4,000 more failed through the simulator's own mistake: it deleted the disk of an agent that had restarted since its signal.

After the changes below, 6,000 new schedules with drains and lost racks passed. So did 4,000 each of the usual, the stalling and the lasting kinds, on
the first version.

An agent also waited 5 s for its heirs to be named even with `--drain-wait 0`, which broke the limit of an older test, where the log is down. It is 1 s now.

## What an independent test found

A second agent in the leaver's own directory counted as its heir, and confirmed the leaver's own files. We had allowed that on purpose, since that directory
stays in use. But the leaver then said that its disk was no longer needed, and with `--copies 1` its deletion lost every commit. Such an agent is now no heir.
The leaver does not wait for a new machine in that case, or every stop on a shared file system with etcd would take a minute. That fix alone still failed
the test in one of two runs. Our reading is that the other agent had taken the leaver's rank, and committed to that directory before it was deleted. So the leaver now
always says that such a directory must be kept.

When the signals came a second apart, the leader's machine handed over and ended the run, and its heirs exited with the only copies and said nothing,
since they had not begun a hand-over. Now every agent that ends with copies says so, however it ends. The same test noted that `train` on a finished run
exits with 0 if its own disk holds the commit, although the other domain is gone. It makes no commit, and that exit code is documented, so it stays. The command now says
that its copy may be the last.

The checker, at a load of 176, signalled an agent 60 ms after it had joined. It had no shard and left, but said nothing, because it learnt that the run is on
local disks only with the program. It now learns that from the coordinator's greeting.

## How long it takes

`benchmarks/drain.py`, with three workers and three spares on six cores and one ext4 disk, of a machine whose load was 50 to 110. The state is 150 MB, and
eight commits are kept. The seconds are from SIGTERM to the exit, in alternating runs, while the run resumes on the spares.

| | first version | taking turns | `cp` and `fsync` of the same bytes |
|---|---|---|---|
| one leaves, with 800 MB | 7.4, 9.1, 5.1, 4.1 | 4.3, 3.5, 4.3, 3.5 | 0.6 to 0.8 |
| all three leave, with 2,400 MB | 5.5, 8.5 | 4.7, 4.8 | 1.7 to 2.0 |

At first the machine that took the leaver's ranks fetched each shard twice, once to heal and once as an heir. The two now take turns at each shard
(40a75785). What remains above the plain copy was not profiled. It includes TLS, checksums, the restore on the same cores and half a second at the exit.
With 500 kept commits of 0.1 MB, one machine left in 5.1 s and all three in 9.2 s, in single runs. Training goes on meanwhile, 0.1 s after the signal, but its next commit waits for healing as after any change.

## What it costs

- An agent with no heir in another domain takes a minute to leave.
- Stopping a run on local disks takes up to 0.5 s longer, so that the leader hears of agents that got the same signal. It also copies the leader's own shards once.
- Copies that a machine no longer needs stay until their commit is retired, which for `--keep-every` is never.
