# A stale or edited file behind a user's own data went unnoticed

**How it showed.** Two expected failures in `tests/runtime/test_other_data.py`. One machine had a stale file behind
`Rows`, in a row that it alone loaded. And a resume went on after an edit that spared `batch(0)` and the committed batch.

**Cause.** Only Meshcut's own sources identified their corpus. Nobody else saw a machine's own lazy rows, and a commit
recorded only two batches.

**Fix.** Values decide, and files only say when to look. Meshcut records the files that building the job and `batch(0)` read.
Each machine loads and hashes the next one's lazy rows, until the leader sees that all read the same inodes. Each commit
records a hash chain over all batches. A resume makes them again if a file's contents have changed, or if the environment
has and that takes under 10 s. [An edit to the code or the settings](edit_to_batch_in_a_long_run.md) has no such limit.

**Test.** Those two, each now also with a file for every row. `test_files_that_differ_in_what_no_batch_has_used_end_no_run`
has a log that the job reads, and unequal copies. The job fuzzer now draws lazy rows, and edits of one batch.

**Cost.** None of it was measured. With a copy of its own data on each machine, lazy rows are loaded twice; on a shared
file system only the first few batches are. Each command hashes the watched files, up to 16 GiB, with the cache that
`TokenFiles` uses. A resume after a change to one, even a harmless one, takes as long as loading all earlier batches
on one machine, unless it is given `--allow-change data`. `Commit.data` has three more items, and `Assignment` and
`MakeBatches` have `checked_ranks`. An older run's history begins with its next step.

**What failed.** Refusing a run because its files differ would refuse caches, logs and data that has only grown.
Checking rows now and then would find a stale file only after steps on it were committed.

**What remains, and why.** `batch` is arbitrary code. Suppose that a check does not evaluate row r of step n a second time.
Then a source that differs only there, through something that Meshcut cannot observe (a database, a variable whose name is computed, a file
that C code opens and closes), gives that check the same observations as an honest one. So the only complete check loads every row
on two machines, and all earlier batches at every resume. The first ends the promise that a machine loads only its rows, for
every job. The second makes each resume as slow as all the loading so far, so that a long run under a time limit
would never advance. Two expected failures, marked `NOTHING_SHOWS_IT`, show the case.

An independent review went over this argument. It holds for what cannot be observed, but most of the environment can be. A variable whose
name the job's source has in quotes now counts as its code does, which turned one expected failure into a plain test.
[Large corpora](large_corpus_is_compared_by_size.md) are now watched whole. Making the earlier batches again at every resume, if that is quick, would
add up to 10 s to each, and still leave every long run as it is.

Checking another machine's rows breaks the promise that each loads only its own, and the same argument shows that no rule keeps both promises.
A machine that loads only its rows is the only one to evaluate them. Comparing the copies' contents would vouch only for the watched files, and
`batch(0)` may have opened one of a million. Of the two, the promise that costs only time gives way.
