# Polling in waits for other machines

**The problem.** On 64 virtual machines the main job's cores were idle for 62% to 68% of a step, and yet their hosts took up to half of the time of some ([where the time goes](where-the-time-goes.md)).
A virtual core that halts must be scheduled again by its host before it can answer. A worker slept at once in every wait that involved TCP, and after 2 to 20 ms in the others.

## Options

These are the median steps of the main job on the same 64 machines, in the order in which they ran. Each run had nine steps, and all had the same digest.

| | First pair | Second | Third | Time that the median machine's host took |
|---|--:|--:|--:|--:|
| Sleep | 3.48 s | 2.44 s | 3.13 s | 4.7% to 6.3% |
| Poll for up to 0.24 s, whatever else wants the core | 2.42 s | 2.21 s | 2.78 s | 3.0% to 3.6% |

Polling gained 30%, 9% and 11%. The hosts' load drifted by more than the two smaller gains, so only the three pairs together say much.

## What was chosen

A worker polls only where all three of these hold.

- **Its machine has a core for each worker.** Elsewhere the core is never idle for long.
- **Another worker of the run is under another kernel.** Machines that are played on one host compete for its cores, and each believes that it has them all.
- **No other thread has had the core for 2 ms of this wait.** A yield gives a thread of low priority very little, and the recheck of earlier batches is one.

**The background thread polls too, while the worker waits for it.** A pipeline's weights, gradients and queues travel there, and a sum of gradients refills each ring about 27 times.
That thread does not give way to one of low priority, but such a wait lasts no longer than its transfer. This part was added later, and has not been timed by itself.

The chosen rule was not timed by itself. [With it and the background traffic](where-the-time-goes.md#where-it-goes-now), cores were idle for 18% to 25% of a step, so workers did poll.

The cost is power, and that a machine's load no longer tells computing from waiting. A trace still does.
