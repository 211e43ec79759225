# The lengths of documents are trained on from a bucket

**Found by** an independent test of clients.

**How it showed.** A folder with `train.npy` and `doclen.npy` was refused on a disk. From a bucket, the lengths were trained on as tokens, and the run exited with 0.

**Cause.** The check that a file's sum is the number of the others' tokens mapped the file into memory, and so left out objects.

**Fix.** It reads a file and an object in one way. The mean of the first numbers comes from the head that is read anyway, so a whole file is read only if its sum is likely to match.

**Test.** `test_the_lengths_of_documents_are_told_from_the_tokens_in_a_bucket` in `tests/cloud/test_files.py`.

**Cost.** One more read of a suspect object, of at most 2^24 numbers.
