# A stranger's long link turns the check of reads off

**Found by.** An independent test of the fixes to the launchers.

**How it showed.** With a target of 4,090 characters, the job trained on the stranger's file.

**Cause.** [The walk through links](strangers_link_to_a_folder_chooses_the_jobs_data.md) failed, and any error skipped the check.

**Fix.** An error there now leads to the full check.

**Test.** `tests/test_guarded_reads.py`.

**Cost.** None.
