# A stranger's link to a folder chooses the job's data

**Found by.** An independent test of the operator's tools.

**How it showed.** Their `/scratch/data` led to the user's own held-out data, and the job trained on it.

**Cause.** Only the owner of the path's last name was looked at.

**Fix.** Every link on the way counts, also behind other links. Nothing is cached, since a link may come at any time.

**Test.** `tests/test_guarded_reads.py`.

**Cost.** One `lstat` for each folder in the path of a file that the job opens. Reading a 50 kB file four folders deep took 27 to 30 µs, against 18 to 24 µs before and 9 to 16 µs with 1bebcaf0.
