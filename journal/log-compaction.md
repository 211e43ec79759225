# Keeping etcd flat

Nothing was ever deleted from the commit log, because a paused leader could create a deleted entry again. Each member of `meshcut etcd` grew by 18 kB of memory
for each commit of 512 ranks. Three things grew, and each needed its own cure: our keys, etcd's history of deleted values, and Raft's log.

## Fencing

| option | verdict |
|---|---|
| Replace old values by empty ones | The keys still grow. |
| Create entry N only if N − 1 exists | A kept commit leaves a hole after it, just where its own leader would write. |
| One key that holds the floor | A late compaction of a stale leader could lower it, unless that had a condition too. |
| A key for each floor, and a condition that none lies above N | Chosen. The highest counts, so a late one does no harm. |

A stale leader used to learn of its successor by reading the next entry. That entry may now be absent, which looked like still leading, or like a log
that had gone back. So an absence is checked against the floor. If the floor is beyond all that the reader has seen, it is behind, and otherwise it has found damage.

## What goes

Walking the kept commits to list what they need would stall a commit for seconds once `--keep-every` has kept thousands. Instead a sweep reads 96 old entries for each 32 new
ones, and judges each by itself and the one after it. The records of the run, its placements and its rollbacks stay for good, which made the rule five lines long.
A placement of 512 machines is roughly 50 kB, so a run that changes machines very often still grows. The data audit needs nothing old: each commit holds its chain's marks.

A test plays one random history on files and on etcd, and compares every answer. `python -m tests.simulation --compacted` compacts at every commit, with deletions that land late.

The price is that `export --step` can no longer read a long retired commit from a backup of its shards, since the checksums have gone with its entry.

## Raft's log

[Snapshots were off](etcd.md), so that the database, which has no checksums, could always be built again from the write-ahead log (WAL). With them on, three things had to be replaced.

- The database at a start is now a copy that the supervisor stored after the last snapshot, with etcd's own SHA-256, and the WAL goes on from there. For the second or so before that copy exists, it is the live one.
- The voters and the member's own address are read from the snapshot, which has a checksum.
- The hash that tells a cluster from an earlier one at its addresses is agreed through a key, and noted in a file. Without it every restart would have left a `kept-TIME` folder.

One protection is lost. A member that rejoins is sent the leader's database, so a bit that flips there under a running member can reach a second. Comparing the members' databases before a rejoin would close that, and was not built.

## Result

`benchmarks/saves.py log`, with one member and commits of 512 ranks, in one run on a busy machine:

| commits | 20,000 | 40,000 | 60,000 | 80,000 | 100,000 |
|---|--:|--:|--:|--:|--:|
| database, MB | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 |
| whole directory, MB | 193 | 193 | 193 | 193 | 193 |
| etcd's memory, MB | 124 | 137 | 143 | 154 | 133 |
| opening the log and listing its commits, ms | 50 | 55 | 39 | 36 | 56 |

`status` still reads one entry for each kept commit, which shows under `--keep 0`.
