# A job object trained on a cache that an error had left half filled

**Found by** an independent review of the fix for a job object's stuck batch.

**How it showed.** One `OSError` in the middle of reading a shard, and the run ended well on half of that shard.

**Cause.** `batch` was tried again in the caller's process. A job file gets a new process.

**Failed attempts.** Making an earlier batch first puts right a cache of one shard, but not a dictionary of them. Going by the kind of error tells nothing about the cache.

**Fix.** An error is final for the run, from its number on. The finished steps are committed, and the message says to build the job anew. Earlier batches are still made, since their hashes are known.

A later `train` or `run.step()` with the same function is not refused. The caller has then seen the error, as in a loop of their own, and a notebook often mends a helper and keeps the function. An error that they have not seen [is raised by that later call](error_that_the_caller_never_saw_leaves_a_half_filled_cache.md).

**Test.** `test_a_cache_that_an_error_has_left_half_filled_is_not_trained_on`.

**Cost.** A passing error ends the run of a job object. In 1bebcaf0 it did not, although the documents said that it would.


All of this release's changes to the feed were timed together against 1bebcaf0. A trivial step ran on 4 workers of an idle machine of 32 cores, in three alternating runs. These are milliseconds for a step.

| | 1bebcaf0 | 7532e63b |
|---|---|---|
| `train`, a job file | 0.50, 0.52, 0.46 | 0.57, 0.48, 0.54 |
| `train`, a job object | 0.85, 0.76, 0.79 | 1.37, 1.10, 1.12 |
| The same with an observer | 0.84, 0.77, 0.80 | 1.11, 1.14, 1.20 |
| `run.step()` under `open` | 8.8, 6.7, 7.8 | 5.9, 8.1, 7.3 |
