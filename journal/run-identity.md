# A run's identity, and refusals that change nothing

## The problem

An independent review gave an agent the directory of another run of the same sweep. The agent's only check was that the
directory's log had the same `plan_hash`, which every seed shares. Its workers then overwrote the other run's commit, whose
save had the same generation and step, and `train` reported a commit of which half the shards were elsewhere. Neither run
could be exported. The checker had never given a machine a wrong directory, so 1,400 injected faults had not shown it.

Thinking through the class gave more cases than that one:

| The directory is | What went wrong |
|---|---|
| a copy of the run's (`cp -r`, a snapshot) | a false commit; any identifier in the files is copied with them |
| a copy that was resumed | the same, and both use the same generation numbers, so one overwrites the other |
| swapped or unmounted during the run | the same, after any check at the start has passed |
| another run's, on a local disk | no check at all: the agent replaced `etcd.json` and collected the other run's commits |
| a standby's own, and a copy | it reported the leader's last commit as its own |
| reused for a new run, while an old agent lives | the agent's higher generation ended the new run as "taken over" |

With local disks, two runs that share a secret and a range of ports could also push shards into each other's directories.

## Options

None of these was a matter of speed, so they were judged by the cases above.

1. **A random identifier in the log, checked when an agent starts.** It stops the reported case, and no copy or swap.
2. **The identifier in every shard's header or path.** Two runs could not collide, but a resumed copy still could. In the
   header it would also make a shard's checksum differ between equal runs.
3. **Ask the training lock whether the directory is live.** A copy has no lock on it. But Lustre with `localflock` and NFS
   with `nolock` would then refuse every other machine.
4. **A challenge: the coordinator writes a nonce, and the agent looks for it.** It exposes every copy, but a refused agent
   would have changed the run, and a full disk would keep machines out.
5. **The log as the nonce.** Each entry already has a random writer, and each generation begins with a new entry. A copy
   lacks that entry, and a resumed copy has another writer's in its place. It costs no write.

We took 5, with the identifier of 1 in every entry and in a label among the shards, since local disks have no log.
`commits/ownership.py` has the one check. It is made in four places:

- before an agent or a standby joins, and again at each new generation and once a second;
- before every shard is written, and again before it is renamed into place;
- before anything is collected;
- before every entry that a coordinator appends.

One case passes all four: a swap to a copy that was taken during this very generation. So before each commit the coordinator
also reads the header of every shard in its own directory and compares its checksum. That is the end-to-end check, and it
alone is enough to rule out a false commit. The others protect the other directory. For 512 shards of 150 leaves
it takes 13 to 15 ms of the log's thread on a local disk, and training does not wait for it. The check before a write takes 0.05 ms.

A machine whose directory was right and goes wrong waits instead of exiting, because a mount usually comes back. An error
in reading the directory is not a mismatch: the old check let `ESTALE` end the agent, and with it the run.

A wrong guess: that a standby could answer an agent with the identity that it had when it started. Every copy made since then
has that entry, so the agent was let in, wrote its `agent_started` event to the copy, and was stopped only at the next check.
A standby now reads the log before it answers.

Another: that the history needed no check, being only a record. In the first campaign with `swapped-directory`, an agent with
a local disk read the other run's `events.jsonl` and mirrored its `worker_started` lines into ours. A leader would have done
the same with `commit` lines. Readers and writers of events now look at the label too.

## Refusals

A resume under another jaxlib was refused by a worker, after the log had been changed and two commits collected. The
command had pinned the run's numerics without asking whether this machine has them, so it also compiled with one jaxlib and
filed the code under the other's name. With `--workers 0` no worker of its own objected, and the run committed other bits.

`train` now has two phases. The first only reads, and its agent waits for that to pass. The second
runs under `errors.no_refusals`, which turns a late exit code 2 or 3 into 1. So a check that is put in the wrong phase
shows as a wrong exit code, and cannot break the promise. Numerics are pinned only if this machine has them.

At first the agent waited without limit. An existing fault test showed why it must not: the leader needs a standby's workers,
and so would wait for the slower of two compilers. The agent now joins after 20 s, and a refusal after that ends with 1.

The resume check used to refuse at the first difference, to save the compiler's time. Its advice then led to a second
refusal whenever two things had changed, and an upgrade of JAX changes two. It now compiles first and reports everything.
A wrong `--mesh` therefore waits for a plan, which the cache then has if the advice is followed.

The job fuzzer found what that costs. A job crashed another JAX release's compiler, and so ended with that error before
the versions were named. Any failure to build or compile now gives way to a difference in numerics, and is quoted under it.

`--stages`, `--microbatches` and `--as-written` ask for a plan, so a resume that adds one is refused unless the plan comes out
the same. `--workers-per-machine` and `--links` describe machines, and a run must be able to move to others with the same
bits, so they only get a note.

## Results

- The checker's three new faults struck 6 times in the campaign after the fixes, with no violation. On 4bf405f one
  `wrong-directory` gave 7 violations.
- The job fuzzer ran 78 jobs on JAX 0.12.2, with 0.11.2 as the other release and the cache on. The first 24 had the one finding
  above. The next 54 were clean: 100 refusals, 15 of them under the other JAX, 9 pieces of advice followed, and 21 resumes
  compared with an empty cache. That is a small campaign.

## What is left

- A copy that is swapped in may be given events and uncommitted shards until the next generation exposes it.
- A missing `--secret-file` is created before the checks, because standbys must agree on it. It is not part of the run.
- So is the key in etcd by which standbys with no `--etcd-name` notice that two runs would share a name.
- A run in etcd cannot be forked by copying directories, since the log is not in them. The copies are old disks of the same run.
- NFS has not been tried. The checks list a directory before they believe that a name is missing, which should defeat
  its cache of missing names.

## Two more things needed an identity

A fourth attack on the runtime mixed two versions of one input in one run, in three ways. Each ended with exit code 0.

**The program's id listed what it covered**, and the list lacked `evaluate` and the user's modules outside the job's folder. An agent that outlived a
killed command kept the old ones. The id now covers every field of the program unless it is expressly replaced, so a new field counts by default.
A hash of the encoded program would be simpler, but XLA's serialised code differs between compiles, and standbys must agree. A fresh id for each command
would make every change of leader reload the workers.

**`--init-from` was only a path**, and each worker loaded what it found there. A machine whose copy lacked a file kept `init` for its half of a leaf.

| Option | Verdict |
|---|---|
| Ship the names of the leaves | It finds a missing file, and not a stale one |
| Compare samples of each array | Cheap, but an unfinished download could pass |
| Every worker checks whole arrays | 512 workers would each read 36 GB from one file system |
| A checksum for each chunk | A block is many short runs of the file, so workers would read several times as much |
| **A checksum for each array, checked only where the file's inode, size or times differ from the command's** | Chosen. A shared file system costs one more reading in all, and a local copy is read from its own disk |

The description is in the run's record, so it is part of its key, and a standby that starts after the weights are gone has the same program. Workers no longer
parse the headers either. With 92,000 unused tensors, as in a published mixture of experts, those had taken a worker 35 MB beyond its bound.

**The run's key lacked the source and the settings.** A standby that was restarted after an edit recorded the new source, and the old leader carried on with its own.
The key now has both, so that standby is refused with code 2. The same attack found that a refused command had already claimed its name in etcd. It now only looks, until its checks have passed.
