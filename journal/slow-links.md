# A slow link must only delay steps

**The problem.** With one machine capped at 50 Mbit/s, all workers aborted because "the agent has been silent". The guess was that
heartbeats queue behind data. On the real machines that guess was wrong.

## What was measured

Four machines of 2 cores, packets of 60 kB, decoder "small" on 16 workers, a commit each step, and one machine at 50 Mbit/s. The run
failed four times in 150 s and never committed. But round trips were only 50 to 200 ms. The kernel's counters showed the cause:

- The data connections sat at TCP's least window, two segments, and still resent 20 to 25% of their bytes. Dozens of connections
  with two 60 kB segments each are more than the link's queue holds, and TCP cannot slow down any further.
- The control connection lost packets as often, and doubled its timeout each time, from as much as 0.9 s. Three losses in a row are 5 s.
- Idle data connections lost their keepalive probes in the same way, and were reported as cut.

A deep queue is a second, separate cause. In the checker's namespaces, with a queue that never overflows, commit 3c9765a aborts too.
The campaign has both, as `overflowing-link` and `bloated-link`. With blocks of 256 kB the old code passed both, so they are 1 MB.

## What was tried

| Change | 50 Mbit/s on one real machine | 360 Mbit/s on all four, s a step | The checker's two faults |
|---|---|---|---|
| None | 4 failures in 150 s, no commit | | both abort |
| No backoff on control connections | 1 failure in 160 s | 5.49, 5.45, 5.58 | |
| And pacing whenever loss passes 8% (cbdae26) | none in 240 s | **11.95, 10.78, 13.82** | clean in 1 run |
| Pacing only after a near timeout (69f5b7d) | none in 420 s | 5.28, 5.33, 5.24, against 5.40, 5.34, 5.34 without | 3 false aborts in 2 runs |
| And send buffers of 256 kB, and a longer alert (726404c) | | | 1 in 4 runs |
| And buffers of 128 kB, and a harder cut on a long queue (dd0b87d) | | | none in 4 runs, one of them on the jax engine |

The timed runs alternated. Pacing on loss alone was the mistake: at 360 Mbit/s TCP also loses packets all the time, and that harms
nobody. Pacing has a price at 50 Mbit/s too, about 72 s a step against 59 s in one run without it.

Pacing cannot recall what is already in flight. With 8 MB each way, the round trip jumps to 2.6 s the moment that the link slows down.
A lease tolerates only about 2.3 s, because the age of a link's last sign of life, the status and the answer each cost a round trip out
of its 9 s. So the buffers must be small beforehand.

Two options were not built. Priority marks need the switches' cooperation. Heartbeats over UDP would survive the loss, but need their own
encryption and ports, and would do nothing for the data links' false alarms.

## What is not known

- The last two rows were not run on real machines. Send buffers are limited only where the shortest round trip is under 0.33 ms, and
  what that costs on such a network has not been measured. On longer links, a queue of many seconds can still abort a step.
- The cap never goes below 64 kB/s a connection, so a machine with a hundred busy connections can still overload 50 Mbit/s.
- Nothing was measured at 64 machines. Reading the counters of 60 connections takes 0.5 ms, twice a second.
- The limit on backoff needs Linux 6.15. Older kernels get only the linear timeouts of thin streams.
