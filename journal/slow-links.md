# A slow link must only delay steps

**The problem.** With one machine capped at 50 Mbit/s, all workers aborted because "the agent has been silent". The guess was that
heartbeats queue behind data. On the real machines that guess was wrong.

The first answer was to pace the senders. It has been removed: [Windows instead of pacing](#windows-instead-of-pacing) describes the present design.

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

## Windows instead of pacing

**Two things were wrong.** Pacing had never been timed on the main job, where it made steps two to six times slower on links of 45 and
100 MB/s. It capped each connection at less than it got while competing, and the mesh waits for its slowest connection. And silence
was counted in the watcher's ticks, so that a pause would be blamed on nobody. Leases rested on the same count, so a cut plus two brief
pauses took 12 s to report.

**Time.** The kernel dates each connection's last packet, and goes on doing so while the process is paused. One monitor for both engines
(`rpc/links.py`) now reads that, and leases rest on it. The 10 s then no longer depend on the link's own limit, which rose from 5 s to 7.5 s, about as
long as leases allow. A deadlock is now found first, at 6.5 s, so it names a link that is silent. The checker's new `cut-with-brief-pauses` took 11.1 s before,
and takes 8.7 s. The price is that a cut of only the data links takes 7.3 s, not 5.2. The monitor also sees three cuts that were found late or never:
one while both ends have unread data, one by a reset, and one of a single connection of Gloo's.

**Load.** A limit on the bytes in flight keeps queues short and, unlike a rate, never leaves a link idle. A connection may have in flight what it
delivers in a quarter of a second. Only an overload lowers that, and it is lifted in the next period. Linux fills a whole segment however
small the send buffer is, so the native transport ends its packets early. That alone (3b9f74c) passed a link of 10 Mbit/s with a queue of 100 ms.
We expected it to pass `overflowing-link` too, and it did far worse than pacing. Each row below ran that fault three at a time on machines of 8 cores,
beside 24 busy loops. A link aborts at about 7.5 s, and a lease at 5.

| Change | Runs | Longest silence of a link, s | Most of a lease used, s | Runs that aborted |
|---|---|---|---|---|
| Windows only | 36 | 7.4 | 5 | 17 |
| And retransmission after 50 or 200 ms, or smaller windows, or pacing a silent link's neighbours: 11 variants | 33 | 3.4 to 6.8 | 2.7 to 5 | 2 in the first 40 s |
| CUBIC for the services' connections, and windows of at least 32 kB | 6 | 6.3 | 3.9 | 0 |
| The same with windows of 64 kB, and of 128 kB | 6, 6 | 5.4, 5.6 | 5, 4.1 | 1, 0 |
| Windows of 32 kB, and no backoff on a link that is silent | 6 | 4.3 | 3.1 | 0 |
| And three control connections (8029275) | 27 | 6.6 | 4.0 | 0 |
| And copies of shards give way to a queue of 30 ms (66b10ce) | 36 | 3.6 | 2.8 | 0 |
| **And two mendings for 10 Mbit/s (204d4a6)** | **105** | **4.6** | **2.6** | **0** |

The last row is the whole scenario of bug 16, with its seed, and with a line of logging for the two middle columns. All 105 runs were judged, and none broke a promise.
Three more were stopped unfinished, when the machines were given up.

- Our first theory was that the short retransmission timeout drove the loss up. The second row refuted it. Looking at the live connections
  showed the agents' copies of shards, which still used BBR and so ignored the loss. Pacing had hidden that.
- Smaller packets help in a queue that counts bytes, and harm in one that counts packets: with windows of 4.5 kB, 3 of 12 runs aborted.
- Nearly every abort was an expired lease. A lost acknowledgement inflates TCP's estimate of the round trip, and one connection then tries only once a second.
  The protocol tolerates duplicates, so an agent now has three connections and uses all while one is retransmitting (`rpc/redundant.py`).
- The last long silences were of *idle* links, with 20 probes lost in a row. Four copies with fixed windows of three segments kept the queue of twelve exactly full. They
  never lost a packet themselves, and refilled each free place at once. This is drop-tail's lock-out, and fixed windows invite it.
- At 10 Mbit/s the kernel closed a connection that had resent one segment for 14 s while the other direction was alive. And resending without backoff
  flooded a queue that had only just formed. Those are the two mendings.

Two designs were not built. A second, idle connection could vouch for a congested one, which would end false alarms from data links. But a cut of one connection on
a lossy path would then be reported late, and the 10 s matter more. Connections that carry data in only one direction would let the receiver always probe.
They double the handshakes, and a sender whose acknowledgements are lost gains nothing.

### What it costs

`benchmarks/machines.py` times decoder "deep" on 8 virtual machines of 8 cores, with a batch of 64, in alternating runs. Their traffic goes through tunnels that use
their own cores. "Unpaced" is 4bf405f with its caps never applied. Each figure is the median of the runs' median steps in seconds, with the worst run in brackets.

| Links | Runs | Unpaced | Now | Ratio | 4bf405f as it was |
|---|---|---|---|---|---|
| 45 MB/s | 5 | 5.94 (6.14) | 5.83 (5.91) | 0.98 | 14.3 (14.3), in two runs |
| 45 MB/s, after a machine was lost | 5 | 5.88 (5.96) | 5.73 (5.87) | 0.97 | 13.0, in one run |
| 100 MB/s | 5 | 2.66 (2.69) | 2.66 (2.75) | 1.00 | 9.5, in one run |
| 100 MB/s, after a machine was lost | 5 | 2.68 (2.75) | 2.70 (2.75) | 1.01 | 7.7, in one run |
| The machines' own | 3 | 1.46 (1.47) | 1.45 (1.46) | 1.00 | |

The first four rows were measured at 8029275, and the last at 204d4a6. At 204d4a6, two more runs at 45 MB/s gave 0.98 again. [The results](../benchmarks/results/machines.json) have every step.

At 3045f7e the planner takes [stages](stages.md) unasked for this job. Five more alternating runs on each link gave:

| Links | Unpaced | Now | Ratio |
|---|---|---|---|
| 45 MB/s | 5.74 (5.86) | 2.10 (2.16) | 0.37 |
| 45 MB/s, after a machine was lost | 5.80 (5.92) | 2.00 (2.06) | 0.34 |
| 100 MB/s | 2.54 (2.60) | 1.40 (1.46) | 0.55 |
| 100 MB/s, after a machine was lost | 2.55 (2.58) | 1.42 (1.46) | 0.56 |

**The smallest windows do cost something.** Where the round trip is under 0.1 ms, a machine's connections share 1 MB from the start, because nothing can
recall what is in flight when a link turns slow. Twelve workers on 8 cores, in namespaces with links of 100 MB/s, took 1.10 times as long as unpaced in three
alternating runs. In one run with the usual 128 kB that loss was gone. We kept the small windows for the margin that the table above shows. A real
network with such short round trips has not been measured.

## Links while workers connect

The native engine watched a link only once all of a worker's connections were made. Until then one timeout served both for a peer that is slow and for one
that is cut off, and it doubles after each failure. So a cut was reported after 16 to 64 s.

| Cure | |
|---|---|
| Never double the timeout | Not built. A mesh that needs 9 s to connect would never start. |
| Give up a dial that gets no answer for 8 s (3ecb474) | It missed a cut after the dial, one of a finished connection, and one that only the waiting end could see. The dialer alone named a suspect, so it had to name itself in every other pair of generations. |
| **Treat every socket as a `Link` from its dial, and probe a peer that has not called** | Chosen. The same ages feed the same leases as in a step, and the monitor inherits them. The timeout is only for slow peers. |

With one link cut during a first recovery and another during the next, the last abort now comes after 7.6 s. A connect that takes under 0.2 s takes no sample, and one
under a second opens no probe. A thread that blocked while connecting was also found only by its peers' timeout, because connecting was excused as a whole. The dialer's
loop now advances the progress counter, so the agent finds that after 5 s.

Both ends now find the cut, so which is heard first is a race, and it may always go the same way. That is the coordinator's problem, and not the dialer's. A fault says
which worker found it, and of a link's two ends the coordinator blames the one that has had more failed links since the run last got further. A machine that is cut off
can thus push one healthy peer out for a spare, but then has two failed links to the spare's one.

## What is not known

- **At 10 Mbit/s, only a queue of 100 ms was safe** until [leases and retransmissions were changed](bugs/slow_link_deep_queue_false_abort.md). With it, all 5 runs passed, 2 of them on the jax engine. The native engine passed 3 of 5 runs behind an endless queue, and 1 of 2 behind one of
  twelve packets. The jax engine passed neither, since Gloo's packets of 60 kB cannot be made smaller. In the endless queue the abort comes in the first seconds.
  Every connection then resends its first packet about eight times before any answer comes, and leases tolerate a round trip of only 3 s. A least timeout of
  200 ms would halve that, but 10 ms made steps on 64 machines a quarter faster ([cluster.md](cluster.md)).
- **That cannot be cured for every queue.** A link on which nothing has arrived for 9 s must abort, since it may be cut, and a queue can always be made deep or lossy enough
  to look so. Windows shrink only after a round trip, which is too late for what was in flight. The only cure is to keep less in flight on every fast link, in case it turns slow.
- A false abort on an overflowing link is improbable, not impossible. Each further second of silence was about five times rarer.
- Nothing was measured at 64 machines, where a capped link would shrink the windows further.
- Before Linux 6.15 the backoff cannot be limited, so [a full window needs other signs of life](bugs/k35_full_window_hides_a_cut.md). No such kernel was tried.
