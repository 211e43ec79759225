# The runtime

All figures are from one machine of 32 cores that was shared with other work, at the load given. Compare only within a
row. Variants were one-line changes to a copy of the tree, run alternately with it.

## Say everything, every time

The first sketch had a message for each thing that happens: start, step done, saved, abort. Each needed a rule for
being lost or repeated across a reconnect, and a new coordinator needed a way to ask what it had missed. We did not
build it. An agent's `Status` and a coordinator's `Orders` instead state all that is not yet acknowledged. Takeover then
needs no code of its own: the first status tells the new leader which ranks are loaded where.

That is also where the first real bug was. A restarted coordinator answered that status before it had adopted the
ranks, so agents released them and were given them back a moment later. The scripted tests missed it, because their
standby had heard every agent beforehand. The test that kills a real coordinator found it.

## Timeouts that cannot add up

A paused worker is noticed by its agent after 5 s. If the agent is cut off just before it can say so, the coordinator
needs 5 s more, and if that is then paused, the leases need another 5. Plain leases give 15 s against a promise of 10.
Timeouts of 3 s would fit, but turn every 3 s stall into an abort. So each status carries the age of its machine's
oldest sign of life, and no lease reaches more than 9 s past the oldest anywhere. It costs one field and one `min`.

Reading the code against the promise later showed one hole: connecting had its own timeout of 30 s, so a link that was
cut during a recovery aborted late. It is now 8 s, and doubles after each failure so that a slow mesh still connects.

## Hung, or only slow?

Heartbeats come from a thread of their own, so they prove little. Each carries a pulse that only the working thread
advances, by finishing a collective or by waking to find that it must wait on. When a pulse stands still for a second,
the agent asks the kernel. We first meant to compare processor time with a threshold, but with 16 workers to a core a
healthy worker's share is too near an idle one's. A thread that is *runnable* is never hung, whatever it gets, and that
needs no threshold. With more workers than cores, their arithmetic also runs at niceness 10, below all heartbeats.

Decoder "deep" on 512 workers here, at a load of 360, had no false abort in 170 s. After a kill, all 511 survivors had
reported within 0.31 s, and the next epoch began at 0.33 s. The agent used 11% of a core, and the coordinator 0.6%.

## No round trip between steps

Workers are granted a quarter of a second of steps at a time, or two steps, with the save points among them. On decoder
"tiny", 4x2, on loopback (load 30, four alternating pairs), granting one step at a time gave median steps of 3.1 to
4.0 ms, against 2.0 to 2.5: **1.5 times** as long. Between machines a round trip is 1.4 to 3.2 ms, so it would be worse.

The price is in stopping, which must wait for what was granted. At first a save point could only go on a step that was
not granted yet, which cost one more. Now a worker looks for save points after its step instead of before, so the last
step granted can still be saved.

## Recovery

Workers load the program without a rank, so a standby is simply one more worker. Decoder "small", 4x4, from SIGKILL to
the start of the next epoch, six kills each at a load of 40 to 55:

| | median | worst |
|---|---|---|
| with a standby worker | 0.04 s | 0.10 s |
| without | 0.33 s | 0.42 s |

The standby costs one idle process on each machine. It starts only after half a second of steps, so that it delays no
first step and no recovery.

Restoring survivors from their snapshot is there for machines with slow disks or links. The load changed too much
between runs to measure it here, and the replaced worker has to read the disk in any case.

Two things that we got wrong, both found by killing a worker every five seconds:

- Every repeated failure backed off by a further 0.25 s, and the fifth recovery took 0.77 s. Waiting mends no crash.
  Now only disks and networks are waited for.
- The step time was forgotten at each epoch, so the automatic interval could place no save in an epoch's first four
  steps, and the run went back to step 4 five times. The estimate now lasts for the run. After three failures with no
  progress, the step before the failure is saved, whatever the interval.

An abort that came 1.5 ms after a resume once left a worker connecting for 30 s. We did not reproduce it. In Python 3.11
`asyncio.wait_for` can swallow a cancellation, which fits, so dialing uses `asyncio.timeout` instead.

## Starting

The agent, the fork server, the blank workers and the feeder's import of the job all overlap the compiler. Still, a warm
"tiny" job on 8 workers took 4.2 s to its first step. We suspected JAX's import. It was `ml_dtypes` 0.7.0, which takes
0.7 s to import where 0.6.0 takes 0.008 s, three times over in the chain from command to agent to fork server. NumPy also
started a spinning BLAS thread for every core. With both mended (load 24):

| | first step | processor time |
|---|---|---|
| before | 4.1 to 4.4 s | 12.0 to 12.6 s |
| after | 1.95 s | 7.0 s |

Of what is left, 1.45 s is the command importing JAX, tracing and finding its cached program, and 0.19 s is each worker
loading the executables.

## Pinning workers to cores: not done

On "small", 4x4, beside other jobs (load 42 to 55, three alternating pairs), pinned workers had median steps of 1.70,
1.86 and 3.15 s, and free ones 2.28, 1.38 and 1.33 s. A step waits for its slowest worker, and a pinned one cannot leave
a core that someone else wants. We did not measure it on an idle machine. Launchers that own their cores can confine a
job with a cpuset.

## The command is not the coordinator

Running the coordinator inside the command would save a process. But then losing it would need a person, or a second
machine. The command only compiles and supervises; it owns the listening socket and hands it to each coordinator in
turn. An agent is replaced together with its workers. Keeping those would mean passing their sockets to the new agent,
for a fault that nearly always takes the whole machine.

## Endurance

Decoder "small" on 4x4, saving every step, was sent 31 kills and stops at random moments, in 17 separate failures. It
ended with the digest of an undisturbed run.

Eight workers on four cores ran "tiny" for 14,000 steps with no false abort, and were then killed 60 times. Open files and
threads did not change in any process. A surviving worker grew by 3 MB at its first recovery and by 0.1 MB over the other
59. The agent grew by 100 bytes a step, which looked like a leak. `tracemalloc` traced it to tuples that are built from
generators and end up on CPython's free lists, which are bounded. That was minutes, not the hour that we would like.

## A connection that comes back from the dead

An independent check saw, in one run of 24, a false abort shortly after a one-way partition had healed, and then an agent
that never learnt that the job was over. The agent had given up its connection and made a new one. Two seconds later TCP
delivered what was still queued on the old one. The state machine rightly ignored those stale statuses, but the shell took
any status to mean "answer here", and the close that followed to mean "this agent is gone". The shell now follows serial
numbers too. The lesson: the pure protocol was indifferent to order, and we had assumed that this covered its shell.

A second bug was in a shell too, and the namespace test hit it by luck of timing: a spare that was fetching the program as
the leader was cut off waited five minutes for it, and asked nobody else meanwhile. Fetches are now per coordinator, and
end with that coordinator's lease connection.

The independent check also found that a standby exited with 0 when the leader was stopped. It now exits with 143.

## Tracing

Spans could have gone to files in the run directory, but machines with local disks would then need collecting. They ride
the control connections instead, into a file in the command's memory, and the statuses on the same connections give each
machine's clock offset for nothing. The cost is that a large trace delays heartbeats, so the default window shrinks with
the mesh. On "tiny" at a load of 80, the cost of tracing was lost in the noise (6.8 and 13.4 ms a step without, 8.5 and
10.5 with), and `VmHWM` moved by less than 0.5 MB. The format is tested, but we had no copy of Perfetto to open it in.

## Saves that piled up

On real machines with local disks, 430 MB a worker and a save every 2 s, copying was slower than writing. We allowed 8
uncommitted saves, a number chosen so that millisecond steps could be saved every time. All 8 filled the disk, and since
their copies shared the links, nothing was committed for 40 s. Now two may be open, and 8 only once saves are measured to
be quick; each machine copies its oldest first. The same run showed that a restarted agent was told what to collect before
it knew that the disk was its own, and so kept 6 GB of an old epoch's saves.

## A takeover before the first step

The Slurm preemption test failed once in a full test run on a loaded machine: the run's first `resume` was from step 0,
before any fault. Its events were not kept, so the cause is inferred. A standby ignored a rival's newer epoch only if some
agent had already seen an epoch, so at the very start it could depose a leader whose claim was written but not yet synced.
The simulator shows exactly that history when the leader's directory syncs take 80 ms, and not at 60 or 100. Thirty real
starts did not show it. Our first cure, a longer wait for standbys at the start, only moved the window, and was dropped.
Now a rival's epoch that no agent has heard of always gets one silence to show itself. The price is up to 5 s when a run is
resumed with other coordinators than before. The Slurm test was not changed.

## Two commits for one signal

The Slurm preemption test failed once more under load, and this time its events were kept. Slurm signals each node by itself. An
agent heard first, and the coordinator saved step 6 so that it could leave, but went on granting steps. When its own signal came, it saved
step 7 as well. Nothing was lost, but a step that is granted while a machine is leaving is usually thrown away, and a second save takes
time from a grace period. No step is granted then any more. The test was not changed, and the simulator now has the race.
