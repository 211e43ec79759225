# Finding faults on the XLA backend without Gloo's sockets

**The problem.** The XLA backend kept the 10-second abort by duplicating every socket of the process, switching on its
keepalive, and watching it for silence. NCCL has no such sockets. The checker's campaign was also not clean on this
backend: clock jumps aborted steps, and one blocked thread was reported after 10.07 s.

## A cut between machines

| option | |
|---|---|
| leases alone | they miss a cut between two machines that both still reach the coordinator |
| heartbeats sent by a thread of each worker | a worker that is starved of a core or holds the GIL would look cut off |
| UDP | it does not share the fate of TCP under a firewall, and needs another port to be opened |
| an idle TCP connection for each pair of machines, with keepalive | chosen: the kernels do the work |

Only the last was built. The connections are never accepted, so there is nothing to authenticate. `cut-data-link` now
applies to this backend too. What we gave up: if one of Gloo's connections alone is lost while the machines still reach
each other, it is found as a deadlock, 6.5 s after the workers run out of work, and no longer after 5 s of silence.

**A mistake.** At first every worker listened from its start. Rank 0's port is later handed to JAX's coordination
service, and a peer that was quick connected to the wrong listener and waited for ever. The runtime's tests passed; the
campaign showed it as three stalled recoveries in two runs. Workers now listen only once they know that they are not rank 0.

## A deadlock

We found no way to tell a blocked thread from a long kernel, or a deadlock from a slow link, without asking the kernel
about XLA's threads and Gloo's bytes. That is now confined to `gloo_progress.py`, which only reads, and a test holds real Gloo to
its two assumptions. An accelerator will need its own measure.

The count used to restart whenever a thread of XLA was seen runnable, or one of Gloo's was starved. A blocked thread that
wakes briefly is often seen runnable on a loaded machine, which is our best guess for the 10.07 s; we did not reproduce it.
Now only real progress restarts the count, and a starved thread only postpones the report.

## Clock jumps

Twelve jumps of a day gave nine violations, from two causes.

- **Back.** JAX's service finds every heartbeat overdue, even with a timeout of 30 days, and ends all workers. It looks like
  an unsigned subtraction. With `recoverable=True` it leaves them running.
- **Forward.** Gloo's 30-minute timeout ends. `--xla_cpu_collective_timeout_seconds` moves it to 68 years.

Two ideas failed. A client that never registers, and so sends no heartbeats, is refused by the key-value store. And
`missed_heartbeat_callback` ends the process with `std::bad_cast`. So the relay that hides the loss of rank 0 stays.

## Memory

The campaign's heavy runs had not been made on this backend. They broke the bound by 20 MB before any of these changes,
because glibc keeps freed arrays of up to 32 MiB. A fixed `M_MMAP_THRESHOLD` brought a typical worker from 255 to 223 MB.

## A frozen main thread

The campaign (seed 102) then found a run that never recovered from `hang-worker`. The frozen thread was the one that asks
for a restart, and the agent saw Gloo's and gRPC's threads use processor time, so it never found the worker hung. The
control thread now asks itself, two seconds after an abort.

## The campaigns

One round of every kind on the jax engine, always with seed 102, on an overloaded machine.

| after | load | faults | outcome |
|---|---|---|---|
| checksums and the clock | 140 to 200 | 91 | 21 violations of the memory bound, in the heavy runs |
| the link monitor and the allocator | 50 to 140 | 99 | the frozen main thread; and a false abort under `bloated-link`, before send buffers were bounded |
| both of those fixes | 120 to 250 | 104 | one `slow` event came 11.3 s after `stalled-batch-past-limit` began; the worst abort took 8.43 s |

That last violation has since been cured, as bug 14 of [the promise checks](promise-checks.md). The event came 6 s after the workers began to wait, but that was 5.3 s after the fault,
probably because they first used up the batches that had been made ahead.
