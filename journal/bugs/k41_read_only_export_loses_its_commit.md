# An export with no right to write lost its commit

**Found by** a review of the known limits.

**How it showed.** It exited with 1 if the run retired the commit meanwhile.

**Cause.** Such a reader can take no pin.

**Fix.** It opens all the commit's files at once, and reads on in them if their names go. That does not work on NFS or in a bucket, where a reader who cannot write has no way to keep anything.
There, an export of the latest commit begins again, up to twice. That alone was the first fix, and fails whenever an export takes longer than two commits.

So each new try now takes the oldest commit after the one that it has lost. That is never older than the latest was when the export began, and by default a run keeps some commits for ever longer.
With the real `thin`, over 500 random starts each, an export that lasts 3, 10, 30, 100 or 1,000 commits needed at most 56 tries. It took 2 to 4 times as long as with a pin at the median, and 14 times at worst.

**What is left.** With `--keep N`, a disk that has room for only one older commit, or a named step, an export that outlasts its commit still fails, and says why. The run cannot learn of a reader who writes nothing and has no secret.
So it acts as it would with no reader, and must delete the commit, since that is what `--keep` asks. Downloading all the shards first would only shorten the race, and needs room for the whole state.

**Test.** `test_an_export_that_cannot_pin_and_outlasts_many_commits_finds_one_that_stays`,
`test_a_reader_that_cannot_pin_its_commit_keeps_the_files_open` and `test_an_export_that_cannot_pin_the_latest_commit_takes_the_next`, in `tests/commits/test_losses.py`.
`test_a_user_who_may_only_read_a_bucket_keeps_a_commit_while_reading_it` is expected to fail.

**Cost.** A descriptor for each file.
