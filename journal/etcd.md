# Can etcd's own tools keep an old disk from voting?

A review objected to three things in `meshcut etcd`: it parses etcd's private write-ahead log (WAL), its members compare
logs on etcd's port, and it deletes a healthy member's data on an ordinary restart. The rule that they serve stands: a node
that returns with an old or empty disk catches up before it votes. So the question was whether etcd's public tools and API
can meet that rule. [storage.md](storage.md) has the first design.

## The case that decides it

A and B commit an entry while C is down. Then A and B stop, and A's disk is put back to before the entry. Only B has it.
We played this three times on etcd 3.4.23, and tried each public way to learn that B is ahead.

| option | result | verdict |
|---|---|---|
| Plain etcd: start A and C, then B | the entry was lost 3 times of 3, and B rejoined without complaint | unsafe |
| `etcdctl endpoint status` on B alone | no answer, 3 times of 3: etcd serves no client until it has a majority | useless when it is needed |
| `etcdctl snapshot status` on each stopped member's database | A and B had the same revision in 2 of 3 trials (4 and 4, 2 and 5, 4 and 4), since the database is flushed later than the commit | unsafe |
| `--force-new-cluster` on the best member | not run: it needs to know the best member, and drops entries beyond a commit mark that etcd does not sync | unsafe |
| `etcd-dump-logs` | not run: Debian does not package it, and we would be parsing its text | no better |
| Read the WAL | B ended at 12, and A and C at 11, 3 times of 3 | kept |

We had expected the database's revision to be good enough, since `kill -9` loses nothing that the kernel has. But etcd holds
applied entries in memory for a while, so even a kill hides them.

The comparison cannot be left to Raft either. Its election needs any majority, and A with C is one. Something outside must
hold one of them back, and it needs the end of each log to know which.

## Deleting a healthy member's data

When the others have a majority, a member could keep its disk: have them commit a write, move the leadership so that the
leader forgets how far this member had got, and start. We did not build it. The member cannot tell a healthy disk from an
old one, so an old one would come back under its old identity, with its votes forgotten. The fault test for an old disk
demands a new identity, and etcd's own advice for a member that lost data is also to remove it and add it again. The data is
moved aside only after the others have committed a write without it, so nothing confirmed depends on it.

## What changed

The code stays, and is confined.

- All of it is in `commits/etcd/`, behind the extra `meshcut[etcd]`. A run imports only `client.py`, so a lab that has
  its own etcd runs none of the rest. That lab must itself never restore one member from a backup.
- Three tests fail when an assumption does. One compares our reading of the WAL with etcd's own figure. One shows that
  plain etcd still loses the entry; when it stops doing so, the comparison can go. One checks that a WAL which cannot be
  parsed is reported. Before, it silently counted as an empty disk.

The costs remain: once the majority is lost, every member must return, and only etcd 3.4.23 has been tested.

## Faults during recovery, and damaged disks

An independent review then broke `meshcut etcd` with eight scripts. Two lost a commit, and most of the rest left a cluster that
never came back. We had treated a disk as intact, old or empty, and a rejoin as instantaneous.

**A disk that is lost during another member's rejoin.** While A rejoins, the cluster is B and C, and needs both. If B's disk is
lost then, Raft never has a majority again, though only one disk of three is gone.

| option | verdict |
|---|---|
| Put A's old data back | our first guess, and useless: A's identity has been removed |
| Add the new A as a learner first | only narrows the gap, since etcd cannot swap two members in one step |
| Let the empty B vote under its old identity | breaks the rule that a member catches up before it votes |
| Rebuild the cluster from C, with `--force-new-cluster` | kept |

We had rejected that flag above for two reasons, and both now have an answer. A member that gave up its log says so, which differs from
having lost it: the others committed without it, and it has taken part in nothing since. So if only a minority have *lost* theirs, the best
remaining log has every commit. And before the rebuild we append a commit mark to the WAL, so that etcd drops nothing. It is the only
write that we make in etcd's format. Two lost disks of three still rebuild nothing, since the third may have missed a commit.

**A damaged database.** etcd checksums its WAL but not its database, and answers from the database. One flipped bit in a key made an
export return an older step. Now a member that starts from its disk builds the database again from the WAL. For that the WAL must be
whole, so we turn snapshots off, which also keeps a leader from sending a damaged database to a new member. The cost is that etcd holds the whole
log in memory and replays it at each start. By default it does that for up to 100,000 entries; we have not measured a longer log.
The client also asks the other members for an entry that one lacks or has damaged, which covers a lab's own etcd.

**A member that cannot start.** The obvious rule is that it counts as having no log. That is unsafe: if B of the first example merely has a full
disk, A and C would go on without entry 12. So a log stops counting only if etcd fails *and* the WAL is damaged, not just torn. Every
other failure is tried again for ever. The ports and the directory's lock are checked once beforehand, since no retry cures those.

**Deleting.** Old data is moved aside, and deleted once the member has caught up with a cluster of the same ID whose log is no shorter.
The ID alone is too weak, because a cluster that is founded again at the same addresses gets the same one. So was the length, and
[the entries are now compared](bugs/etcd_deletes_the_last_copy_of_a_longer_log.md).
Our first version filled the checker's small disks, because a WAL file reserves 64 MB. The zeros are now cut off before the move.

With five members, etcd refused to add one while another was down, so a plain restart never finished. We turned that check off, and the
member list for joining now comes from etcd's reply. One gap remains. If two of five have both left and neither has been added again, a
commit needs only two disks, and is lost if both of those are lost before the others return. They now
[take turns](bugs/five_etcd_members_lose_commit.md).

**A backup from just after a rebuild.** The next review lost ten steps with one old disk. We had assumed that every log needs a
second member for its majority, but a rebuilt log names one voter. Restored later, it saw a rejoining member behind it, started, and was a majority by itself.

| option | verdict |
|---|---|
| A member that gave up its log counts as behind nobody | not enough: one that is halfway through catching up has a real log, and is behind too |
| Rebuild whenever any member has given up its log | a power cut during a plain restart would leave one copy, with no disk lost |
| Count the voters in each log, from the WAL's membership changes | kept |

A log with too few voters now never starts in the ordinary way: every member waits, and the best log rebuilds. Terms keep rising
across a rebuild, so an older disk never looks better. The same count cured a stall. A member could not rebuild while its `rejoining` file
existed, which outlasts catching up by a second; now it can once its log has the entry that added it.
A rebuilder still confirms writes alone until the first member has joined it. With three members one disk is already lost then, so losing
the rebuilder's is a second. With five, a power cut while two are halfway through rejoining also leads to a rebuild, which widens the gap above.

The same review ended a run with no disk lost. A member of five retried its addition 20 times, for 90 s, while the others had no majority and
were waiting to hear where its log ended. It now tries once, and goes back to waiting.

## The default name of a log

Runs in `a/run` and `b/run` shared a log, because the name held only the last part of the path. The first fix used the whole
path, and was wrong: a leader and a standby whose directories have different paths each got their own log. An existing fault
test caught that, after it had landed.

| name, for a run with standbys | goes wrong when |
|---|---|
| the whole path | the coordinators' paths differ |
| the list of coordinators | one is replaced, or Slurm picks new ports |
| the directory's name and a fingerprint of the secret | two runs have both in common |

We kept the last, and made its failure a refusal: each machine records in etcd the path for which it uses a name. Two such
runs on entirely different machines are still not told apart. A single coordinator, and `meshcut submit`, use the whole path.

## Moving to new addresses

A disk that was written at another address counted as empty, so a cluster whose machines had all been replaced never started. Now, if every voter's disk is there once and most
were written at foreign addresses, the best log rebuilds the cluster (`deploy/etcd/moving.py`). A majority of the disks would not do, since one of them may be old.
