# An export with no right to write lost its commit

**Found by** a review of the known limits.

**How it showed.** It exited with 1 if the run retired the commit meanwhile.

**Cause.** Such a reader can take no pin.

**Fix.** It opens all the commit's files at once, and reads on in them if their names go. That does not work on NFS or in a bucket, where a reader who cannot write has no way to keep anything.
There, an export of the latest commit begins again, up to twice. That alone was the first fix, and fails whenever an export takes longer than two commits.

**Test.** `test_a_reader_that_cannot_pin_its_commit_keeps_the_files_open` and `test_an_export_that_cannot_pin_the_latest_commit_takes_the_next`, in `tests/checkpoint/test_losses.py`.
`test_a_user_who_may_only_read_a_bucket_keeps_a_commit_while_reading_it` is expected to fail.

**Cost.** A descriptor for each file.
