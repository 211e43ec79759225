# Rows from a file were parted from a moved source

**Found by** an independent test of the fixes to the feed, and by reading the code.

**How it showed.** After a change of batch size, images went on from their place and labels from `n * size`. The run ended well.

**Cause.** Rows counted as stored only by the names in the code and the lengths of arrays. A source was not examined at all if it was shifted, in a later stage, moved before, absent from the next batch, or under a profiler.

**Failed attempts.** [The design](../places.md#a-move-needs-proof) lists them.

**Fix.** Such rows count as stored unless an experiment shows otherwise, for every source that is away from its calls.

Rows that are added to or multiplied with a source's own need another test, since `np.roll(x, n)` and a flip in odd batches fail those experiments just as `x + table[n]` does. Beside an array of the dataset's length, they are refused if they run out with the pass, or if their shortest period is the pass. Running out does not count if `batch` draws: the first version refused noise that fades out over one pass.

**Still open.** Such mixed rows are missed if they come from a file, are shuffled in each pass, or have noise on them. The test makes batches a whole pass ahead. Without the array as a reason, every job with an augmentation would get those, and one whose far batches wait for their data would hang. Nor is a `batch` that caches its results examined, since it must not be given false rows.

**Test.** `tests/test_other_rows.py`, and `test_stored_rows_are_an_obstacle_beside_noise_too`.

**Cost.** About ten whole batches where a source is moved, about fifteen more beside such an array, and a few dozen beside noise. Rows from a hash or a cycle of the job's own are now refused.
