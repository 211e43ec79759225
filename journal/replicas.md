# Comparing replicas at each save

**The problem.** An independent review flipped one bit in one worker's copy of a replicated weight. That worker fed wrong numbers into every sum, and the
run made eight wrong commits and exited with 0, although three replicas disagreed with it. Replicas divide the work of saving, so each element was
hashed on one worker only.

## Options

| Option | A rank's report | Names the rank | Verdict |
|---|---|---|---|
| One sum over all ranks, weighted so that equal replicas cancel | 8 bytes, and they add up on the way | no | A spare could never replace the faulty machine |
| A hash for each leaf | 8 bytes a leaf: 10 MB a commit for 300 leaves on 4,096 workers | yes, and the leaf | Too much for the leader |
| A collective inside the step | none | no | It would cost every step, and change every plan |
| **A hash for each group of leaves that have the same replicas** | 1 to 4 hashes | yes, by majority | Chosen |

Only the last was built. The workers hash the snapshot after it is written, so a bit that flips in the snapshot before the write is found too.
A mismatch is a divergence like any other: the step is not committed, everyone restores the last commit, and a machine that is blamed again gives way to a spare.

## What it costs

On one core of an AMD EPYC, for 537 MB that every one of 8 workers holds, in three runs:

| | ms |
|---|--:|
| copying the state into the snapshot, which pauses the step | 37 to 46 |
| the digest of a rank's own eighth, on the thread that saves | 11 to 14 |
| **hashing the replicas,** on that thread | 19 to 23 |
| **the leader's comparison,** for 4,096 ranks with three groups each | 1.2 |

A state that is fully sharded has nothing to hash. The time counts in the cost of a save, from which the default commit interval follows.

## What it does not find

A wrong bit in a block that has no replica, or wrong arithmetic whose result is then shared with all replicas. Those need a step to be repeated.
