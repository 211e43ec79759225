# A lost majority needs every member, and the log in etcd only grows

**How it showed.** [Storage](../../docs/storage.md#running-etcd) and [the journal](../etcd.md) admitted both. Neither has a script, and neither loses data.

**Cause.** Suppose that A and C are up with the same log, and B is silent. Either all three stopped in a power cut, or A and B
then committed more, and A's disk was put back. A and C hold the same logs in both cases, so whatever they do in the first they do in
the second, where going on loses a commit that only B has, with one lost disk of three. So while a disk may be old, no rule can let them
start without B.

The log grows because its entries are never deleted, and because members take no snapshots, whose databases have no checksums.

**Fix.** None is possible for the first. Starting B, on an empty disk if its own is gone, is the operator's word that this is the lost one.

The growth is still open. etcd's own compaction would free nothing, since each key is written once. Deleting retired entries would
let a paused leader create one of them again and believe that it had committed, so the log's fencing would have to change first.
With 20,000 entries of 7 kB, as for 512 ranks, a member took 370 MB of memory and a database of 168 MB, twice what it took with 10,000.
It still rejoined, and the cluster still came back whole after all members were killed. That is 18 kB of memory for each commit, or 0.8 GB a month at one a minute.

**What failed.** Compaction was tried on one member with Meshcut's flags. It was given 2,000 entries of 35 kB, in transactions that also deleted all but the last three, and compacted after every hundred.

| After 1,000 and 2,000 entries, in MB | Database | Heap at the next collection | Write-ahead log |
|---|--:|--:|--:|
| As it is | 44, 87 | 92, 176 | 35, 70 |
| Deleting and compacting | 4, 4 | 93, 171 | 35, 70 |
| The same, with a snapshot every 200 | 4, 4 | 92, 173 | 35, 70 |

So deleting would pass the test, and leave the memory and the write-ahead log growing as before. Only snapshots shorten Raft's log, and then only beyond the 5,000 entries that etcd keeps for followers.
But after one snapshot `wal.count_voters` gave 0 and `wal.is_damaged` gave true, and the database, which has no checksums, can no longer be built again. Those are the guards
against an old disk and a flipped bit. Deleting also has a loss of its own: a backup of a run's shards is exported through the entries of its retired commits.
Each reopens a way to lose data, to cure a growth that loses none, so neither was kept.

**When it is full.** `train` used to say that etcd did not answer, and that most members must be up. It now says that the database is full, and what to do.
`test_a_full_database_loses_no_commit_and_says_what_to_do` fills a small one, and finds the commit there after a restart of all members too.

**Test.** `test_two_members_cannot_know_whether_the_third_has_a_commit_that_they_lack` in `tests/commits/test_etcd.py` builds both cases.
`test_the_entries_of_retired_commits_leave_etcd` is expected to fail.

**Cost.** Nothing has changed but that message.

**Since then** [retired entries are deleted](../log-compaction.md), and that test passes. There is [no quota](k25_full_etcd_commits_nothing_more.md) either.
