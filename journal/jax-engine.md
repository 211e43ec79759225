# The jax engine: the same program on JAX's own collectives

**The problem.** Accelerators will not use our transport, so the per-device program has to run on JAX's collectives
too, under the same abort promise. JAX offers no way to interrupt a collective, and kills its own process when it loses
its coordination service.

## The two engines compared

The decoder on `data=2,model=2`, one machine, three alternating runs each. The machine was heavily loaded (70 to 80 on
32 cores), so read the ratios.

| | native | jax | ratio |
|---|---|---|---|
| "tiny", median step | 4.2, 3.6, 3.8 ms | 29, 36, 49 ms | 9.7 |
| "small", median step | 3.25, 3.30, 2.89 s | 3.96, 3.49, 3.42 s | 1.07 |
| "small", bytes sent against the plan's | equal | 5.3% more | |
| "small", resident memory and its bound | 557 of 594 MB | 694 of 768 MB | 1.25 |
| 8 workers: kill to last abort | 0.02 s | 0.03 s | |
| kill to the next finished step | 0.26, 0.10, 0.10 s | 0.96, 0.75, 0.80 s | 8 |
| pause to last abort, and to the next step | 5.1, 5.2 s | 5.0, 6.0 s | |

Each engine gave one digest in all its runs. In an earlier run the jax engine took 9.0 s from a pause to the next step,
2.9 s of it after resuming; we did not find out why. Gloo's cost is per collective, so it decides small steps and
hardly matters where arithmetic does.

## Aborting what cannot be aborted

Calls run on a thread that the worker walks away from. It writes its abort, says that it is spent, and is replaced from
the fork server, which is why recovery costs under a second and not a JAX import.

- **JAX's client dies with rank 0.** We first gave it a `missed_heartbeat_callback`. In 0.10.2 that ends in
  `std::bad_cast`, so both survivors of three died before they could have reported anything. Now each client reaches the
  service through a relay in its own process, which falls silent instead of closing, and JAX's timeouts are a month
  long. Our leases alone judge who is alive.
- **Gloo does not notice a cut link.** It gives no access to its sockets, so each heartbeat finds them in `/proc/self/fd`
  and has their kernels greet each other. It first set `TCP_USER_TIMEOUT`; [deadlocks.md](deadlocks.md) says why it now
  times the silence itself. The same sockets' counters give the measured traffic.
- **gRPC's thread stacks** counted against the worker's memory backstop, and rank 0 could not start. The backstop is now
  set after connecting.

## What XLA did to a correct program

All of these were found by the fuzzer or at scale, and none by the tests of single collectives.

**Collectives ran out of order.** We ordered them with `optimization_barrier`. Two of about a thousand random programs
deadlocked or aborted in XLA's rendezvous, on their first run each time. On CPUs the barriers are gone from the final
code, and XLA orders operations that communicate only by when they start. Our reading is that a loop counts as started
while its later trips are still to come, so devices interleave its collectives with others in different orders. Now a
token that is always true, but made from each bucket's results, is written into the next bucket's operands. Those two programs
then ran 300 and 210 times without a fault. We failed to provoke the fault with a small program, so the test checks the
dependency in the optimised code instead.

**Replicas differed.** XLA fused an array's producer into each round of an exchange, and `lgamma` rounded differently in
each copy. A device's own piece then differed from the copy that it sent, which could split a branch. The block now
first passes through a `ppermute` that stays in place.

**The memory plan was lost.** "deep" on 512 devices needed 187 MB a worker, far over its cap. With the native engine's
rewrites of local arithmetic, which keep checkpoints and products in order, it needs 57 MB and fits. One of them also
keeps XLA from merging nested dynamic slices wrongly, so virtual devices get that one too.

## Choices in the lowering

- An exchange that also reduces does an all-reduce first. That sends up to twice the bytes, but terms that arrived in
  rounds would be added in another order on each replica.
- A classic collective carries padding: one row split 512 ways would be staged as 512 rows. Past twice the larger block
  we use the exact exchange instead.
- Workers load a serialised executable and never compile. Shipping StableHLO would suit accelerators, but here every
  worker would compile again after every abort.

Two set-ups in this engine's fault tests were corrected: the cut-links test had not given its agents `--engine`, and the
frozen-thread test now picks the busiest thread. An independent review found both as strict as before: every rank must still
abort within the limit, and the digest must still match.

## A wrong sum, once

In a fault campaign at a load above 100, one run on this engine committed floats that were slightly off, from the middle of an epoch
with no abort near it. The review that found it rebuilt the error on one device: in one step, one device's term of one 1.3 kB block had
been replaced by its finished sum of the other block. That is a known bug in Gloo's reduce-scatter, which overwrites its buffer while it
may still be sending from it (JAX's issue 40830). On CPUs we now trade pieces with `all_to_all` and add them ourselves. The bytes are the
same, and large sums took a third of the time in single runs. Accelerators keep `psum_scatter`.

Pieces of 4 to 16 MB on 2 to 4 workers did not make the old code fail. Sockets that claim to be full
[do so at once](promise-checks.md#bug-13-a-wrong-sum-on-the-jax-engine), and a test now uses them. The native engine does not use Gloo.
