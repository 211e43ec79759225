# Keeping a run in a bucket

## The problem

Rented machines have no shared file system, and their disks vanish together, so local disks with etcd do not protect them. The runtime also asked which
storage it had on about 30 lines, so a third kind would have added a branch to each.

## The design

**One `Storage`** (`commits/storages/`) has the log, the shards, the locks and a few properties. The runtime still passes etcd's settings along, and
three lines still branch on them: one starts an agent's copy service, one compares two coordinators' logs, and one words a message.

| Question | Chosen | Rejected, and why (none of these was built) |
|---|---|---|
| The log's keys | A directory's own names, so two listings find the last entry and a run can be copied either way | Numbering downwards needs ordered listings, which not every store has |
| Locks | Leases that are watched for a renewal | An expiry time compares two machines' clocks |
| Events | One `events.jsonl`, replaced by compare-and-swap, and sealed into segments | An object for each machine leaves readers to merge 512 of them |
| An outage | The save waits in the worker, and counts as a stuck disk, so a spare can take over | Failing the save would end a run whose last save met a 10 s outage |
| Errors | Only the status and the store's code | Redacting obstore's text: it quotes URLs and bodies, which may hold tokens |
| The cache of tokens | One direct-mapped file with a checksum in each slot | LRU needs an index and a lock |
| A corpus's identity | ETags | Hashing every byte would download it on every machine. So a copy of a corpus may count as other data |

**Uploads take no memory.** For 400 MiB, the high-water mark rose by 1 MiB when obstore was given views of the array, and by 6 MiB when it was given copies
with one part in flight. Importing and first using it took 9 MiB, and a download 3 to 4. `train` adds 32 MiB to `process_bytes`.

## The three storages

`python -m benchmarks.storages . --steps 0` at ae216c96, on 32 quiet cores of an AMD EPYC. The state is 4 GB, on 8 workers under two agents. MinIO, etcd and all directories
share one disk and loopback. The three ended with one digest. A restore also counts connecting, and putting the state on the device.

| | commit, s | restore, s | a worker's peak, MB |
|---|---|---|---|
| 8 plain obstore processes | 1.97, 2.02, 2.12 | 0.75, 0.74, 0.75 | |
| bucket | 2.42, 2.03, 2.10 | 1.01, 0.92, 0.92 | 1,290 |
| shared directory | 1.59, 5.41, 7.38 | 2.21, 1.46, 1.55 | 1,279 |
| local disks, two copies | 9.76, 17.89, 9.54 | 1.70, 2.14, 1.78 | 1,279 |

A commit reaches 81% to 101% of the plain client's rate, and a restore 74% to 82%. The last two rows say more about this disk than about the designs: its speed varied,
local disks wrote to it twice, and a directory's shards bypass the page cache. We recommend the bucket because it has the fewest parts and survives the most.

## The cost of commits at the default interval

A bucket's interval is 200 times a save's measured pause and processor time, the client's threads included, which should give 0.5%. The others aim at 2%, since their saves are not billed.

**The first benchmark never finished, but nothing hung.** Its 16 workers took 4.3 s a step on three cores, and committed every 40 s. Three storages of 200 steps would have taken 43 minutes, and it printed
nothing meanwhile. It also compared the mean of all steps with that of the quiet ones, and a busy host drifts by more than the 1% that was sought. It now shows its progress, keeps the same state of about 470 MB
with steps of 0.27 s, and compares the steps during each save with their eight neighbours.

These are single runs of two workers under two agents, on three cores of a busy host. The errors are standard errors over the commits. The first three rows ended with one digest.

| | steps | commits | interval, s | a commit costs, s | share of the time |
|---|--:|--:|--:|--:|--:|
| shared directory | 320 | 11 | 9 | 0.14 | 1.6 ± 0.2% |
| local disks, two copies | 320 | 4 | 32 | 0.57 | 2.2 ± 0.6% |
| bucket, with MinIO on the workers' cores | 320 | 2 | 72 | 0.77 | 1.7 ± 0.2% |
| bucket, with MinIO on a core of its own | 1,300 | 7 | 60 | 0.41 | **0.62 ± 0.15%** |

The last row is `python -m benchmarks.storages . --gigabytes 0 --workers 2 --steps 1300 --store-cores 1 --storages bucket`. It meets the target of 1%, and a real store does not run on the workers' cores.
The third row misses it. Its two commits fell into 88 s, and over their interval they would cost 1.1%.

With 16 workers that each have a core, and MinIO on eight more of an idle Zen 5, 25 commits in 600 steps cost **0.44 ± 0.04%**. That is one run. Two earlier attempts were cut short by their time limits, and gave no figure.

The interval does not allow for workers that share a core. In the first benchmark's crowded run a commit took about 1 s in 40, as read from its events, with MinIO on those cores too.

So the bucket takes the least time, because it commits least often. A failure then loses 30 s of work on average, against 4 s in a shared directory. We still recommend it for several machines, for what it survives.

## What went wrong

- **Restores missed the target at first:** 64% to 70% at d852998c (1.17, 1.17 and 1.00 s). Workers give blocks over 64 KiB back to the system at once, so each chunk of a download
  faulted its pages in twice. Under that setting, reading 400 MiB took 182,000 faults and 0.79 core-seconds, against 3,000 and 0.23. It is now suspended during a restore.
- **obstore panics** if an upload's iterator makes a request, as the check of ownership does. The content is now read on another thread.
- **The checker's 103 faults on a bucket** (25 runs on two cores) lost no commit and changed no bit, but had three finds.
  1. With 0.5 s a request, a commit outlasted a stall limit of 15 s, and the leader stepped down. It made some 35 requests in turn. Shards are now checked all at once.
     About 17 requests remain, by reading the code, so a store that takes several seconds for each can still make a leader step down.
  2. The driver stopped a run 0.6 s before the commit that would have moved a slow machine's ranks. It now waits for the move.
  3. Workers held up to 9 MB more than `peak_bytes` plus an idle worker that had no client loaded. They stayed within `process_bytes`. The idle worker is now measured on a bucket too.

  The three runs then passed. The other 22 were not repeated.
- **A clock that is a day wrong** blocked commits, since the store refused its signatures. The client [now takes the store's time](bugs/k38_wrong_clock_blocks_commits.md).
- **An independent review found two waits of the wrong length.** A small shard's upload was repeated through an outage with no new check of ownership, and so replaced a committed shard
  of a run that had been started in the emptied URL. Now the whole save is repeated, as for a large shard. A conditional write would also stop a paused worker, but obstore has none for
  uploads in parts. And an export gave up on its pin after 2 s of throttling, so that its commit was collected. It now waits as long as for a read.
  That only narrowed the gap between a check and its request. The run's identifier in each shard's name would close it, but changes the stored format. The generation is in the name already,
  so a run in a bucket now starts from the time in milliseconds. The price is a long number in its events. A random start came first, and failed: a late shard of a higher
  generation looks like a log that has lost entries. A clock that is behind the earlier run's can still cause that refusal, but loses nothing.
- **`TokenFiles` left out a folder's subfolders in silence,** since a listing of objects shows no folders. It now looks for them, and refuses them as on a disk.
- **obstore panics at malformed variables,** such as an endpoint with no scheme or a key with a line break. Those are now checked and named. An endpoint with a bad port
  passed that check and still panicked, so any panic is now a refusal too.
- **The checker's idle worker on a bucket came from a run with faults,** which held 150.6 MB. It now has a run without any, which held 148.3 MB, at a later commit.
  In one campaign the heavy run's workers then stayed 1.4 MB under their bound of 213.7 MB.
