# Batches that stall, crash or change

An independent review found five ways in which the job's own data code could cost a run its steps or its meaning.

## Granting only steps that have batches

**The problem.** SIGTERM during a stalled batch never committed, and a batch that crashed its process ended the run without
committing. Both had one cause. The coordinator granted steps ahead of time, a stop saved the last granted step, and workers
could not reach it.

Saving an earlier step does not work. A machine that has the next batch is already inside that step, with its state donated.

| Option | Verdict |
|---|---|
| Abort, and replay up to the last finished step | It replays a whole commit interval inside a scheduler's grace time, and needs those batches again. |
| **Grant a step only when every machine has its batch** | Chosen. The last granted step can always be reached, so stops, departures and failed batches need no special case. |

The price is that a grant is no longer than the ring of batches, which is 3 to 64 steps, where it could be 256. That matters
only if a round trip to the coordinator takes longer than half a ring of steps. I did not measure it on a slow network.

It had a side effect that I first missed. A late batch no longer makes the other machines wait *inside a collective*, so the
test of that wait had stopped testing it. A second test now makes one machine late by computing for 40 s.

## A loader that holds the interpreter lock

Its heartbeat thread cannot run, so it was killed as paused, again and again. A heartbeat thread in C would fix only that. The
agent now asks the kernel whether the process is stopped, which is all that the heartbeat was ever meant to show.

A batch that is stuck past `--stall-limit` gets a new process if no spare takes over. The wait doubles each time, because a
`Stream` that replays to a late step is slow but not stuck, and a fixed limit would kill it for ever.

## A job that is edited while it runs

A replacement loader imported the file again, and one run silently switched data.

| Option | Verdict |
|---|---|
| Refuse when the file's hash changes | Editing the next experiment in place is normal, and it would end the run. |
| Fork replacements from a process that has built the job | It does not help a machine that joins later, and the job's threads would not survive the fork. |
| **Ship the source with the program** | Chosen, for the job's file and every module outside the installed packages. |

That leaves configuration files and the data itself. For those, every loader compares a sample of `batch(0)` with the
command's. I first meant to compare a hash. But the command and the loaders run with different XLA flags and on different
processors, so a batch from `jax.random.normal` could differ in its last bit. The sample therefore holds values, with a tolerance.
It missed too much, and [hashes have replaced it](bugs/replicas_that_disagree_are_committed.md).

## Flags that a resume leaves out

Leaving out `--keep 0` deleted a run's history. The commit log now records every flag that shapes saving, evaluation and
recovery, and a resume inherits them. `--set` is different. Inheriting it would bring back a setting that was removed on
purpose, and refusing every difference would block harmless ones, such as a log path. So a resume is judged by what the settings
*do*: the program's hash and the sample of `batch(0)`. Any other difference gets a `job_changed` event. A setting that affects
only later batches is therefore reported, but not refused.

A run from 0.1 recorded no flags. If it holds more than two commits, it is taken to keep all.
