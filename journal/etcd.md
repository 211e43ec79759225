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
deleted only after the others have committed a write without it, so nothing confirmed depends on it.

## What changed

The code stays, and is confined.

- All of it is in `checkpoint/etcd/`, behind the extra `meshcut[etcd]`. A run imports only `client.py`, so a lab that has
  its own etcd runs none of the rest. That lab must itself never restore one member from a backup.
- Three tests fail when an assumption does. One compares our reading of the WAL with etcd's own figure. One shows that
  plain etcd still loses the entry; when it stops doing so, the comparison can go. One checks that a WAL which cannot be
  parsed is reported. Before, it silently counted as an empty disk.

The costs remain: once the majority is lost, every member must return, and only etcd 3.4.23 has been tested.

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
