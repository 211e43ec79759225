# Streams, short queues, and the step on 64 machines

Decoder "deep" on 64 machines took 2.1 to 2.5 times the bound from link speeds. Nothing overlapped its two large
collectives, and we blamed a dozen small ones for the rest. **It is now 1.5 times as fast, and still misses the target of 1.5
times the bound.** The machines are those of [cluster.md](cluster.md), and every new set of them was different.

## Result

512 workers, alternating runs on the first 64 machines that we were given, median seconds of 9 steps. The new code also has
[lent cores](lending-cores.md). Both send 280 MB out of a machine, and their losses agree to seven digits.

| | runs | worst step | over the bound |
|---|---|--:|--:|
| Before (1a8c9de) | 2.45, 2.35, 2.49 | 3.48 | 2.7 |
| After (b8aa4ad) | **1.65, 1.81, 1.68** | 1.90 | **1.8** |

The bound is 0.92 s, from the slowest machine's 304 MB/s just before. Just after, it had 273, which would make the ratio 1.6.
Against the median machine's 386 it is 2.3. With a commit after every step, two longer runs had medians of 1.85 and 1.80 s, and
worst steps of 3.6 and 2.8 s.

Then we took one thing out at a time, in two turns on the same machines. In brackets are the cores that the host stole
from the worst machine, which decide a run as much as the code does (below).

| | seconds a step | it costs |
|---|---|---|
| Everything | 1.93 (0.6), 1.76 (0.5), 2.52 (1.5) | |
| No limit on bytes in flight | 2.03 (0.5), 2.50 (0.9) | 40 lines |
| No streams | 1.92 (0.4), 1.98 (0.7) | about 550 lines; the plan's memory rose by 2 MB |
| Streams, but one collective in flight | 2.26 (0.5), 3.35 (0.9) | about 150 lines |
| Equal buffers for all channels | 1.73 (0.8), 1.73 (0.5) | 30 lines |

So short queues gain most, streams gain a tenth at best, and streams alone would have been a loss. Unequal buffers
gained nothing that we can show in a step.

"Small" on four machines of 4 cores, alternating: 1.77, 1.50 and 1.49 s, against 1.71, 1.68 and 1.72 before, and 1.68, 1.75 and
1.76 with lent cores alone (21e8a54). These four had links of 298 MB/s or more and were short of CPU, so that is 2.1 times their
bound, where the earlier four, with slower links, had given 1.3.

## Could it send less?

By hand, for the 182 MB of layer weights, which the annotations spread over all machines:

| | MB out of a machine | |
|---|--:|---|
| Gather weights, scatter gradients | 360 | |
| The plan: pairs of machines repeat most arithmetic, and each makes half of the gradients | 270 | the planner had found this by itself |
| Split each layer over two machines | about 440 | |
| Give four groups of machines 12 layers each, in microbatches | about 95 | not built: it must cut up the batch, which no strategy does |

Planning for other links gave plans with fewer small rounds, or with less repeated arithmetic. In single runs none was
faster than the default one, so **we did not make a round's price grow with the machines**, or teach the search about overlap.

## Streams

[overlap.md](overlap.md) moved a stack's reshard into the scan, one layer a trip, and "deep"'s layers are too short for that.

| option | verdict |
|---|---|
| A pipeline over chunks of layers | not built: all machines would meet after each chunk, and the length must have a divisor |
| Let the loop read a stack that is still arriving | given up before, since XLA may copy what a loop holds |
| **The same, but the transport holds the stack** | built |

A call in the loop copies one row out, which XLA would have done anyway, or copies one in. The stack travels as up to 16
slabs, at the link's own pace. Starting it before the embedding or after made no difference that we could see, nor did 8 slabs
against 16. On "small" it beat the pipeline in three alternating runs (1.75, 1.72, 1.70 against 1.97, 1.86, 1.78), so a pipeline is now only
for loops with slow reshards of their own. It holds more, since the stack of unreduced gradients exists again.

**The first version gained nothing at 512 workers**: 2.52 and 2.06 s against 2.36. Its slabs went one after the other, and in the
trace about every second one had a few workers that were 200 ms late. The machines' tunnels are TCP themselves, with the usual
200 ms before a retransmission. Each slab was another chance, and the stalls added up. Now a lane has up to 16 collectives in
flight. Each channel keeps their order, but waits for no other channel. That first version was never committed; `kMostInFlight = 1` is the same.

## Short queues

With all slabs in flight, the tunnels lost ten times as many segments, and the embedding's small collectives took 450 ms behind the
weights. A machine had 56 connections, each allowed megabytes, on a path that holds about half a megabyte. With 64 KiB send buffers a
machine's tunnels retransmit about 70 segments in eight steps, not 400, and the gather ends after 0.69 s where the slowest link needs 0.63.

| tried, on 8 machines with the same work for each | seconds a step |
|---|---|
| Before | 1.43 |
| Streams, no limit | 1.27 |
| **Send buffers of 64 KiB** | 1.02, 1.04, 1.05 |
| 32 KiB; 128 KiB | 1.08, 1.07; 1.06, 1.13 |
| 64 KiB without `MSG_MORE`, which makes a fifth more packets | 1.08, 1.14 |
| 64 KiB and BBR | 1.06, 1.11 |
| 64 KiB, and never spinning; for 0.1 ms; the transfer thread at nice 19 | 1.14; 1.11; 1.02 |

Limiting every connection (946bac2) cost "small", with three peers 2 to 3 ms away, 6%: 1.75, 1.72, 1.70 against 1.57, 1.70, 1.62. So a
machine's connections now share 4 MiB, and a few are left alone (b8aa4ad). Pacing each connection at 12 MB/s did not reduce the losses.

## Buffers by need

"Deep" has 65 channels, most for one tiny all-to-all, and each had 44 KiB. The budget is now shared by the square root of a
channel's largest message, which gives the rings in a machine about 216 KiB. A worker's busy time fell from about 520 to 490 ms in two
pairs of runs, and the step did not show it.

## What is left, and the slow steps

In a step of 1.72 s the forward half takes 0.83 s and is bound by the link. The backward half takes 0.85 s with the link half idle.
There the slowest machines spend 0.33 s on arithmetic and 0.5 s in collectives among their own 8 workers, seven to a layer. Sending
costs these machines 4.5 ms of CPU a megabyte, on the workers' cores, and whenever one worker is interrupted the other seven wait.
We guessed that spinning hid idle cores from the scheduler, but not spinning was slower. **The small collectives that we had blamed take
5 to 10 ms each**; their 50 to 250 ms were waits for these machines, and for lost segments.

Slow runs follow the time that the host steals from the worst machine (`steal` in `/proc/stat`). Eight runs of nearly the same code on one
set of machines, in which the median machine lost 0.04 of a core:

| cores stolen from the worst machine | 0.9 | 1.0 | 1.0 | 1.0 | 1.3 | 1.8 | 2.0 | 2.6 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| median step, seconds | 1.96 | 2.10 | 2.16 | 2.09 | 2.57 | 2.99 | 3.24 | 3.78 |

Two machines accounted for most of it. That probably explains the earlier steps of 4 to 10 s, for which we have no such record. A
coordinator could swap such a machine for a spare, and does not.

## The final code on four machines, against JAX

Another four machines of 4 cores, "small" on 4x4, alternating (f7c4210; JAX in the one-line style, 5 steps; Meshcut, 9):
1.52, 1.44 and 1.71 s against 7.78, 7.10 and 8.90, which is **5.1 times as fast, and 4.9 at worst**. The losses agree to six
digits. JAX was not run again at 512 workers.

## Where a pass ends

A reader that skips bad files ends early after a passing error, and the lane took that for the end of a pass. Comparing the lengths of passes finds it only an epoch later, and never in a run of under two.
So the lane goes to the same place again, from a bookmark if the stream has a state, and reads on. A stream without one pays a second reading of its first pass, as a resume there would. A pass as long as the last needs none.

A stream with a state is copied for each pass, and `deepcopy` read its `np.memmap` into memory. Sharing every large array would break a permutation that is shuffled in place, and a list of classes would miss views and tensors.
So an array is shared if its address lies in a mapping of a file (`data/mapped.py`).
