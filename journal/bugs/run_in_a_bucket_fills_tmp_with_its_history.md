# A run in a bucket filled the temporary folder with its history

**Found by** an independent test of runs under strain.

**How it showed.** Once `$TMPDIR` was full, the bucket got no more events. Commits went on.

**Cause.** The local `events.jsonl` was never cut.

**Fix.** The uploader punches a hole behind itself, so that offsets stay valid (`telemetry/trimming.py`). The display and the mirrors follow that file from other processes, and hold their places with byte-range locks, which end with them.
A mirror that connects later skips the hole, and is given the last `leading` event. Rotating the file lost on reading, since every follower would have to change files.

**Test.** `tests/runtime/test_trimmed_history.py`, and `test_events_that_have_reached_the_bucket_leave_the_temporary_folder` in `tests/cloud/test_store.py`.

**Cost.** A standby that was cut off does not show the steps that it missed. They are in the bucket.
