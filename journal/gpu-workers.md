# Workers on GPUs, and the doctor

**The problem.** Workers had to run on accelerators, but nearly all our tests run on CPUs. Three things assumed a CPU: a hang was
recognised from Gloo's sockets and XLA's processor time, the NaN count read the state on the host, and the memory bound was
enforced on the process.

## One code path

The same `XlaDevice`, group, relay, link monitor and training loop serve both. What differs is behind `xla/hardware.py`. On the
accelerator's side of that, only a `Driver` touches the device, and `--stand-in` swaps it for one that opens a CPU. So the tests kill,
pause and deadlock workers that compile StableHLO themselves, count NaNs with an executable, and judge hangs by the clock.

We kept Gloo's monitor for plain CPU runs. It aborts a deadlock within 10 seconds however long the steps are, and never aborts a
long kernel. Putting CPUs on the accelerators' method would have been tidier, and would have weakened both promises.

## Recognising a hang

| Signal | Why not |
|---|---|
| the GPU's utilisation | a kernel that waits in NCCL spins, so a deadlock reads as 100% |
| its memory traffic, or NVLink's counters | they might work, but we had no cluster on which to learn their thresholds |
| a callback to the host in each collective | it would change the certified module, and stall the stream |
| the planner's predicted time | it has never been measured on an accelerator |
| **how long the same function took before** | chosen: it needs nothing from the device |

None of the first four was built. The cost of the fifth is that a step with a data-dependent loop can be aborted wrongly, and would be
at every replay. So the coordinator waits four times as long after each hang without progress.

**Our first version of that did not work.** A test made one step sleep for 12 seconds, and expected one failure. It got six. We had
lengthened the deadlock's limit, but leases also end 9 seconds after a stall begins, so the replays died of expired leases, which did
not count as hangs. The extra time is now taken off the stall itself, where both rules read it.

## The pool, and who has the GPU

XLA takes its pool as a fraction of the GPU's memory, so the worker asks the driver for the total. The standby must not hold a GPU, so
a worker opens one only when it has a rank. A replacement may arrive while a paused worker still holds the memory. A lock for each GPU
would wait for that even where both fit, and can be released before the memory is. So the worker waits for the free memory itself.

## TPUs

One process for each chip needs every process to sit at its chip's place in the torus, and our coordinator gives any rank to any
machine. We had no TPU on which to try a scheme, so `train` refuses, and points to `meshcut.jit`.

## The doctor

It could have made its own collectives and timed its own sockets. But then it would vouch for code that no run uses. So it trains a
job, and reads only the events. A test checks that the job's plan really has each collective. That was needed: the planner turned
our first `roll` into an all-gather, and the doctor reported a permute that never ran.
