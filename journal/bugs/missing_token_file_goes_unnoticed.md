# A corpus that had lost a file passed the data check

**How it showed.** `missing_token_file_goes_unnoticed.py`: with 9 of 10 files, a resume and a second machine both exited with 0.

**Cause.** Only row 0 was compared, and the shuffle usually keeps it.

**Fix.** Each source that a job makes hashes its whole corpus (`corpus.py`), however the job wraps it. That hash goes with every step and every commit.
`TokenFiles` hashes every byte, since a stale file may have the right size and ends, and it notices a file that changes during the run. Grain is followed through `repeat` to its sources.

**Test.** `test_other_data.py` changes one token that no batch has reached, on a second machine and at a resume. `test_data.py` has the sources and the cache.

**Cost.** A machine reads a corpus once, before its first step. For terabytes that takes many minutes, in which `slow` events appear. The hashes of files of 1 MiB or more are cached by
inode, size and times. Each sequence costs a `stat`. Adding a source to a job, even for evaluation, needs `--allow-change data`. Not measured.

**What failed.** A dataset that is neither a list nor an array is known only by its length and about 16 records. Reading it all would be an epoch at every start of a loader.
