# 4,096 workers

**The problem.** The leader missed its target of 0.3 cores, and nothing but the control plane had run at this size. Up to
the last section, all figures are from single runs on three cores of a busy host.

## The leader

| `benchmarks/leader_load.py` | before, two runs | after, one run |
|---|--:|--:|
| cores | 0.356, 0.351 | 0.302 |
| memory | 810 MB | 270 MB |
| longest wait of a status while training | 0.13, 0.12 s | 0.17 s |
| the same in any row | 0.84, 0.28 s | 0.39 s |
| all agents start, to the first step | 14.7, 13.4 s | 8.9 s |
| abort to the next step after a kill | 1.75, 1.46 s | 2.84 s |
| the same after a pause; after a lone leader's restart | 1.32 s; 13.3 s | 0.79 s; 3.7 s |

The kill's row is worse. Answers were made within 0.19 s and took up to 2.4 s to be read, which points at the two cores that
play all the agents. That was not confirmed. The changes were not timed one by one, so what follows is attributed by reasoning.

- **Fewer messages.** From eight machines up, a step's status stands in for the next heartbeat, and statuses are answered only at
  ticks, so the next grant answers most. At first the former applied to all sizes. That moved a hand-over in a scripted
  fault test by part of a heartbeat, so small meshes keep their timing. It also showed that a run which waited for a hand-over
  after its last commit did not say so, which is mended.
- **Handshakes** were 64% of the start, inside OpenSSL. Backup connections and the request for the kept commits now wait a
  random time that grows with the machines. Resuming TLS sessions would weaken the proof of the secret, and was not tried. A
  kept connection for downloads was not built: one that died in a partition would delay healing by 5 s.
- **Memory** was asyncio's buffer of 256 kB for each connection, which is now 16 kB in the coordinator.
- **A start** is compressed with the last one as its dictionary. Replacing a machine sends under 2 kB of addresses.
- Made after that measurement: the recount's question has no checksums, since machines show theirs, and a machine gets only its
  own ranks' checksums of the kept commits. Each still gets the latest commit's 32 kB in a start, and the kept commits' placements.
- **A wrong guess:** the first `choose_partners` takes 6 to 45 ms for 512 machines, once. It was left alone.

The two state machines were split by job. The histories of 332 schedules were the same before and after, once that comparison
had found a call that the split had dropped.

## The workers

In the tiny decoder's plan on 512x8, five sampled workers have 28 to 35 channels, to 22 or 23 machines. Each works out its message
plans in 0.1 s. The program is 1.1 MB, and 229 kB compressed. A worker's bound is 238 MB, so eight and a standby fit 4 GiB.

A worker sends or receives 190 to 270 messages between machines in the step's distinct collectives. Eight workers on one core
thus handle about 2,000, while the prediction of 25 ms gives each a core. That, and the saturated leader, are the likely reasons
why 240 machines took 0.2 to 0.8 s a step. Neither has been measured.

**Every worker restores the replicated leaves from rank 0's shard.** At 3 ms a handshake, 4,096 would keep that machine busy for
12 s, and they give up after 5. This was found by reading. From 32 machines up, each group of eight now reads other ranks' shards
through a relay. Restoring by a collective would be better for large replicated states, but needs another compiled function.

**The jax engine's rendezvous** (`benchmarks/rendezvous.py`) took 35 s for 4,096 clients. Rank 0 grew by 1,564 MB, which breaks its
bound, held 12,333 files, and then spent 0.75 cores on watching them. Above 64 workers the service now has a process of its own.
That is tested with 65 clients, and has not been timed. On that engine each machine still probes every other.

## The question that only 512 machines can answer

Do 4,096 real workers start within 30 s, all abort within 10 s of each fault, step again within 3 s, and end with the undisturbed
digest, when about 11,000 pairs of machines first meet at the same moment, and heartbeats share one core with eight workers and
the network? Light agents have no workers, and real ones would need about a terabyte on one host.

`benchmarks/large_run` asks it. It was rehearsed with 14 workers on 16 network namespaces, through all five faults: the last abort
came within 5.2 s, and the next step ended within 1.1 s of that.

A smaller question comes first, so that 512 machines are not spent on a broken script: do 40 machines of one core, with eight workers each,
train and recover through the relays? Those 320 workers would need 77 GB on one host, and would not share a core with their network there.

## The answer

**On 40 machines** the run survived all five faults, and the report called the kill broken: 36.8 s to the last abort. The report was wrong. By their own clocks,
32 workers had aborted up to 0.1 s *before* the victim noted its strike, so their next abort was counted in its place. It now looks back half a second.

**512 machines could not be had; the limit was 500.** So 448 machines of one core ran eight workers each, and 32 of two cores ran sixteen, which keeps the mesh at 512x8.
The other 20 were two coordinators, three members of etcd and 15 spares. The code was 0e0392fe, with one added event for each worker and generation, which gave the times below.
[The report](large-run-first.txt) has every row. With the trial, this took 232 core-hours.

| | Target | Measured |
|---|--:|--:|
| every worker aborts, after each of five faults | 10 s | 0.6 to 5.3 s |
| digests of 23 commits, and the export, against the undisturbed run | equal | equal |
| last agent's start to the first step | 30 s | 51 and 43 s: missed |
| abort to the next step's start | 3 s | 12.0, 7.3, 5.5, 7.3 and 6.2 s: missed |
| a worker's memory, against its bound of 241 MB | | 182 MB |

**Where a start goes,** in the undisturbed run:

| | Seconds |
|---|--:|
| etcd is founded, and the command imports and traces | 10 |
| agents connect and fetch the program, and workers load it; the leader uses its whole core | 29 |
| workers work out their message plans, at 0.25 s of processor time each and eight to a core, and connect | 9.5 |
| the first step | 2 |

In a profile of a third start, TLS handshakes were 47% of the leader's busy time, giving out ranks 15%, and sending the start and the program 16%. Each agent makes four
connections. Two of them are backups, which are put off by 9 to 27 s. That was tuned on a processor twice as fast, where the start was over by then, and here they fall
into its middle. Putting them off until the first step would save about a quarter of those 29 s, and planning the messages while the mesh gathers another 2 s. Neither is built,
and together they would not reach 30 s on these machines.

**Where a recovery goes.** The leader resumes 0.4 to 1.3 s after the last abort, and restoring takes the median worker 2 ms and the worst 1.2 s. The rest is connecting:
the median worker needs 1.3 s, of which 0.04 s is its own processor time, and the slowest of 4,096 needs 3.5 to 8.4 s for the same work. Eight workers, their agent and the
network's tunnel share one core, some machines lose half of it to their host, and a first packet to a new peer waits up to 0.4 s. Keeping the survivors' connections across
an abort would remove most of that. It was not built: an abort cuts a message anywhere, and a fresh connection is what now guarantees that no stale byte is read.

**Wrong guesses.** The restore from rank 0's shard was expected to dominate, and with the relays it does not show. False aborts were expected from machines this crowded, and there were none
in 14 minutes. What was not foreseen is that the leader replaced 13 and 17 slow machines by spares, at about 7 s a move, and the step stayed at 1.6 s. With dozens of machines slow
by turns, the next slowest takes over. The rule compared machines within one period, and [now asks for a gain that lasts](bugs/machines_that_are_slow_by_turns_are_replaced.md).

**The leader, once agents also report their usage** (52a2119f, one run of `leader_load.py`, with other work on the host): 0.32 cores, and a longest wait of 0.57 s for a status.
Both are just over their targets of 0.3 and 0.5. From a kill's abort to the next step took 0.8 s with eight cores for the agents, so the 2.8 s above were probably the harness's.
That run then stopped at its first repeated step, for which the played workers sent no checks. They do now, which was tried on 32 agents.

## With slots, kept connections and the tree

**The question.** Do 4,096 workers now start within 20 s, and step again within 3 s of a fault, with the undisturbed digest? Light agents have no workers, so they show
neither the connecting nor the slots. A trial on 40 machines of one core comes first. It asks which phases are slow when eight workers and their network share a core, even before the leader matters.

**The two trials** missed both targets with only 320 workers, while the leader used 0.12 to 0.16 cores. So at this size the time is the workers' own.

| Seconds, to the last machine | First trial | Second, with a warm cache and spares that prepare |
|---|--:|--:|
| A coordinator leads | 17.6 | 9.2 |
| From there to the end of the first step | 11.2 | 12.1, of which loading the program takes 6.7 |
| From an abort to the end of the next step: a kill; a pause; a cut; a rack; the leader | 3.7; 2.3; 3.7; 6.3; 3.1 | 3.4; 2.2; 3.3; 4.7; 3.4 |
| The median step | 0.35 | 0.48 |

The first trial had its libraries on `PYTHONPATH`, so the project's copy took 23 MB of them along. That was the set-up's fault.

**The answer: the digests are equal, and both times are narrowly missed.** The machines were arranged as before, except that each coordinator had two cores. The code had the partner's copy.
There was one run of each kind, and they took 183 core-hours. [The report](../benchmarks/results/large_run.txt) has every row. The earlier column is from other machines on another day, and its starts did not have a common moment of launch.

| | Target | Before | Now |
|---|--:|--:|--:|
| From the launch to the end of the first step, with a plan in the cache | 20 s | 51 and 43 | 23.7 and 20.6 |
| From the last abort until the last worker begins a step: a worker; a machine; a pause; a cut; a rack; the leader | 3 s | none; 12.0; 7.3; 5.5; 7.3; 6.2 | 3.0; 3.3; 3.4; 3.9; 5.0; 2.6 |
| The same for 90% of the machines | | | 1.4 to 2.0 |
| Steps that were repeated | | up to 10 | 1; 2; 3; 3; 3; 1 |
| Every worker aborts | 10 s | 0.6 to 5.3 | 0.25 to 5.3 |
| The digests of 20 commits, and the export | equal | equal | equal |

| The slower start, s | Median machine | Last | What holds it up |
|---|--:|--:|---|
| A coordinator leads | | 10.2 | founding etcd, importing and tracing |
| Has the program | 10.9 | 11.6 | |
| Has loaded it | 14.3 | 17.4 | eight workers load it in turn, on one core |
| Is told to join | 17.9 | 21.2 | the last machine's loading, and then the last one's message plans |
| Begins its first step | 19.4 | 21.9 | connecting |

**The size of the run no longer matters much:** 320 workers had needed 21.3 s. What is left is the leader's own start, and the work that each worker does for itself, which a core for each would cut to an eighth (an estimate).
In a recovery the last machine is nearly always the spare, or one that waits for it. A lost machine went back to the latest commit each time, so the partner's copy saved nothing here. We did not find out why.
The faults strike 2 s after a commit, which flatters the repeated steps.
