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

## The false aborts that remained

`overflowing-link` still aborted a step in about one try of six ([bug 16](promise-checks.md#the-third-round)). Aborts are too rare to
count, so we logged two things during the minute of the fault: the age of the oldest sign of life among a machine's workers and data
links, and how much of its lease an agent had used. Without any fault the first reaches 1.5 s. Either aborts the step at about 5 s.

**The first guess was wrong.** An agent vouches for no time after its last assignment, so a hiccup from the leader and then one
towards it add up. In the simulator two of 4.5 s each abort the step, and extrapolating the leader's clock avoids most of those aborts.
But the leader cannot tell them from a machine that stops hearing it for good and dies 4.5 s later. With extrapolation, and the leader cut off too, that abort took
up to 12.3 s, against 8.8 s without. 600 random schedules did not notice, so it is now a scripted test. The limit has to stay.

**The data links were the larger term.** They came close to 5 s in most runs, while the control connection seldom did. There were three causes:

- An idle connection has only its keepalive probes, one a second, and a full queue drops them as readily as data. The native engine now
  repeats an unanswered probe every 200 ms. Linux has no option for that, but setting `TCP_KEEPIDLE` again restarts its timer.
- Most connections that were still quiet after that were paced at the least cap, 64 kB/s. That is one segment a second, retransmissions
  included, and a connection with unacknowledged data sends no probes.
- The alert lapsed 10 s after a near timeout, and the link then overflowed until the next one.

| Change | Runs | Oldest sign of life in a run, s: median, worst | Most of a lease used, s: median, worst | False aborts |
|---|---|---|---|---|
| None | 7 | 4.2, 5.3 | 2.3, 3.3 | 2 |
| Only an alert of two minutes | 2 | 3.2 and 4.4 | 2.3 and 3.5 | 0 |
| That, and pacing on any overload of slow connections | 2 | 4.1 and 5.2 | 1.2 and 2.3 | 1 |
| Repeated probes | 7 | 3.1, 4.5 | 2.3, 3.6 | 0 |
| Repeated probes, and linear timeouts on data connections | 3 | 3.4, 4.6 | 4.0, 4.8 | 1 |
| Repeated probes, and a least cap of 256 kB/s | 3 | 2.9, 4.2 | 3.1, 3.6 | 0 |
| Repeated probes, and a least cap of 128 kB/s | 8 | 3.0, 3.5 | 2.5, 4.3 | 0 |
| **That, and an alert of two minutes** | 12 | **2.6, 3.7** | 2.1, 4.2 | 0 |

The runs were side by side in batches on one host, at a load of 100 to 370. We kept the last row, except that the long alert begins only
with a link's second near timeout, so that a single one does not slow a fast link for two minutes. At 360 Mbit/s in the same
namespaces, three runs of the last row moved 4.9 to 5.0 GB in the minute, against 4.9 to 5.2 GB without any change.

An independent check then ran 33 copies of the scenario on loaded 8-core machines. Before these changes 15 aborted under
`overflowing-link`, each for a data link's silence. With them none did, but
[2 of the next 33](promise-checks.md#the-repeat-after-the-third-rounds-last-fixes) did.

## What is not known

- Bug 16's own abort, in which all leases ended together, was not reproduced. The three aborts above without repeated probes were a data
  link's silence of 5 s. That it was a silent data link followed by a late status is inferred.
- The control connection gained little, and one run of twelve still used 4.2 s of a lease. So false aborts should be rarer, but are not ruled out.
- The long alert was not run on real machines. If near timeouts recur there at 360 Mbit/s, it may slow steps as pacing on loss did.
- The jax engine does not repeat its probes. It watches far fewer connections, and was not measured.
- The first table's last two rows were not run on real machines. Send buffers are limited only where the shortest round trip is under 0.33 ms, and
  what that costs on such a network has not been measured. On longer links, a queue of many seconds can still abort a step.
- The cap never goes below 128 kB/s a connection, so a machine with fifty busy connections can still overload 50 Mbit/s.
- Nothing was measured at 64 machines. Reading the counters of 60 connections takes 0.5 ms, twice a second.
- The limit on backoff needs Linux 6.15. Older kernels get only the linear timeouts of thin streams.
