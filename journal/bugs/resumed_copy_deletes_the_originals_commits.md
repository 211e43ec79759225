# A resumed copy deleted the original's commits

**Found by** an independent test of backup, restore and Slurm.

**How it showed.** `DIR/shards` was a link, which `cp -r` kept. The copy then collected the original's latest commit.

**Cause.** Two logs shared one folder of shards.

**Fix.** `train` refuses a `shards` or a `log` that is a link. Noting the owner beside the shards lost on reading, since a copy of an older run could claim them first.

**Test.** `test_a_run_whose_copy_would_share_a_folder_is_read_but_not_trained` in `tests/commits/test_losses.py`.

**Cost.** Such a run must be moved before it is resumed. It can still be exported and forked.
