# The simulator, the parsers, and what they found

The simulator was written apart from the protocol and the store, to break them. All figures are from one machine of 32
cores at a load of 40 to 160.

    python -m tests.simulation                  # 100,000 schedules
    python -m tests.simulation --replay 1234    # one of them, event by event

## The design

Real faults come at about one in ten seconds, and seldom land between two particular system calls. The bugs below needed
two or three faults in the right order, and the rarest showed in 3 schedules of 95,000.

**What is real:** the coordinator, the agent and the worker's lease; the commit log with its file backend; writing,
verifying, restoring and collecting shards; choosing a source for a copy. **What is a model:** the shells around the state
machines, the worker's loop, the transport, etcd (one linearizable table, whose writes may land after their client has
died) and the order in which copies are placed. So it cannot find a bug in a shell. The black-box checker found one, a
stale connection that displaced its successor, which is why there are both. The modelled transport never notices a dead
peer, so that every abort has to come from the protocol.

The store blocks, and a simulator needs to stop it anywhere. Running each call to its end, or raising an exception at the
Nth write, would have been simpler. But neither can pause a leader between linking an entry and syncing its directory
while another reads it, and an exception runs `finally` blocks that SIGKILL does not. So each thread is a greenlet, and
the disk may switch away before any change. Bug 4 needs exactly that.

A seed draws a cluster (2 to 4 ranks, up to 2 spares, 1 to 3 coordinators, shared or local disks, clocks up to 2% off)
and 1 to 8 faults of 23 kinds. A fault strikes at a time, at the Nth write, or just after an event of the recovery. Two
schedules in three draw from only 2 or 4 kinds, so that those meet each other often. Small clusters keep a schedule to
about 30 ms of processor time.

The job is one number for each rank, mixed with all the others at every step, so any wrong shard shows. The oracle checks
every step's state; that a commit and its shards are *synced* at the moment it is reported, without waiting for a power
cut to show it; that each log entry is from its epoch's leader; the 10 s; that a pause under 4 s aborts nothing; and that
the run ends within 30 s, plus twice its steps, of the last fault being undone.

At 4,096 workers on 512 machines, a worker froze, its machine was cut off 4 s later, and the leader froze 3.5 s after
that. The other 4,095 aborted within 7.5 s, and a standby finished the run on a spare. This shows that the timeouts hold
at that size. It says nothing of processor time there.

## Bugs

1. **After a power cut, a run on local disks could loop for ever.** Spares that came up first took the ranks. The machines
   with the shards came back as spares, on new ports, and were never asked. The error said to bring back machines that
   were back. A checkpoint now lists the spares. Reading that code showed one more: a copy that had been passed on to a
   third machine was called damaged while that machine was away. It is now waited for.
2. **A machine that rebooted within 5 s ended the run**, with "Two agents have the same name". Its dead agent had not been
   given up yet. Twins now count only if both are heard for 5 s.
3. **The 10 s could be missed**, in three ways with one root: the age of a sign of life was counted from when the news
   *arrived*. An agent that woke from a short pause took old heartbeats for new, and then forgave the pause on top. A slow
   link made an old status look fresh. And a coordinator that was briefly paused forgave its agents, and so renewed
   leases. Now there are two times. The one for blaming gets the benefit of every doubt, as before. The one for leases gets
   none: a heartbeat says when it was sent, and a status echoes the time of the last orders.
4. **A commit could be reported and then lost.** `status`, `export`, a standby and a repeated `train` believed an entry that
   was linked but whose directory was not yet synced. A reader now syncs what it saw.
5. **A standby that woke from a short pause deposed a healthy leader**, on news from before the pause. It now reads what
   has arrived first.
6. **So did spares that could not hear the leader**, since their slots counted as a leaderless majority. They no longer
   count while the whole mesh is led.
7. **The work before a recurring error was not saved.** The retry saved the step before, ran on into the error at once, and
   so abandoned that save. The earlier scripted world had instant saves and could not see it. The failing step is now
   granted only after the commit.
8. **A dead coordinator's last write to etcd could land late and end the run**, by fencing its only successor. This one was
   found by reading and shown by a scripted test; no seed hit it. The successor now tries again.
9. **A cut data link left no slack.** A clean run's slowest abort was 9.999 s, where the design says 9. The transport takes
   5 s to call a link cut, and a machine that died just before that took 5 s more to miss. A heartbeat now says how long
   its quietest link has been silent, and leases count from then: 9.97 s became 9.00 s in a scripted sweep. The `jax`
   engine cannot tell, so there the two can still add up.

Adding divergence to the menu gave every seed a new schedule, and two of those aborted on a short pause. Neither had anything
to do with divergence. A sweep of one pause over 30 starting times then found a third, and the longest harmless pause of any
process is now 4.4 s:

10. **A coordinator's pause of 3.8 s could abort.** It answered at most one status from an agent in a quarter of a second, so on
    waking it answered the oldest of those that had piled up, with a lease that was nearly over. The limit now goes by when they were sent.
11. **So could a worker's pause of 3.35 s, inside a long kernel.** Such a worker has no pulse, and the kernel was asked about it
    once a second, so the pause could seem a second longer at each end. It is now asked every 0.6 s, and once more before any verdict.
12. **A standby's pause of 0.9 s deposed a new leader.** It had read one agent's news of that leader and not yet the others'. The
    first such news now restarts its wait.

The black-box checker found one more in the store. An etcd member lost power while rejoining, forgot that it had left, and
then ended quietly on being told so. Its marker is now synced, and a member that is removed rejoins.
It found three more in the protocol, which were then reproduced here as scripted tests. No random schedule had a worker that
drops a message, and the oracle judged neither needless takeovers nor events.

- **Workers that all waited for each other hung for ever**, with live heartbeats, after one left out a whole message.
  Heartbeats now say how long a collective has seen no byte move. [deadlocks.md](deadlocks.md) goes on from there.
- **A claim that a partition had held up deposed the leader chosen meanwhile.** A claim now names the latest epoch that it
  knew of, and is dropped if the log has a later one.
- **A rank that went back to its old worker had no `worker_started`.** It has one whenever an epoch was missed.

Of 13 bugs planted in the real code, the simulator catches all: 12 within the 2,000 seeds that CI plays, and one by a fault at every
write. One escaped at first. A worker that ignored its lease was always saved by its paused agent being replaced, so now
the supervisor is sometimes paused too.

## Every long run

| run | schedules | failed | why |
|---|---|---|---|
| 1 | 800 | 2 | bugs 1 and 2 |
| 2 | 16,000 | 37 | bugs 1, 2 and 3; and 3 from the oracle reading through a simulated outage, its own fault |
| 3, with readers | 20,000 | 39 | bugs 1 to 4 |
| 4, after fixes | 20,000 | 0 | |
| 5, with up to 8 faults | over 95,000 | 3 | bugs 5 and 6; cut short by a time limit |
| 6, after fixes | 100,000 | 0 | but its slowest abort showed bug 9 |
| 7, after that fix, in two parts | 100,000 | 0 | the slowest abort of the last 25,000 was 8.95 s |
| 8 (9b2eab7) | 100,000 | 0 | 288,263 faults; the slowest abort was 9.40 s |
| 9, with divergence, in three parts while fixing | 60,000 | 3 | bugs 10 and 12, and one in [the new rule for deadlocks](deadlocks.md) |
| 10, after fixes (6f4f52f) | 100,000 | 0 | 289,192 faults; the slowest abort was 9.11 s, on clocks up to 2% off |

Run 8's slowest abort was more than the design's 9 s and 2% of clock drift explain. It was seed 35785, and the only one
over 9.00 s. An agent was paused just before an epoch began, and the coordinator was killed 2.4 s later. When the agent
woke it started its worker and aborted it in the same millisecond, and the oracle timed that from the kill, though the worker had been
idle all along. So the measure was wrong, and now counts from when a worker joined; the check at 10 s is as it was. A schedule now also
*fails* if any abort takes longer than a lease can last, which is 9 s and the drift. We kept the 9 s. The proof that the
mesh is whole is about 2 s old when a lease rests on it, so a pause of 4 s on a slow link needs the rest.

Seeds name schedules only for one version of the simulator, so each bug has a scripted test or is one of those planted.

One run of the real fault tests had a failure whose output was lost to a time limit. By the directories that it left, it was
the test of a link cut before connecting, whose command started 2 s before the package's files were moved, and never
wrote an event. It passed on a fixed copy of the tree.

## A log that goes back

Deleting the newest entries used to go unnoticed. Noticing needs a second witness. Writing one within each commit would
let a stuck local disk hold up a log that is in etcd, so the collector writes it, just afterwards and on every machine: an
empty file whose name is the log's length. It is written only after the entry is durable, and read before the log is, so it
never raises a false alarm. Agents pass it to a coordinator that takes over. Still unnoticed: the log and all witnesses
going back together, and an entry deleted in the moment before it is noted.

**Not closed at the time** (members now [compare their logs](etcd.md)): an etcd member with data starts from it when the others have no majority. After a power cut from which one
member never returns, an intact disk and an old one look the same to the other two. Waiting for all three would lose the
tolerance of one dead member, and would still need their Raft logs compared. So an old disk counts as a lost member. If
two are lost in this way and the log goes back, the witnesses make that an error at the next takeover; they do not repair it.

## Parsers

| input | fuzzed in | found |
|---|---|---|
| wire frames, addresses | `tests/wire` | a length alone made a blocking channel allocate up to 1 GiB |
| control messages | `tests/fuzz/test_parsers.py` | |
| transport frames; its handshake | `native/transport/tests`; `tests/engines/test_native_faults.py` | |
| copy requests and replies, etcd's replies, `etcd.json` | `tests/store/test_hostile_input.py` | |
| log entries, run records | `tests/store/test_log.py`, `test_parsers.py` | under a right checksum, assertions failed and pointers could loop; a stray file made `--from-step` try 10⁹ entries |
| shard headers and data | `tests/store/test_shards.py`, `test_parsers.py` | a damaged length cost a worker up to 100 MB |
| `events.jsonl` | `test_hostile_input.py`, `test_parsers.py` | deep nesting raised `RecursionError` |
| plan files, links files, the compile cache | `test_parsers.py` | |
| safetensors; Orbax's description | `tests/store/test_interchange.py`; `test_parsers.py` | |
| token files | `test_parsers.py` | a bad header gave a traceback; **tokens beyond int32 wrapped silently** |

The looping pointers, the two allocations, the stray file and the wrapping were found by reading, and then given tests.
Not fuzzed: what Meshcut's own processes hand each other privately (the trace's spool, the fork server, the XLA helper),
and the compressed program, which comes only from a peer that has the secret. A control message that is well typed is
believed. Token files and safetensors have no checksums, so a flipped bit in their data cannot be seen.

## The checker's planted bugs

`test_checker_catches_planted_bugs.py` patches a copy of the package, and requires the checker to name the right promise.
Four were caught at once. The commit before its sync failed the check too, but only as a run that did not go on. Told
only which promises had gone unchecked, the checker's author added that check, and all five are now caught.

## Review of changes to fault tests

The whole history of the runtime's, store's, wire's, transport's and checker's fault tests was read.

- **Slurm, waiting for the hold on a requeued job: sound.** Only set-up changed, and it now also requires `PENDING`. But
  the same commit did loosen an assertion, although `slurm.md` said that none was: it looked only at `resume` events after
  the requeue, so work lost before then would have passed. The original assertion is back, and passes.
- **A commit interval lowered from 100 to 10: looser by accident.** Every constant was scaled, and there are more commits to
  heal. But more are also reported before the disk is emptied, so "resumes from step 20 or later" allowed several to be
  lost. It now requires the last one reported, and passes.
- **The transport's test of withdrawn memory** now sends one way only. Its limits and assertions are unchanged: sound.
- **The runtime's test job went from 2,000 quick steps to 600 slow ones, in the edit that fixed the coordinator's restart:
  against the rule, and looser.** With 0.2 s for each batch, a fault nearly always finds the workers idle. The first
  version was never committed, so two likely ones were run on the fixed code: 2,000 steps with 20 ms batches and a commit
  every 10, and with 2 ms and 100. Both pass, and the first is now a test beside the slow one.
- **The checker's judge** times more aborts and excuses fewer than it did. Nothing else was loosened.
- The scripted protocol tests moved into the simulator with their timings and assertions. A full disk is now a real one,
  except where the log must stay writable. That move is this author's, so it had
  [a review of its own](promise-checks.md#review-of-replaced-fault-tests), which found one test that could no longer fail.
