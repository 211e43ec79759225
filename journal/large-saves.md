# Large saves on local disks

An independent review found that a commit of 4.3 GB with two copies ran at about 200 MB/s, and that a step of 0.1 s then stalled for up to 5.7 s.
The targets were 800 MB/s, or 40% of the disk's synced rate, and a longest step of 2.5 times the median. **The rate is missed, at 353 to 517 MB/s, and the longest step met its target in one run of three.**

## The roofline

Two copies on one host are written twice, so the limit is half the disk's rate. These are single runs on three cores of a busy machine, with ext4:

| part | MB/s | core-seconds a GB |
|---|--:|--:|
| copying the snapshot, one thread | 12,900 | 0.08 |
| XXH3 of the strips; the replicas' hash is one more such pass | 21,000 | 0.05 |
| the digest; of a flat leaf | 5,100; 880 | 0.19; 1.13 |
| writing and syncing through the page cache | 830 to 2,500 | 0.4 to 2.8 |
| the same with `O_DIRECT`, by 512 kB; by 8 MB | 2,400; 3,300 | 0.11; 0.03 |
| reading, cold; with `O_DIRECT` | 1,700; 5,500 | 1.2; 0.02 |
| Python's TLS, both ends, one stream or two | 880 to 1,050 | 1.9 |
| plain TCP, both ends; AES-GCM, one end | 1,800 to 4,100; 8,600 | 0.55; 0.12 |

So the cost was TLS, which Python handles 16 kB at a time under the GIL, and the page cache. This kernel has no TLS of its own. Calling OpenSSL
from C++ would need its symbols, which some builds of Python hide. So TLS carries a key, and the data goes in records of 1 MiB through `cryptography`'s AES-GCM. No C++ was needed.

## What each change gained

Writing and copying two shards of 268 MB in one process, three times in turn:

| | MB/s | core-seconds a GB |
|---|---|---|
| before | 272, 212, 200 | 3.9, 5.6, 5.9 |
| direct I/O alone | 215, 275, 285 | 4.1, 3.7, 3.5 |
| streams alone | 520, 472, 431 | 2.0, 2.8, 2.7 |
| both | 480, 526, 541 | 2.0, 1.7, 1.7 |

On a quiet machine of 32 cores, `benchmarks/saves.py large` gave these rates for the two commits of each run. The disk took 2,300 to 3,300 MB/s.

| | run 1 | run 2 | run 3 | longest step over the median |
|---|---|---|---|---|
| 16419c2a | 268, 411 | 371, 387 | 434, 640 | 6.2, 1.9, 2.1 |
| 440247f0 | cut off at the limit of 130 s; the others took 104 to 130 | 791, 452 | 557, 810 | 1.5, 1.5 |

That job's step took 0.5 s, which flatters the last column. It now has no metric and takes 0.05 s. The snapshot's copy alone then made one step 3 to 4 times
as long, and once 8. Two changes followed:

- The snapshot is copied on four threads. One run on three busy cores gave 2.7 times the median.
- The agent's buffers are in huge pages. We had measured the roofline with those and built without them. Bare writes of 4 MB took 3,400 MB/s with them and 1,570 without.

With both, the benchmark ran alone on [a quiet machine of 32 cores](cpu-step.md#on-a-quiet-machine), where the median step was 0.11 to 0.12 s. Each export was right.

| | the two commits, MB/s | the disk, MB/s | the slower commit's share | longest step over the median | export, MB/s |
|---|---|--:|--:|--:|--:|
| 43de503b | 490, 353 | 2,283 | 15% | 2.6 | 429 |
| 43de503b | 517, 371 | 2,370 | 16% | 1.8 | 477 |
| 0a223cc0 | 413, 397 | 2,046 | 19% | 3.4 | 325 |

These rates are below 440247f0's, and within 16419c2a's range. But the job differs, this disk was slower, and neither commit ran on this machine, so they show neither a gain nor a loss.

A worker still writes through 512 kB, at about 0.9 GB/s, because its memory bound allows no more. And a shard is copied only once it is written, so the two never overlap.

## Elsewhere

- **A drain** of 800 MB took 3.7 and 3.7 s, against 5.6 and 3.9 s for 850 MB before, on three busy cores. That is no clear gain. About 2 s of it is copying, and the rest is the last commit, the spare's start and the exit.
- **An export** from local disks now streams large ranges too. One of 2.15 GB ran at 420 MB/s on three cores. It had run at about 210.
- **A cost:** all but the first 32 MiB of a shard now bypass the page cache, so a replaced worker reads them from the disk. That was not timed.
- **Slow links.** With four shards at once through a shaped loopback, copies used 90 to 95% of 20, 100 and 1,000 Mbit/s. Behind a queue of 5 s at 20 Mbit/s, a small message's worst round trip was 141 ms, against 94 ms with the earlier two at once. The send window was left as it was.
- **4,096 shards.** `benchmarks/saves.py shards` gave 658 and 566 µs a shard for an export at 512 and 4,096, and 0.2 s to heal one machine at either size. Listing a shard's machines grew from 31 to 117 µs, and was left. The leader's check on 32 threads grew from 140 to 650 µs, which we put down to the GIL. It now takes threads only if its first reads wait, and was not timed again.
