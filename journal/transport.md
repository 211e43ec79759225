# The transport

Figures are from one shared machine of 32 cores, at the load given, unless they say "four machines". Compare only within
a table. `benchmarks/collectives.py` alternates its variants within one run.

## One geometry, and no list of collectives

The obvious design has a routine for each collective and a fallback for the rest, and then each needs a staged form, an
uneven form and a two-level form. We instead cut what devices want into pieces with one owner each, and give every
transfer the same three phases: combine, fetch, spread. C++ sees only "send these strided boxes" and "fill this box from
these terms". The same pieces give `sent_bytes`, which therefore matched the measured bytes exactly at 16 and at 512 workers.

We first meant to stage a collective by rewriting it as several Transfers over a reshaped array. That sends padding when
blocks are uneven, and the two-level order of a gather leaves a device holding blocks that are not adjacent. Lists of
pieces have neither problem. We did not build it.

Two things went wrong.

- Listing all pieces took 1.3 s for an all-to-all among 512 of 4,096 devices, and every worker would have done so. A worker
  now lists only those that it holds or wants (11 ms for 512 peers), and the even all-to-all has a closed form.
- A piece's owner was always the replica that agrees with its holder. For `[n/(x,y)] -> [n/y]` on 64x8 only 8 of the 64
  replicas then own anything, and the worst device sent 954 MB for a block of 134 MB. A planning regression found it. Such
  pieces are now cut into equal shares, and the worst device sends 134 MB. Of 4,508 pairs of layouts on a 16x4x8 mesh, 60
  still have a device that sends more than its two blocks together, the worst 3.2 times. We left those.

## How many devices meet in a round

64 workers on 4 cores over loopback TCP, 16 kB, two runs at loads of 70 to 170. Milliseconds, and in brackets without waits:

| devices in a round | connections | all-gather | all-reduce |
|---|--:|--:|--:|
| 64 | 63 | 56, 54 (0.9, 1.2) | 103, 106 (3.1, 3.1) |
| 8 | 14 | 20, 20 (0.21, 0.22) | 23, 26 (0.31, 0.45) |
| 2 | 6 | 14, 16 (0.07, 0.08) | 16, 16 (0.15, 0.11) |

Pairs win here, where a round trip costs nothing. Between machines each round cost 0.6 to 0.9 ms, and pairs need 12 for
this all-reduce where eights need 4. They also round `bfloat16` six times and not twice. We chose 8.

## Rings, or reading the peer's memory

A ring costs two copies. `process_vm_readv` costs one, but the sender must wait until the reader has come. What one layer
of decoder "small" moves on 4x4 (25.9 MB a worker), 16 pinned workers, load 6:

| | ms | without waits |
|---|--:|--:|
| loopback TCP | 31.4 | 14.8 |
| rings | 12.0 | 6.7 |
| rings, and long runs lent | 8.8 | 4.5 |
| the same, sleeping at once | 10.5 | 4.7 |

That is 70 ms for the step's eight layers. With the small messages of "deep" on crowded cores it was the other way round:
rings took 0.79, 0.85 and 0.91 of the time in three runs at loads of 50 to 95. So only messages of 128 KiB or more are lent.
Mapping XLA's arena into the peers would save the system call too, but their pages would count in every worker's `VmHWM`.

Lending has a hazard of its own: an aborted sender frees memory that a peer is reading. The sender sets a flag first, and
the reader checks it after each copy. With the flag taken out, the test of random aborts fails.

## Spinning

We expected spinning to hurt where workers outnumber cores, and wrote a rule that cut it to 50 µs there. The same layer
benchmark with 16 workers a core, load 34:

| spin, with `sched_yield` | none | 50 µs | 2 ms | 20 ms | 200 ms |
|---|--:|--:|--:|--:|--:|
| ms | 60.7 | 52.1 | 45.9 | 44.2 | 47.2 |

A yield is cheaper than a sleep and a wake-up. The rule went (ee2d4f9), and it is 2 ms everywhere. Sleepers wait in `poll`
and not on a futex, because one round can involve TCP and shared memory, and a Unix socket also reveals a death.

## Telling a cut link from a busy peer

Heartbeats inside the data stream queue behind data that nobody is reading yet. A second connection proves nothing about
the first. So we watch the kernel's count of segments received on the data connection itself, with keepalives every
second. The peer's kernel answers however long it computes and however crowded it is. A paused process is left to leases.

- Two workers that both wait for a third fill each other's windows, and TCP then backs off for longer and longer. Silence
  therefore counts only once we have read all that arrived. Without that rule, a peer that computes for 15 s causes a
  false alarm. With it, 100 s passed.
- Retransmission backs off too: an outage of 3.6 s was reported as a cut of 5 s. With `TCP_RTO_MAX_MS` at one second the
  same collective finished after 4.6 s. Kernels before 6.15 lack the option, and lose a few steps to such an outage.

An aborting worker does not close its connections. That would spread the news faster, but everyone would blame a neighbour.

## Tuning TCP: nothing kept

On 64 machines some of this did pay: see [cluster.md](cluster.md) and [streams.md](streams.md).

Four machines of 4 cores, all sending to all in bursts of 12 MB, MB/s out of each. The first probe said that the default
congestion control, BBR, gave 115 and Reno 215, three times out of three. It reused its connections, and a connection keeps
its luck. With fresh ones for each sample, mean and range of 14 to 16:

| streams between two machines | congestion control | least retransmission timeout | buffers | MB/s |
|--:|---|---|---|--:|
| 4 (ours) | BBR | default | default | 154 (96 to 243), again 151 |
| 4 | Cubic | default | default | 118 (77 to 208) |
| 4 | Reno | default | default | 119 (89 to 174) |
| 4 | Cubic | 20 ms | default | 137 (92 to 173) |
| 12 | BBR | default | default | 90 (47 to 130) |
| 4 | BBR | 20 ms | 128 KiB | 167 (121 to 220) |
| 12 | Cubic | 20 ms | 128 KiB | 187 (133 to 258), again 194 |

These links drop packets when their queues overflow, so more streams hurt unless windows are small. The best row gains a
quarter, but triples the connections and would throttle a fast link. On the real step, small send buffers gave 1.51 and
1.56 s against 1.32 s for the defaults, in single runs. The defaults stay.

## Do the tests notice?

Four planted faults together (no flag before freeing, no wait for the background thread on abort, a late lease check, and
counting silence with a full window) failed seven tests, among them both sanitizer runs. One test that should have failed
did not: the reader was also waiting for its own loan to come back. It now sends one way only, and fails as it should.

In the cache, sums run at 27 GB/s of terms for `float32`, 11 for `bfloat16` and 1.5 for `float16`, whose conversions are not vectorised.
