# NaNs

**The problem.** A run whose state became NaN went on committing, collected every good commit, and exited with 0. An
independent review found it with a six-element job. Nothing in the runtime looked at values.

## What counts

"Any NaN in the state" is wrong, because jobs use NaN as a placeholder, in a history buffer for example. "A worker's block
has more NaNs than before" depends on the mesh, because a placeholder can move between blocks. So each worker reports how the
count in its share of each leaf has *changed*, and the coordinator adds those up. A worker's share is the part that it would
save. That skips padding, where 0 / 0 is routine, and it makes replicas divide the work. A healthy run sends nothing extra.

## When to look

| Option | Cost | Why not |
|---|---|---|
| At each save, in the saving thread | none for the step | It finds the wrong step unless it replays, it misses a NaN that the next step overwrites, and it stops late. |
| Inside the compiled step | probably the least | It changes every plan's hash and memory figures. Not built. |
| **After each step, on the host** | below | Chosen: it is exact, and it needs nothing from the compiler. |

Scanning speed, in GB/s of processor time on one core, for 64 MiB (median of 7):

| | `np.isnan(x).any()` | maxima (chosen) | a copy, for scale |
|---|--:|--:|--:|
| float32 | 6.8 | 11.4 | 6.0 |
| bfloat16 | 1.5 | 5.6 | 5.5 |

A maximum propagates NaN and allocates nothing. For 16-bit floats, two integer maxima stand in for it.

The count's processor time as a share of the step's, measured inside a worker, three runs each on a loaded machine:

| Job | Counting | Step | Share |
|---|--:|--:|--:|
| decoder, small, on 2 x 2 | 20 to 27 ms | 4.0 to 4.5 s | 0.5 to 0.6% |
| decoder, tiny, on 2 x 2 | 0.35 to 0.46 ms | 7 to 12 ms | 3.9 to 5.6% |
| the same, before the change below (alternating runs) | 0.57 to 1.26 ms | 9 to 10 ms | 6.5 to 12.5% |
| a step that only adds 1 to 64 MB | 10 ms | 16 ms | 64% |
| a step that only adds 1 to 1,000 scalars (before the change below) | 18 to 25 ms | 23 to 32 ms | 77% |

**A wrong guess.** I expected a few microseconds a leaf, and in a worker it was 20 to 40. Most of that was getting a NumPy view of
the leaf. In isolation that takes 7.4 us, against 1.2 us to scan it. The buffer protocol takes 2.3 us, so float32 views now use that. Caching views by
address would gain nothing, because asking for the address takes 5.7 us.

**A limit.** On an accelerator a view is a copy to the host. There the count must move into the compiled step.

## Keeping the commit

The leader writes a `nan` entry to the commit log after the saves before the NaN have settled, and before any later one. That
entry adds the latest commit to a list in the log's head, which collection skips. So a leader that dies at any moment leaves
one of two logs: one without a later commit, from which the next leader replays and finds the NaN again, or one in which the
commit is protected already. The simulator kills the leader at eight moments after the NaN to check this.

At first a stop did not commit the step just before the NaN, on the grounds that such a state is usually diverging already. That was a wrong
guess. In a week's trial a NaN at step 37 left step 8, or nothing, and the step before is the very one that a diagnosis needs.

The step donates its state, and workers run ahead, so by then that state is gone. Keeping a copy at every step would cost every healthy run a pass
over its state. Instead the first sight of a NaN ends the generation, and the next one replays, commits the step before and runs the bad step again.
That costs one commit interval, once. It needs no new entry in the log, since a leader that takes over just finds the NaN again. And a NaN that does
not come back was a machine's fault, so it does not end the run. Other settings still leave earlier commits to go back to.

## Resuming a state that has NaNs

The coordinator began each generation with no memory of earlier NaNs. Under `--on-nan continue`, NaNs that went on spreading were therefore
"new" after every recovery, and each time one more commit, itself full of NaNs, was kept for ever. The workers cannot supply the answer
after a restore, because they cannot tell a placeholder from a NaN that training made. The log's `nan` entries cannot either, since they do not
say when a leaf recovered. So each commit records, for each leaf, how many NaNs training has added. It is empty in a healthy run.
