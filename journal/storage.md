# Shards and the commit log

Times are from `benchmarks/storage.py` on ext4, on 32 cores that were shared with other work (load 10 to 30). Only ratios
within a row mean much.

## Who writes a replicated block

On 64x8, a weight that is split over `model` alone is held by 64 devices. Three ways to write it once:

1. *The first replica writes it.* Then 8 ranks write everything, and a commit waits for them.
2. *Deal leaves out in turn.* That balances many small leaves but not a few stacked ones. It also scatters the tiny
   replicated leaves (norms, counters) over hundreds of files, all of which every worker must open to restore. We saw this
   on paper, and did not build it.
3. *Lay the blocks end to end and cut equal shares, of at least 1 MiB.* Chosen. In the test with nine stacked weights and
   96 norms on 64x8, the largest share is within 6% of the mean, and all the norms are in 2 files.

The shares follow from the shapes and layouts alone, so a commit needs no index: 8 bytes a rank, under 6 kB at 512.

## One checksum for a file is not enough

Resuming on another mesh reads a corner of many shards, and a whole-file checksum would force it to read them whole. So
the header has a checksum for each 256 kB, and the commit has the header's. Step and epoch are left out of the file, so
equal pieces give equal files.

safetensors puts the header first, so we hash and then write, in two passes. We expected that to hurt. Hashing 400 MB took
0.05 CPU-s beside 0.30 for writing it.

| | bare write and sync | save | restore (cached) |
|---|---|---|---|
| 16 workers x 25 MB | 0.140 s, 0.20 CPU-s | 0.157 s, 0.34 CPU-s | 0.019 s |
| 4 workers x 430 MB | 0.68 s, 0.85 CPU-s | 0.99 s, 2.0 CPU-s | 0.16 s |

We also tried, in a throwaway script, 16 x 25 MB, twice alternating:

| | wall | CPU, with the later delete |
|---|---|---|
| buffered (kept) | 0.15 s | 0.35 s |
| buffered after `fallocate` | 0.14 s | 0.26 s |
| `O_DIRECT` through a 512 kB buffer | 0.18 s | 0.11 s |

Direct writes save 0.24 CPU-s a commit, which is 1.5% of 16 cores at a commit a second, and less at the intervals that
Meshcut chooses. But a replaced worker and the copy service would then read from the disk instead of the page cache, and
not every file system takes `O_DIRECT`. `fallocate` is emulated by writing where it is not supported. Neither was worth it.

## A digest that does not depend on the layout

`state_digest` was at first a hash of the commit's checksums, which is free. But the interface says that it compares runs on
one mesh, and two such runs can have different layouts. A hash that survives any cutting has to be a sum over elements. Ours
weights each element's bits by a product of one pseudo-random number for each index, so a piece costs one `einsum`: 0.57 ns an
element, against 1.5 with `@` or `vecdot`, and 0.15 for xxh3. Powers of one number would need no table, but modulo 2⁶⁴ they lose
a bit for each doubling of the distance between two elements. Hashing at the end of a run would have left `status`, and a run
that ends in an error, without a digest.

| one worker's save, at a load of about 18 | writing before, CPU | writing now | the digest |
|---|---|---|---|
| "deep" on 64x8: 38 leaves, 1.1 MB | 3.0 ms | 1.7 ms | 2.1 ms |
| 1,500 leaves of 8 kB | 95 ms | 35 ms | 55 ms |
| 40 leaves of 0.6 MB | 15 ms | 15 ms | 8.5 ms |
| 40 leaves of 10 MB | 970 ms | 725 ms | 104 ms |
| one flat leaf of 25 MB | 12 ms | 12 ms | 32 ms |

Half of a small save turned out to be working out the pieces again each time, and remembering them pays for most of the digest:
at 512 workers a save costs 0.8 ms more, on the saving thread, beside a step of 2 s. The fourth row's difference in writing is noise. A
flat leaf needs a weight for every element, and is the worst case. No run on 64 machines was repeated for this.

We changed our minds about `O_DIRECT` once the step was down to 0.6 s. What counts is the slowest worker, and a save lengthened
the next step by 88, 70 and 87 ms (medians of 14 saves; three alternating runs beside other work). With direct writes it is 68, 40
and 60 ms. Runs with local disks still write through the cache, since they read each shard again at once, and so does any file
system that refuses. Of what is left, 25 ms is the saving thread, and half of that is the digest; most of the rest is the snapshot's copy.

## A log that is never replayed

Entries cannot be deleted, because a paused coordinator could create one again, and we may commit every step. So each
entry repeats the sum of the log, with pointers to the few entries that matter. Bisecting for the last entry was rejected:
one missing file would end the search early, and the run would silently resume from the past. Directories of 1,000
entries are listed instead. In etcd the keys are counted.

| 512 ranks | commit, at first | after 100,000 | opening, after 1,000 | after 100,000 |
|---|---|---|---|---|
| files | 1.0 ms | 1.0 ms | 0.5 ms | 0.4 ms |
| etcd, three members on loopback | 3.1 ms | 3.3 ms | 11 ms | 65 ms |

Retirement rides in the commit's own entry, so a commit is one write. What a collector needs is three values (the epoch,
the oldest and the latest save), and its verdict never changes from garbage to needed. So agents can act on stale news.

After a write with an unknown outcome we do not sync again and call it done, since a second `fsync` can falsely succeed.
The commit is written as a new entry, and readers ignore the repeat.

## Does the crash test see anything?

`tests/store/test_log.py` cuts the power, or fails one operation, at every write and sync of three commits. We planted
nine bugs in turn: each of six syncs removed, a rename in place of the link, and two wrong rules for garbage. Eight were
caught. The ninth needs a writer to die between its link and its sync at the end of a directory, a successor, and then a
power cut. It has a test of its own now.

## Exports against collection

With a commit every step and `--keep 1`, a reader that reads the log and then pins what it found can lose that race for
ever. So it pins *everything*, reads the log, and narrows the pin. Pins are byte-range locks that the collector only
tests. A paused reader blocks nobody, and a dead one leaves nothing behind, which pin files could not offer.

## Copies between local disks

The log does not list where each copy is. It has the placement, as a hint, and the checksum decides. That way making a
lost copy again needs no log entry and no coordinator, and an old disk needs no special case.

Our first guess was that more threads copy faster. For 400 MB between two processes:

| threads | chunk | wall | receiver's CPU |
|---|---|---|---|
| 1 | 256 kB | 3.1 s | 2.1 s |
| 2 | 256 kB | 1.7 s | 1.3 s |
| 4 | 256 kB | 2.0 s | 2.8 s |
| 2 | 1 MB | 1.2 s | 1.4 s |
| 2 | 512 kB, decoded without a copy (kept) | 1.1 s | 1.0 s |

Python reads TLS 16 kB at a time, and the threads mostly pass the interpreter lock around. 360 MB/s a machine is the limit
that remains; on faster links, this path should move to the native transport. The time spent copying counts as a cost of
saving when the commit interval is chosen, because it shares links with training.

Through the real commands, with 430 MB a worker and two agents of two workers on one machine (load 50), a commit with its
second copies took about 5 s. We then deleted one agent's directory and resumed on another mesh, 1x4 after 2x2. The first
step came after 12 s, the exported array that we checked was exact, and workers peaked at 975 MB of a 1,010 MB bound.

## etcd members and their disks

An empty disk is easy to notice, and an old one is not. So `meshcut etcd` does not try: a member that finds the other two
working always rejoins under a new identity. That takes a few seconds on every restart.

At first a member trusted its disk when there was no majority without it, and we wrote that down as a limit. It could lose a
confirmed commit: A and B commit while C is down, A's disk is put back, and A and C elect a leader before B returns. A test now
does just that, and on the old code the stale pair formed a majority.

| option | verdict |
|---|---|
| Wait until all members are there, then start all | not enough: A and C can still win the election, and truncate B's log |
| Start the best alone, with `--force-new-cluster` | not built: etcd then drops entries beyond its commit mark, which it does not sync |
| Note a heartbeat on each disk, and distrust the oldest | misses a disk that is old by less than one beat |
| Compare the ends of the Raft logs, and keep the least out of the election | kept |

etcd says where its log ends only once it has a majority, so we read its write-ahead files: 60 lines, held against etcd's own
figure by a test. The cost is availability. Two members that are down must both return, where one used to be enough; an empty
replacement counts. The test of that case had expected one to be enough, which was the unsafe behaviour, so it now starts both.

An independent review then found two holes in the new code. A member gave up its disk as soon as the others answered a read, when
one of them might still lack a commit; it now first has them commit a write without it. And a leader that wakes from a pause makes
a member with an old disk panic, which ended `meshcut etcd` and left the log down. The member is now started again, up to five
times in a row. The checker's `outvote-etcd` fault met that once in 19 tries.
