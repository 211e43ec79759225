# A new shard and a lost loader ended the run

**Found by** an independent test of the places in the data.

**How it showed.** The new loader found another corpus.

**Cause.** It listed the pattern again.

**Fix.** It leaves out local files that the command did not list and that are newer than the command. Taking the command's list alone would hide a file that only the command's machine lacks. In a bucket, which all machines share, the list alone counts.

**Test.** `test_a_new_loader_leaves_out_a_file_that_was_added_during_the_run`.

**Cost.** None on the step's path.
