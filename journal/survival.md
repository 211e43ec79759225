# A run survives the loss of one failure domain, or the user says that it need not

## The problem

On local disks each shard was in two failure domains, but the commit log was only in etcd. With two racks, one has two of etcd's three members. Its loss left a whole copy of every shard on the other rack, and no
command could read them. `submit` warned of that, and of hosts that share one drive. Two more rows of lost work were alike: a restart with no room for a second save, and a pod that began a run on a bare mount point.

## The options

| Option | What it gives | Verdict |
|---|---|---|
| Refuse fewer than three domains | Nothing is lost unannounced | No. Two racks are a common lab, and they hold all that is needed |
| Force a new etcd from the one member that is left | No new files | No. That member may have missed the last commit, and nothing fences the other two |
| A receipt of each commit on the leader's disk, as in 0.2.0 | An export, if that disk is left | No. The leader is in the lost rack half the time, and a receipt cannot be resumed |
| Receipts on every machine | Exports from either rack | No. A log that is rebuilt from receipts lacks the bars, the audit, the older commits and the records that forks compare |
| Send the entry to the machines *before* etcd takes it | No moment at which etcd is ahead | No. A fenced leader's entry would then be in the copies, and its successor deletes that save |
| **Copy the log's own entries to every machine, after etcd has taken them** | The same reader opens the copy, and a restored log is the old one | Yes |

The last three were reasoned out, and only the chosen one was built.

The copy is an SQLite file. A file for each entry would take two syncs apiece when a new machine catches up with a long log. Packs of entries would need merging, whose cost grows with the kept commits.
SQLite also makes a seal atomic with respect to a write by another process.

## Why no confirmed commit is lost

A commit is reported only once `copies` domains have synced its entry. A restoration must hear every machine but those of `copies` − 1 domains. The two sets meet, so the longest copy that is heard has the commit.
The machines that were heard are sealed before they are read, so the old leader cannot reach `copies` domains again. The restored log skips a million entries and generations, so none of its shards' folders can have an old one's name.

Three things were missed in the first sketch.

- **Collection ran ahead of the copies.** With `--keep 1`, step N + 1 lands in etcd and its leader dies. The successor retires N, and then etcd is lost: the copies name N, whose shards are gone. So until a commit is confirmed, each disk keeps its own copy's latest commit.
- **A stale copy does not know who came later.** Its placement names a and b, while the run has gone on with a and the spare c. So `submit --hosts` stores the list of all hosts with the log, and all of them count.
- **A log that has gone back must not overwrite the copies.** A copy that contradicts the leader is replaced only by a log with a later commit, which takes `--from-step`.

One more was found by a test. The hosts in the submitter's note count too, and the note gains the new etcd's hosts before the log is restored. So fresh hosts in place of a lost rack blocked the restoration. Only noted hosts that do not answer count now.

With the copies, etcd no longer needs three members to be safe. A run on two hosts, or on the one that is left, has a single member. The cost of the copies is one more round trip and a synced write for each commit, which has not been measured.

## Why `train` does not restore the log by itself

A machine that was down while others joined has a copy that looks complete, and lists only the machines of its day. Only the user or the launcher knows which machines there are. `submit --hosts` knows, and restores with no
further command. A run that was started by hand needs `meshcut restore --from`, whose list is that knowledge. For the same reason an export does not turn to its own disk's copy when etcd is merely silent.

## What is refused

`refuse_unless_survivable` judges the copies, the domains, the mesh and the room, for `train`, `submit` and Python.

- **Hosts that are guests of the submitting machine, on its own drive, count as one machine.** They get a warning, and need no flag. Such a run is exactly as safe as a plain `train` there, which needs none, and containers on one
  workstation are how people try `--hosts`. One drive elsewhere, or one declared domain, is refused.
- **Shared storage is not judged by domains.** A directory on the leader's disk may be a file server's RAID or a laptop's, and nothing tells which. The user has chosen it as the place that outlasts the machines.
- **Room** is judged before the first commit. Later a refusal would end a requeued job that could go on, so a planned restart waits for room instead. The other side of that is [a run that waits under a quota](bugs/change_of_shapes_never_passes_in_a_bucket_with_a_quota.md), and it now says to give `--survive 0`.
  A machine that is being drained cannot wait: it leaves after four tries, and the run is then as exposed as after a crash. [Nothing else can hold the bytes](bugs/restart_with_no_room_cannot_outlive_its_base.md).

## Who creates a run

A pod used to guess whether a directory was a bare mount point, from its file system, its emptiness and `/proc/self/mountinfo`. A mount point on a second disk defeated all three. Now no pod creates a run in a node's directory:
`submit` does if it has the volume, and otherwise the user runs `meshcut init`. So a Job from `--dry-run` needs that command too, which `pod_trains_the_images_job_instead_of_the_volumes` did not expect.

A claim or a bucket cannot be bare, and the submitting machine often cannot reach it. There `submit` has the first pod 0 run `init` for it, and never a replacement. A separate pod for that would run just as once, and be a fourth object to schedule and to clean up.
Under Slurm, `submit` creates the run. A script that the user gives to `sbatch` does so only in its first allocation.

## Tests

tests/deploy/test_lost_domain.py destroys either rack under `submit --hosts`, and tests/runtime/test_survival.py the leader and all of etcd in a run that was started by hand. tests/commits/test_log_copies.py has the fencing, damaged copies and seeded histories.
