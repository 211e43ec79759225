# One leader for 512 machines

**The problem.** An independent review found that 128 machines did not start, and 240 real ones kept the leader's core busy
for 136 s with no worker started. The simulation of 4,096 workers had passed, because it gave the leader free time. Each status
gave out ranks twice, and that built two sets of all machines for each machine that waited, so waiting cost their cube.

## When to look at all machines

| option | |
|---|---|
| only on ticks | Tried first, for gathering. It delays a small run's recovery by ticks, and changed which spare a scripted fault test got. |
| cache the oldest sign of life and the stall for a tick | Not built. Every cached value would need its own proof that it only shortens a lease. |
| a review at each tick, and after each quarter of a round of statuses | Chosen (42a4d21a). Under eight machines that is still after each status. |
| a second level of agents | Not needed at this size. |

Statuses are answered in the review, from fresh values, so nothing is cached. A lease counts from when its status was sent,
so a later answer can only shorten it. A wrong first version answered at once and gave out ranks later. An agent that
returned to a restarted leader then heard that it had no ranks, and ended its workers. A test caught that.

The last machine's report on a step, a batch or a save causes a review at once (32c81a64), so none waits for a tick.
The usual schedules have at most seven machines, too few to share a review, so `--crowded` draws up to 32.

With this alone, 144 real agents of one worker on one host took their first step 3 s after the last had started. Two later
runs took 28 and 11 s, while the host had five times more runnable threads than cores.

## What real connections showed

`benchmarks/leader_load.py` (025b0b55) has 512 agents of 8 ranks and a spare, with a step a second and a commit every ten.
The leader shares one core with its command and etcd. **The host was overloaded throughout**, with a load of 30 to 200 on 32
virtual cores, and each row is one run. One version gave 0.41, 0.45 and 0.61 cores, so only the large differences mean anything.

| change | cores | longest wait of a status | abort to the next step, after a kill |
|---|--:|--:|--:|
| shared reviews alone | 0.80 | 2.05 s | never: leases ran out in each recovery |
| the start is encoded and sent once (43d1988d), with the new placement by failure domains | 0.79 | 2.20 s | 2.07 s |
| the recount keeps its connections (ed0b22fc) | 0.76 | 0.37 s | 1.37 s |
| hashes of batches are acknowledged (fe510674), send windows get 2% of a core (59053b01), and 32c81a64 | 0.41 | 0.25 s | |
| the audit's changes, and no count of domains in a running mesh's tick | 0.45, 0.61, 0.52 | 0.25 to 0.30 s | 1.40, 1.42 s |
| fewer garbage collections (535dab1a) | 0.47, 0.46 | 0.57, 0.16 s | 1.16 s |
| kept commits are encoded once (ae59720e), and cheaper statuses (58b401b5) | 0.43, 0.41 | 0.15, 0.16 s | 1.33, 1.78 s |

- **The start** names every worker, and was repeated in each assignment until the machine had joined. The state machines still
  do that, since their messages may be lost. The services take it out and put it back, once for each connection. Sending only
  what differs from the last generation was not built: the commit's checksums differ anyway, and the jax engine's addresses too.
- **The recount** took a thread and a handshake for each machine at each commit. Its connections now cost the leader 130 MB.
- **Hashes** of eight steps were in every status, and each new batch or grant caused a status of its own. This was the largest
  gain, and it was not on the list that reading the code had given.
- **Send windows** took 13% of a profile. With 1,500 connections they are now adjusted every few seconds and not twice a second,
  so such a leader is slower to notice a slow link. That has not been tried on one.
- The gains of the last three rows are within the noise. They were kept on the evidence of profiles.
- **uvloop** is no drop-in: with it the server's handshake yields another protocol object. It was not measured.

Two changes were also taken out of the final code, one at a time. With 0.38 cores beside them, it took 0.53 without the
acknowledged hashes, and 0.46 with send windows adjusted twice a second.

## Where it stands

Three runs of the final code. The first one's steady row includes the first commit, which dials every machine.

| | target | measured | |
|---|--:|--:|---|
| the leader's cores | 0.3 | 0.41, 0.36, 0.36 | missed |
| longest wait of a status while training | 0.5 s | 0.16, 0.14, 0.55 s | missed in one run |
| the same in any recovery | | 0.66, 0.33, 0.61 s | |
| all agents start at once, to the first step's start | | 15.4, 11.4, 16.7 s | |
| last abort after a kill; a pause; the leader's loss | 10 s | at most 0.24; 5.2; 0.76 s | met |
| from there to the next step's start, with a spare | 3 s | 1.1 to 1.8 s | the control plane's share only |
| the same when a lone leader restarts | | 14.4, 13.3, 11.8 s | |

A wait ends when the leader makes its answer. Until the answer arrived it was up to 1.3 s, since the agents share two cores.

## Counting the work

The simulator counts the lines of Python that the leader's state machine runs, adds a price for each message and its length,
and makes later events wait for that (67885986). A clock would make CI depend on its neighbours. The count misses loops inside
built-in functions, and the work of the log's thread.

The test compares 32 machines with 128, while they wait, start, train, lose a quarter, change their leader and drain. A machine
cost 0.96 to 1.02 times as much among many, and the limit is 1.1. Its first run found that a drain cost 1.93 times as much,
since each leaving machine caused a broadcast. A limit of 1.2 on the total let a planted scan in each status pass, at 1.08, so
the median status is compared too, without the price of its message.

## What is left

The steady profile is flat:

| share | |
|--:|---|
| 18% | sending assignments, through asyncio's TLS; 3% is asking the kernel about retransmissions |
| 15% | reading, through the same |
| 11% | taking frames from the stream, and decoding them |
| 11% | applying statuses |
| 8% | working out leases |
| 8% | the event loop and its polling |
| 6% | send windows |
| 5% | comparing batches |
| 4% | comparing machines' costs |

- An agent sends three or four statuses a second, and most are answered. A step's status could stand in for the next heartbeat,
  but that changes the timing of leases, so it needs real slow links.
- Handshakes were 57% of a start, at 2.6 to 3.2 ms each. An agent opens three connections, one for the program, and in each
  resumed generation one for the kept commits. They are also why a lone leader's restart is slow. A standby has its connections already.
- The leader holds 800 MB. Over 500 MB of that is asyncio's buffer of 256 kB for each connection.
- Three things still grow with the square of the machines, in bytes: the start, the kept commits' checksums, and the recount's
  question, which has every rank's checksum. The first choice of partners does so in time.
- On a shared file system the leader reads every shard's header in turn before a commit.
- No real worker, restore or copy has run at this size.

[The next round](large-run.md) took up most of this list.
