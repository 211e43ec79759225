# A dataset that had grown since format 2 began again

**Found by** an independent test of the places in the data.

**How it showed.** The run began at example 0. After a first fix it was refused, or with plain arrays and another batch size still began again.

**Cause.** Format 2 names a dataset by one hash of its length and its first example.

**Fix.** The old length is searched for, the nearest first, and the dataset goes on. The search stops at 4 million lengths each way, or after hashing 32 GiB. If the first batch is then still the commit's at the old batch size, the command is refused.

**Test.** `test_a_dataset_that_has_grown_since_format_2_is_not_begun_again`.

**Cost.** The search, in a command that brings a new corpus to a run of format 2.
