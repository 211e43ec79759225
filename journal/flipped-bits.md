# A flipped bit must not reach a commit

**The problem.** Arrays between machines had only TCP's 16-bit checksum, which misses errors that cancel out and anything
that happens inside a network card or a switch. The transport's own fuzzer expected a damaged payload to be accepted.
Control, the program and copies of shards were already covered by TLS, and batches never leave their machine.

## The native transport

| option | |
|---|---|
| a checksum in the header | the sender must read the whole payload before it sends any |
| check a message before using it | the receiver must buffer it, which breaks the memory bound |
| a trailer, checked before the round ends | chosen: the sums may take in bad data, but nobody sees them |

The header has its own checksum too. Without it a flip there would be blamed on divergence, which ends a run after three.

xxHash's header is not on a fresh machine, and we did not want a copy of it in the repository. Python's `xxhash` package
is a dependency already and exports the C functions, so the transport is given their addresses. It hashes 28 GB/s here.

## Gloo

XLA gives no access to Gloo's bytes, so the program checks its own messages.

- A float sum cannot be checksummed on its way. So on Gloo an all-reduce is now an all-to-all, a local sum and an
  all-gather. That changes the order of sums, and so the jax engine's last bits.
- A custom call to xxHash would make the XLA backend need Meshcut's C++. The checksum is instead a sum of words, each
  mixed with its position by xxHash's avalanche, which XLA vectorizes.
- XLA may compute a block twice, once for the checksum and once for the message, and round it differently. A permute in
  which nothing moves makes it store the block first. That costs a copy.
- The workers sum their verdicts at the end of each call, so one that was passed bad data cannot report it either.

Gloo's own headers stay unchecked. A flip there aborts, or falls in a field that Gloo ignores; eight changed no result.

## Accelerators, and one scheme for both lowerings

The module for GPUs had no checksums, and an independent review committed a flipped bit on the stand-ins.

| option | |
|---|---|
| append a checksum to each message, as on Gloo | the gathered weights would have to be copied to strip them, and tiles would become stacks |
| a second, small collective beside each | doubles the latency of 1,291 collectives a step |
| add floats on the way, and compare with a sum of sums | rounding hides the low bits, which are then committed |
| **a balance: checksums sent, less checksums received, summed over the mesh** | chosen: messages stay as they are, and one all-reduce of two words checks any number of them |

Only the last was built for GPUs, and it replaced the appended checksums on Gloo. It cannot say which message was damaged, but the old
scheme named no suspect either. A reduce-scatter becomes an all-to-all and a local sum, which also makes its bits independent of the wiring.

The 18B decoder for 512 described H100s, compiled by the review's own script. These are estimates, and nothing ran on a GPU.

| | before | with checksums and reports |
|---|--:|--:|
| XLA's model of a step, s | 2.50 | 2.50 |
| of which waiting | 0.72 | 0.64 |
| roofline over the compiled kernels, s | 2.35 | 2.43 |
| memory, GB | 27.65 | 28.40 |
| sent, GB | 108.74 | 108.74 |
| collectives | 1,291 | 1,445 |

The model's tie is luck: it thinks an all-to-all a little faster than a ring. The roofline's 3.4% is the figure to expect. NCCL needs
buffers for each pair of an all-to-all, which come out of the reserve that no device has confirmed.

## What the first checksums cost

Against commit 3c9765a in alternating runs, with TCP over loopback between all workers. **The machine was overloaded
throughout** (a load of 50 to 170 on 32 cores), so the processor times mean more than the step times.

Processor time of one worker in a native all-reduce between two, as the tenth percentile within each of five runs:

| array | before, µs | after, µs | ratio of the medians |
|---|---|---|---|
| 4 kB | 5.4 to 6.2 | 6.5 to 9.9 | 1.38 |
| 1 MB | 303 to 462 | 329 to 458 | 1.18 |
| 17 MB | 10,400 to 13,700 | 13,600 to 18,800 | 1.27 |

That is 0.06 to 0.2 s of a core for each gigabyte that a worker both sends and receives. Inside a machine only the header is hashed.

Median step of the decoder on `data=2,model=2`, each worker a machine of its own:

| | before | after | ratio of the medians |
|---|---|---|---|
| native, "tiny" | 13.6, 10.2, 14.1 ms | 10.1, 19.0, 18.6 ms | 1.36 |
| native, "small" | 2.85, 3.56, 3.22 s | 3.25, 4.55, 3.53 s | 1.10 |
| jax, "tiny" | 34, 84, 49 ms | 57, 54, 47 ms | 1.11 |
| jax, "small" | 6.58, 7.01, 6.67 s | 6.06, 7.52, 7.82 s | 1.13 |

"Small" sends 219 MB a step, for which the first table predicts at most 0.045 s, or 1.4%. The 10% is within this machine's
noise, but the native engine was slower in all three pairs, so it should be measured again on a quiet machine.
On the jax engine a worker's resident memory for "small" grew from 505 to 573 MB, for the copies.

## The campaign

`flip-bit` changes one bit of a `send` or of Gloo's payload, before the kernel computes TCP's checksum. Every running worker
must abort, and every metric and digest must equal the undisturbed run's. All 18 flips on the native engine and all 8 on Gloo
aborted within 0.05 s. Nine flips in an agent's connection changed no result.

**Not covered:** etcd without TLS, and network file systems. Damage on the way to them is stored, and found only when it is read.
