# A copy on another disk passed for a moved directory

**Found by** an independent test of backup, restore and Slurm.

**How it showed.** Training in the copy of a run on local disks retired the original's commits.

**Cause.** It had the same inode number, on another file system.

**Fix.** The file system is compared too, and a directory has not moved while the original is still there. An agent no longer rewrites a copy's `etcd.json`.

**Test.** `test_a_copy_with_the_originals_inode_number_is_known_even_after_an_agent_has_used_it` in `tests/commits/test_losses.py`.

**Cost.** None.
