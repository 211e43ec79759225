# A stop gave up on a slow upload

**Found by** a review of the known limits.

**How it showed.** SIGTERM lost the reported steps, although 1 MB a second was being sent.

**Cause.** Progress was counted as a part was handed to obstore, which takes 64 MB at once. A directory had the same mistake twice: a whole array was one write, and a whole file one `fsync`.

**Fix.** An upload advances while the store acknowledges bytes that were waiting in a socket. Counting the bytes that the process writes lost on reading: the kernel buffers megabytes, and retries
in an outage write too. Files are written 2 MiB at a time, and synced in parts that are sized to take about two seconds. A disk that slows down abruptly may still have one part of 256 MiB to sync.

**Test.** `test_an_upload_shows_progress_within_one_part` in `tests/cloud/test_store.py`, and `test_a_large_array_is_written_and_synced_in_parts_on_a_slow_disk` in `tests/commits/test_losses.py`.

**Cost.** None that shows. Writing 512 MiB took 0.35 to 0.61 s before, and 0.35 to 0.50 s after, in three alternating rounds of four on a busy machine.
