# A job object's batch of over 1 GiB ended the run

**Found by.** An independent test of stress and hangs.

**How it showed.** Three aborts, and "Bad file descriptor".

**Cause.** The batch was sent as one frame.

**Fix.** It is sent in parts of 16 MiB.

**Test.** `tests/api/test_open_data.py`: `test_a_job_objects_batch_may_be_larger_than_a_frame`.

**Cost.** None.
