# A new function restarted the workers from a commit whose base was lost

**Found by** an independent attack on the fixes.

**How it showed.** After `run.commit()` and a first `run.call`, no commit could be read.

**Cause.** A step that is committed cannot be saved again whole.

**First fix.** The workers left a raw copy of their blocks, which only a successor of the same rank and layout could read. The call then succeeded, but nothing could be exported
until another step was committed. And a `commit()` or `close()` of a committed step looked at no file at all.

**Fix.** One rule, in `coordinator/confirming.py`. Whoever relies on the latest commit casts doubt on it, and goes on only once a commit has been written since, or every worker has checked its files.
That is `commit()`, `close()`, a new function, a stop, a drain, a hand-over, a move, growth and the end of the audit. A worker makes up for a lost file with a reserve, which is now an ordinary shard file on which every reader falls back.

| Other designs | Why not |
|---|---|
| Commit the step again under the same name | A failed try is discarded with its folder, which would now hold a commit. Every history would have two commits of a step |
| Commit it again in a new generation | On the JAX engine the workers do not outlive their generation |
| Write the lost base again | It also held pieces that have changed since, so its checksum cannot be met |
| List the reserves in the log | A file that has its checksum in its name, and the commit's digest in its header, needs no entry. The format stays as it is |
| Always read the files whole | It would add a download of the state to each `close()`. They are read only if their inode, time or ETag has changed since the save read them |

Decay that leaves those as they were is found only by the next save. While the mesh lacks machines, a `commit()` with no new step returns without a check, since nobody holds the state.

**Test.** tests/runtime/test_confirming.py, for a directory, a bucket, a local disk and another mesh, and tests/commits/test_reserves.py.

**Cost.** A `commit()` with no new step takes 7 ms, and took 0.4 ms in 1bebcaf0. A step and a new commit take as long as before (two workers, three alternating runs).
A stop whose storage hangs now waits two stall limits and exits with 1, even if its step is committed.
