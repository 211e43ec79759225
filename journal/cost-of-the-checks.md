# What the new checks cost a step

The fixes for late aborts and for memory added work to every step: a checksum every 256 KiB, frames around Gloo's bytes, an agreement at each decision,
a ledger of large allocations, and a look at the kernel's figure for memory. This compares 43807c4 with 29e6ea1, which has them all.

An idle machine with 32 cores held four network namespaces on a bridge, with an MTU of 9,000. Each had an agent with four workers, on the mesh `data=4,model=4`, with a shared run directory.
The capped links had `tbf` at 360 Mbit/s and a queue of 100 ms, in both directions. A run had eight steps and one commit. The figures are each run's median step, in seconds, in the order in which the two commits took turns.

| | 43807c4 | 29e6ea1 | ratio of the medians |
|---|---|---|--:|
| the main job (`benchmarks/scaled_decoder.py`) | 1.406, 1.383, 1.261 | 1.305, 1.319, 1.282 | 0.94 |
| the same on capped links | 3.160, 3.198, 3.117 | 3.251, 3.073, 3.168 | 1.00 |
| the small decoder on the jax engine | 2.400, 2.420, 2.355 | 2.459, 2.433, 2.581 | 1.02 |

The native engine's differences are within the noise. The jax engine, which now hashes its bytes twice, was slower in all three pairs.

No run had a failure. The main job ended with one digest in all twelve runs. On the jax engine each commit repeated its own digest, and the two had the same last loss and norm
of the gradient, but other digests. Several fixes in between change last bits, and we did not trace which one did so here.

The same comparison was made again with b72e954f, whose leases also follow lost data and whose log has heartbeats. Every difference is within the noise.
No run had a failure, and the digests were as above: one for the main job, and one for each commit on the jax engine.

| | 43807c4 | b72e954f | ratio of the medians |
|---|---|---|--:|
| the main job | 1.511, 1.413, 1.278 | 1.347, 1.306, 1.271 | 0.92 |
| the same on capped links | 3.167, 3.211, 3.178 | 3.239, 3.133, 3.130 | 0.99 |
| the small decoder on the jax engine | 2.548, 2.451, 2.385 | 2.434, 2.466, 2.445 | 1.00 |

These jobs have no `while` or `cond`, so the agreements are not timed. Neither are tiny steps, a lost machine, or the proxy before etcd.

## The last fixes

These store products that tie, hash modules that are imported late, and note the links that a job follows. An idle machine with 32 cores ran 8c232e7d and 3fa73701 in turn, from empty caches.
The figures are seconds. Both gave the same plan hash in every row. Digests were not compared here.

| | 8c232e7d | 3fa73701 | ratio of the medians |
|---|---|---|--:|
| planning the 18B decoder | 8.8, 8.4, 9.2 | 10.5, 9.2, 10.1 | 1.14 |
| the same, unrolled | 44.4, 41.7, 60.2 | 50.8, 41.7, 39.8 | 0.94, within the noise |
| training the demo for 300 steps | 7.1, 7.1, 7.1 | 7.0, 7.3, 7.1 | 1.00 |
| resuming it for 10 more | 4.8, 4.1, 4.5 | 4.5, 4.3, 4.4 | 0.98 |

## The fixes of 0.2.0 together

The two versions took turns, three times each, on eight cores of an AMD EPYC. These are the runs' median steps.

| Job | 1bebcaf0 | 0.2.0 | Ratio of the medians |
|---|---|---|--:|
| The small decoder, on 4x2, in seconds | 2.41, 1.87, 1.70 | 2.21, 2.02, 1.80 | 1.08, within the noise |
| The quickstart, on 2x2, in ms | 0.75, 0.69, 0.72 | 0.73, 0.71, 0.68 | 0.98 |
