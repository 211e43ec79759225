# Starting a cluster with one command, over SSH or on Kubernetes

## The problem

Without Slurm and a shared file system, three machines took seven commands, and three more to export. Two things also stood in Kubernetes' way. SIGTERM to the leader ended the whole run,
so draining one node would have. And Meshcut refused the modes that a kubelet gives to secrets and volumes.

## The design

`deploy/roles.py` says once which machines are coordinators, what each runs, and how large a machine that takes. A launcher only starts those commands, and starts them again.
None of the rejected options below was built, unless it says so.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Does `--hosts` stay in the foreground? | Yes. Each host's command lives while heartbeats come on its standard input. So Ctrl-C, a killed command and a dead link all take one path | Detaching needs a way to find and stop the run later, and something on each host to restart it. The price is that the run stops with the submitting machine |
| The secret | On standard input, and then in a memory file | A file on the host stays behind after `kill -9` |
| A host's address | The server's end of `SSH_CONNECTION` | The name given to `ssh` may be an alias, or a public address that the host cannot bind |
| Shared directory or local disks? | One host keeps a file there, and the others look | The file system's type says nothing about who else has mounted it |
| `status` and `export` on local disks | A note lets them start etcd and `serve` for as long as they need | Leaving etcd running breaks the promise that no process stays |
| etcd's port | A hash of the run's path | A free one is forgotten with the submitting machine, and the members' logs name it |
| When has a Job failed? | A coordinator reports an error while no other listens, as under Slurm | Failing on exit code 1 lets one bad node end the run. A small `backoffLimitPerIndex` ends a long run for its ordinary losses |
| When is it complete? | With the first coordinator, by `successPolicy` | A pod that is replaced after the end would wait an hour for a coordinator |
| The secret's mode | 0440, with root's group added | 0400 shuts out an image that does not run as root, and `fsGroup` changes every file of a claim |
| Open volumes | In a pod, the top of a mount may be open | Trusting everybody would also accept a stranger's folder in a shared `/scratch` |

`podFailurePolicy` has a price: Kubernetes then replaces the pod of a silent node only once that node is deleted. A spare covers the gap.

## Measured

These are single runs of a tiny job on three hosts, all on three cores of one busy machine.

| | |
|---|--:|
| From the command to the first step, with an empty cache | 15.6 s |
| From the last commit to the command's exit | 0.4 s |
| From freezing the leader's `ssh` to its commit | 28.6 s, with no step lost |

## What went wrong

- **The first hand-over cost two recoveries** (0dd93b8d). It let the machine's agent leave first, as any drained agent does, and then the coordinator. In between, that leader gave the ranks to a spare,
  only to end the new generation too. It then waited 2 s for agents that had no reason to hang up. Steps paused for 5.0 s. Now the leader commits and goes first, and the tests' drains show one abort.
- **A host could not be replaced.** With a new address among `--members`, `meshcut etcd` added the new member and kept the lost one as a voter. Two of four are no majority, so the cluster stopped for good.
  A newcomer now takes the place of the one voter that is neither listed nor listening.
- **Our first guess at that failure was wrong.** We blamed the pause while etcd's third member rejoins, and waited for it (9f4b1e41). The test then failed later, and showed the real cause. The wait stays, since that pause is real too.
- **The submitting machine is often one of the hosts,** and Debian resolves its own name to 127.0.1.1. The others would have waited for a coordinator on loopback. No test could see it, because all their hosts are on loopback.
  We found it by reading. Such a host now gives the address from which it reaches another.
- **The tests first ran 600 steps with 200 commits each,** which took over 80 s side by side on three cores. They now run 240 with the default interval.

## What an independent test found

| Find | Cause | Now |
|---|---|---|
| Hosts with a stale helper module trained to another digest, and exited with 0 | Only the job's own file was compared | The trial lists every module of the user's, and the coordinators' copies are compared |
| A comment added to the job, and then one lost connection, stopped the run for good | The restarted coordinator read the edit, and the running one refused it | Coordinators get the submitted text. Refusing edited files would have ended the run instead |
| Two submissions 2 s apart took the lead from each other every 15 s or less | The trial only looks for locks, and those of coordinators are shared | The command holds a lock of its own |
| 2 of 32 hosts behind one `sshd` were refused | It drops some callers while ten are logging in | Those are asked again, four at a time. Asking all so slowly would cost large clusters minutes |
| A secret key that begins with `/`, as one base64 text in 64 does, did not reach the pods | It was taken for a path | It is a path only if it exists |
| `RemoteCommand` in a user's configuration made every host fail | `ssh` takes only one command | It is set aside |
| A dry run failed after 33 s if the bucket was not at hand | The trial read the commit log | It plans a new run, so it no longer shows whether a resume would be refused |

## What has never run

A kubelet, a scheduler, the cluster's DNS, the image, GPUs under either launcher, and SSH between real machines. Nor has either launcher run more than three machines at once.

## One record, and one program for each node?

A review counted 53 bugs in three launchers that seemed to solve one problem three times. It proposed one record that `submit` writes, and one node program that reads it.
`deploy/` had 6,111 lines, and we read the launchers to find what such a program would replace.

| Part | Lines | What it does |
|---|--:|---|
| `etcd/` | 1,657 | Is no launcher |
| `roles`, `mandate`, `variables` | 545 | Was shared already: the commands, the run's id, the project's copy, and the refusal of an empty mount, which had been the three launchers' common bug |
| `ssh/` | 1,833 | Surveys the hosts, places and runs etcd, reaches a run for `status` and `export`, and dials again |
| `slurm/` | 1,522 | Writes the script, requeues, counts allocations, and asks for the nodes that hold the shards |
| `kubernetes/` | 554 | Writes the manifests, and checks the image and the volume |

About 70 of the last 3,909 lines were written more than once: giving a command its code, its mandate and its port, choosing that port, and parsing the flags of a script or a manifest.
The rest of each node program is the answer to *when must the command stop, and who starts it again?* That is a silent connection under SSH, a later allocation under Slurm, and a kubelet's signal in a pod.

| Option | |
|---|---|
| One record, `Orders`, and one function that starts its command | Built, in `deploy/orders.py`. SSH and Slurm send that record with a few fields of their own, and a pod makes it from its arguments and its Secret. **It is 25 lines longer** than the three copies were, since a module needs imports. What it buys is that a new thing for coordinators is passed on in one place |
| One program with three ways to stop | Not built. It would be the three programs again, as subclasses |
| A file in the run's directory in place of the flags | Not built. The batch script and the manifest are documented as editable, and under SSH the hosts may share no directory |
