# What Slurm really does

We meant to write a plain shell script: `srun --no-kill`, then act on its exit code. First we tried each event on a real
Slurm 22.05, with a task that takes three seconds to "save" after SIGTERM.

| event | what we saw |
|---|---|
| `scancel`, or preemption | every task gets SIGTERM and has time to save, although srun prints "forcing job termination". The job is `COMPLETING` meanwhile |
| preemption with `GraceTime` | tasks get SIGTERM while the job is `RUNNING`. A job that then exits promptly is `COMPLETED`, **and is not requeued** |
| a node goes down | **srun exits with 0** |

So the obvious script would have reported a lost node as success, and ended a run for good because it yielded politely.
The logic moved to Python, in `runtime/slurm.py`. There is one job step for each node, success is a result printed by a
coordinator, and the job requeues itself exactly when it is unfinished, has reported no error, and is still `RUNNING`.
The last condition keeps a cancelled job cancelled.

Coordinators need ports that agents know in advance. Deriving them from the job's number collides sooner or later with
something else on the node, so a short first step asks each of the two nodes for a free one. It takes about 0.2 s.

`meshcut submit` has no checks of its own for what `train` would refuse. It runs `train --dry-run`, so the two cannot drift.

**Two bugs that only Slurm showed.** A job was cancelled just after its first step, and that step was not committed. One of
the two coordinators was still compiling, while its machine's workers were already training under the other. Its command
took the signal to mean "nothing to save yet", and killed them. It now lets its agent commit and leave first.

A second one: a standby sometimes took over from a healthy coordinator at the start. Standbys wait half a second for each
place in line, and heard that agents had found a leader only with the next heartbeat, also half a second. Agents now say
so at once.

**A test that was wrong.** To save time, the first version lifted the hold that Slurm puts on a requeued job. The job then
sometimes failed with no output. Plain shell jobs did too, 6 times in 12, with "Job credential revoked": that is what the
hold is for. The test now waits for it. Two other set-up commands were sent in states where Slurm refuses them, and were
moved. A later review found that one assertion had been loosened, and restored it ([simulation.md](simulation.md)).

## A job that goes on until it is done

An independent review ended jobs for good in seven ordinary ways, because going on depended on one script asking Slurm once. The
rule is now the other way round: a job ends only for a reason on a short list (`slurm_job.py`), and anything else sends it back.

**The successor that lost.** We tried queueing a second job at the start, with `--dependency=afternotok`, on Slurm 22.05.

| event | what the successor did |
|---|---|
| `scancel` of the first job | **it started**, since a cancelled job is "not ok". Somebody must be alive to cancel it, which is what it was meant to avoid |
| the first node is lost | **it stayed pending**, because with `--no-kill` the first job holds its other nodes until its time limit |

It would also change the job's number, and show `TIMEOUT` for a healthy run. So it deleted no special case, and added two.

**What we do instead.** A small program on every node outlives that node's command, and any of them can requeue the job. Three
facts about Slurm make that simple:

- `scontrol requeue Incomplete` does nothing to a cancelled job, so it cannot race with `scancel`.
- A job that has timed out shows `Reason=TimeLimit`, and can be requeued during `KillWait`. Nobody needs to watch the clock.
- A job whose last node is lost is requeued by Slurm itself.

**Telling allocations apart.** The review suggested putting the job's number in each generation. A list beside the commit log needs no
change to the coordinator or to the log's format, reaches agents too, and also counts the allocations that commit nothing.

**Local disks.** `ReqNodeList` can be changed while a job is pending. On a running job the same command shrinks it. We ask for every
holder that is up, and not for the fewest that suffice, so that one emptied disk is still survived.

The list stays with the job, so after the loss of a node it *must* be changed. But a Slurm 22.05 with no accounting database refuses
every update of a job that has lost a node ("the DB index is being set") until the last of its processes has exited. Asking again until
`KillWait` worked only when a request happened to be waiting in the controller at that moment. So a second job of one core now makes the change.
