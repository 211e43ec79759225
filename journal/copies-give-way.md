# Copies beside the steps

**The problem.** On 16 machines of four cores, with eight workers of 430 MB each, a step of 2.3 s took 5.5 to 6.4 s during a save. Half of the machines had their copies after 21 s, and the last after 67.
On one host, a copy behind a switch's queue made a step of 0.03 s take up to 10. The aims were steps of at most 1.2 times the usual, and a last machine within twice its link's time.

**On a slow link the first aim is nearly met. On those machines it is missed,** because a copy there costs cores and not the link.

## The limit

These machines send through tunnels that use their own cores. With all 16 sending at once and no steps, plain TCP carried 290 MB/s from the median machine, and took half of its cores. The three worst carried 100 to 117 MB/s to one receiver, and 175 to 200 to four.
So a save takes at least 12 s on the median machine, and 20 s on the worst. It costs each machine 20 core-seconds in the tunnel and 11 in the agent, which is 8 s of all its cores.
Steps leave 43% of the median machine's cores idle. But the machine that sets their pace has under 10% idle, since its host takes a fifth to a third. **No priority or pace can hide 8 s there.**

## Cores

Each row is one run with the default flags. The first was on other machines, and the hosts' load changed between all of them.

| The copies' threads | Pacing | Steps in the first 17 s, s | Usual step | Half have saved, s | The slowest sender, MB/s |
|---|---|---|--:|--:|--:|
| As the agent, above the workers | none | 5.5, 6.4, 5.8 | 2.3 | 21 | 50 to 65 |
| Niceness 19, which is 9 above the workers | the first rule | 5.4, 5.2, 4.0 | 3.0 | 27 | 20 to 28 |
| Niceness 10, as the workers | the first rule | 5.4, 6.0, 4.8 | 3.3 | 27 | 25 to 40 |
| Niceness 19 | none | 5.2, 5.1, 4.1 | 3.2 | 25 | 25 to 40 |
| Niceness 10 | the present rule | 4.8, 6.4, 5.9 | 2.5 | 22 | 22 to 87 |

**A lower priority lost.** It hardly shortened the steps, since the tunnel has a high one whatever ours is, and it made the slow time longer. Every machine waits for the one that is slowest just then, so it is best that all copy at once and briefly.
It was also unsafe: a nice thread loses its core while it holds the GIL. On overloaded cores an independent test saw the agent fall silent for 5 s, in three runs of four. [The patch](copies-give-way/niceness.patch) is kept.

Two things do save processor time, or spread it.

- **A receiver sleeps until a record has arrived** (`SO_RCVLOWAT`). With four streams of 80 MB/s on a busy host, it woke 2,500 times in place of 20,000, and took 0.56 and 0.45 core-seconds a GB in place of 0.70 and 0.68.
- **Workers write in turns,** on half of the cores, and each shard is copied as soon as it is written. On the real machines the first copies then began within a second, where they had waited 1.5 s for the last write. What that gains was not timed by itself.

**Sending from the workers' memory was not built.** The disks read 4.7 GB/s and were busy for a tenth of a save. It would hold each snapshot for as long as the link needs, which is what makes steps wait.

## Links

`rpc/pacer.py` lets TCP run free until a queue stands, takes what was delivered as the path's rate, and has the kernel pace at 50% to 85% of that for 3 s.
It does so only while the sender's own steps run, so restores, stops and exports have the whole link.

| At 40 Mbit/s, behind a queue of 50 ms | The longest step, s |
|---|--:|
| Before | about 10 |
| Pacing alone: the steps are quick, and then wait for two open saves | 9.6 |
| And [a save that would hold them up is left out](commit-interval.md#saves-that-are-left-out) | 0.6 |

**The first rule took every delay for a queue.** On a machine whose cores are taken away, round trips are 10 to 20 ms whatever is sent, and it paced at 9 MB/s a stream. So pacing now begins only behind a queue of four times the usual round trip, and rests for 30 s if it has not emptied that.
Copies of slots are paced together with those of shards. Left free, they filled the same queue, and a save took 43 s in place of 17.
A limit on the bytes in flight alone cannot do this job. On such a link a single packet is more than the path holds.

## The tail

The last machines were those whose *partner* was slow. A machine with 13% to 20% of its time stolen sent at 160 MB/s, but received at 50.

| Option | |
|---|---|
| Spread every machine's shards over several partners | Not built. A slow machine would still receive as much in all, and more pairs of lost machines would lose a shard. |
| The leader names the late machines | Not built. It knows only once most have finished, and cannot tell which end is slow. |
| **The sender tries one shard on a stand-in, and compares the rates** | Chosen. If the stand-in is faster and adds to the total, all remaining shards go to three stand-ins. |

A repeated copy takes only the room that is left when the open saves have theirs. The slow partner still gets its copies, once it has sent its own, since a recovery would otherwise wait while it fetched those of every kept commit.

**The first trials failed on real machines.** They lasted 1.5 s, of which handshakes and the half-second reports hid over half, and they queued behind the stand-in's own four copies. The partner that most needed a stand-in got none in four runs.
A trial now lasts 2.5 s, has its own thread, and is judged between its first and last reports.

With that, commits came after 34 to 50 s in one run on quieter machines, where half of the machines needed 25 to 37 s. So the tail is gone there, but the runs did not alternate. A save still cost the steps 18 to 22 s, which is no gain on the first row's 13.
Trials then had a cost of their own. At 30 Mbit/s they came every few seconds, and doubled a save's time. Their pauses now double, and a link that is too slow to judge gets one in two minutes.

**A slow sender has no cure here.** Its 3.5 GB exist nowhere else, and only a move takes them off its cores.
