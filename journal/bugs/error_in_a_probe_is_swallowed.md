# An error in a probe left a half-filled cache

**Found by** an independent test of the fixes to the feed.

**How it showed.** One `OSError` while a change of batch size was surveyed, and the run trained on half a shard.

**Cause.** Probes ignore errors, since the job may never be asked for those batches.

**Fix.** A probe that fails is made again. If it then passes, the error is raised once that process is to train on the batch. Raising every error would refuse any job whose data ends.

**Test.** `test_an_error_in_a_probe_is_final_too`.

**Cost.** A failing probe is made twice.
