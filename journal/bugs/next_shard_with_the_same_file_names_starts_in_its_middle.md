# A shard with the same file names began in its middle

**Found by** an independent test of the fixes to the feed.

**How it showed.** Two folders of `00000.npy` and so on counted as one dataset.

**Cause.** A fix had taken equal records for proof.

**Fix.** The dataset's strings and integers must agree too.

**Test.** `test_records_with_another_name_are_new_and_with_another_integer_must_be_told`.

**Cost.** None on the step's path.
