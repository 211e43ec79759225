# Forks

**The problem.** A trial as a researcher found that a branch needed `--keep 0`, `cp -r` and two more flags. Adding a leaf needed an export
and a new run, which repeated the data from batch 0 without saying so.

| Design | For | Against |
|---|---|---|
| The command copies the parent's shards, and then resumes | no change to the runtime | one process moves 840 GB for a 70B state; local disks have no one place to copy to |
| Hard links | instant | one file system only; the two runs decay together, and a link changes the parent's files' times, by which it tells that a base was touched |
| **Workers read the parent's commit, and save it as their first** | every machine moves its own part; any mesh and any pair of storages; copies are placed as for any commit | a generation can begin at a step that its log does not have |

Only the third was built, and the others were judged by reasoning. The same reading by leaf name adds and drops leaves on a resume, and lets
`replay` and `eval` run in a scratch directory, where they cannot harm the run.

**The data.** Carrying the parent's chain of batch hashes over would make a later resume of the fork refuse any change to the earlier batches,
which a fork is entitled to make. So a fork begins a new chain, and records only how far each source had come.

**New leaves come from `init`, and never from the commit.** Deriving them, as `--init-from` does, would start an average at the trained weights.
It would also start a frozen reference model at the trained weights, which is wrong, and nothing in `init` tells the two apart.

**A leaf that keeps its name and changes its type is refused,** even with `--allow-change state`. Starting it again would silently throw away a trained
embedding whose vocabulary has grown.
