# Workers on GPUs, and the doctor

**The problem.** Workers had to run on accelerators, but nearly all our tests run on CPUs. Three things assumed a CPU: a hang was
recognised from Gloo's sockets and XLA's processor time, the NaN count read the state on the host, and the memory bound was
enforced on the process.

## One code path

The same `XlaDevice`, group, relay, link monitor and training loop serve both. What differs is behind a `Driver`. Only that
touches the device, and `--stand-in` swaps it for one that opens a CPU. So the tests kill,
pause and deadlock workers that compile StableHLO themselves, count NaNs with an executable, and judge hangs by their modules' reports.

We kept the measure of processor time for plain CPU runs. It aborts a deadlock within 10 seconds however long the steps are, and never aborts a
long kernel. Putting CPUs on the accelerators' method would have been tidier, and would have weakened both promises.

## Recognising a hang: first by the clock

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

## Recognising a hang: the module reports

**The clock could not keep the promise.** An independent review paused a worker for 3.8 s, which lengthened what was "due" for the next
20 steps, and a hang then took over 10 s to find. One in a function's first two calls had 5 minutes. And a step that did 10 s of extra work
every 25 steps was aborted every time, because the workers that could have learnt of it were replaced. No rule on a whole step's duration can
do better. We had also been wrong that telling the host must stall the stream: a copy to pinned memory is only queued.

| How the count reaches the host | |
|---|---|
| a donated buffer that the module updates in place, and the host polls | plain StableHLO, but nothing makes XLA keep the intermediate values in that buffer. If it did not, the counter would stand still, and only a GPU would show it |
| JAX's callbacks, or a handler in Python | each takes the GIL, and the former also waits for the stream |
| **a custom call that queues `cuMemcpyDtoHAsync` on the module's stream** | chosen: 40 lines of C++, which on a CPU store the same words directly |

Only the last was built. Its price is that others need `xla_gpu_mock_custom_calls` to compile the exported module.

Reports are placed by predicted time (`xla/reports.py`), which has never been measured on a GPU. So it only has to be right within a
factor of 25, where the clock's rule needed 1.25. With stand-ins, the review's three hangs now abort after 7.5, 7.3 and 7.6 s, and its
long steps cause no failure. The fourfold wait remains for one case, a single operation that overruns its allowance. It now applies only
to the very step that hung. Before, any hang during the replay waited 26 s.

An independent review then made a link drop its large packets, so that the same step hung again, and the second abort took 26 s. A GPU cannot
say whether it waits or computes. But the compiler knows which stretches between reports hold an operation that can overrun, and the report now
says so. Elsewhere no try gets more time, and a device or link that is 25 times slower than described ends the run with that advice. What is left is
a repeated hang within a quarter of a second of such an operation. Reports around every collective would not cure that, because XLA overlaps
collectives with the very operations in question.

**Nothing is given more time unasked now.** What was left was still a broken promise: a repeated hang beside a sort took 26 s and then 104 s, and
one beside an operation that was predicted at 2 s took 20 s the first time.

| How to tell a long operation from a hang | |
|---|---|
| Guess, and wait four times as long at each replay (until c319113) | The run always goes on, but the user is never told that the 10 s are gone. |
| Split the operation | Possible for a matmul, but not for `eigh`, a sort or a user's kernel, and those are the ones that overrun. |
| Finish all collectives before it, so that a stall inside it cannot be a wait | It gives up the overlap around every scatter and convolution, and a wedged GPU would then never be found. |
| Ask the host whether its threads compute | It works for stand-ins only, which would then no longer rehearse a GPU. |
| **Take it for a hang, and name `--longest-operation` in the abort** | Chosen. The user knows whether an operation takes that long, and the run does not. |

Only the first and the last were built. The flag applies only where the report says that an operation may overrun. It removed the coordinator's memory of
which steps had hung, and a word of the report. The price is that such a job fails ten times and ends, once, where it used to crawl on.

Bytes on sockets still count as progress, so a slow link only delays stand-ins, and NCCL over TCP. NCCL's own keepalives would hide a
hang for the same reason, so they are switched off. Until a function's first report, the host's threads are judged as on CPUs.

**On CPUs the same call cures part of an old exception.** A CPU overlaps no collective, so its module reports on entering and leaving each one.
A worker that is idle for 5 s outside a collective then names itself, even if the others compute for ever.
**Our first version aborted healthy runs,** which the checker's campaign found in 2 runs of 6. We had not announced the permute that only
makes XLA store a block, since it sends nothing. But as a module's first collective it connects to all peers, and one of them was still compiling.
With that mended, the same campaign was clean: 12 kinds of fault in 6 runs, and the latest abort came after 7.2 s.

The tiny decoder on four workers of the jax engine took 98, 99 and 94 ms a step before the reports and the new checksums, and 109, 90 and 112 ms
with them, in alternating runs on an overloaded machine. The medians' ratio is 1.11, but other changes came between, and the noise is as large.

## What cannot be cured

- **A divergence is found only when it shows.** A worker that takes another branch is in a state that is legal until it meets a peer,
  and no message says that the peers chose otherwise. Agreeing on every predicate would cost a collective for each `cond` on every
  step. The XLA backend does compare paths in each trip of a `while` that communicates, since it compares checksums there anyway.
- **A thread that blocks inside Gloo** sleeps just as one that waits for a peer does. It harms nobody until that peer has arrived, and from then
  on the peers run out of work. Telling the two apart needs a wait that wakes periodically, which Gloo's does not.
- **Gloo's memory, headers and ports** belong to jaxlib, which has no hook for its allocator, its bytes or its handshake.
- **A single long operation** cannot report. [Its memory traffic now counts](bugs/long_operation_on_a_gpu.md), and one that has none needs `--longest-operation`. We could split a matmul, but not cuSolver's `eigh` or a user's kernel.
- **A flipped bit is found only when checksums are compared,** on the jax engine. Gloo and NCCL have no hook on a message's arrival, so the comparison is a collective in
  the module. All devices must enter it at the same place, so no device's clock can ask for it, and only predicted time can place it. A comparison after every
  collective would close the gap, and double the number of collectives in every step. No step is reported before the comparison at its end.
- **The memory outside XLA's pool** is taken by the driver and NCCL, and only a device can measure it. So can only a device verify the bits.
- **`meshcut.jit` in your own loop** has no agent, lease or log. It stands in for `jax.jit`, and `meshcut train` is the cure.

## Which platform the job sees

Libraries ask `jax.default_backend()`, so a plan for H100s certified a fallback that ran every expert on every token. Replacing `jax.devices()`
with imitations would break every `Mesh` and `device_put` in a `build`, and replacing `jax.default_backend` misses
`from jax import default_backend`. So the devices stay real, and their `platform` and `device_kind` answer by who asks: JAX and Meshcut
get the truth. The target is part of JAX's key for traces, or an inner `jit` would reuse its CPU branch. A warning alone would have left the
user with no way to plan the real program.

## The pool, and who has the GPU

XLA takes its pool as a fraction of the GPU's memory, so the worker asks the driver for the total. The standby must not hold a GPU, so
a worker opens one only when it has a rank. A replacement may arrive while a paused worker still holds the memory. A lock for each GPU
would wait for that even where both fit, and can be released before the memory is. So the worker waits for the free memory itself.

## TPUs

One process for each chip needs every process to sit at its chip's place in the torus, and our coordinator gives any rank to any
machine. We had no TPU on which to try a scheme, so `train` refuses, and points to `meshcut.jit`.

libtpu also rejected the U-Net on a mesh with an axis of 3, because it fuses a reduce-scatter in a way that it has not implemented for odd groups.
We found that by certifying every example. Such a group now exchanges its terms and adds them locally.

## The doctor

It could have made its own collectives and timed its own sockets. But then it would vouch for code that no run uses. So it trains a
job, and reads only the events. A test checks that the job's plan really has each collective. That was needed: the planner turned
our first `roll` into an all-gather, and the doctor reported a permute that never ran.
