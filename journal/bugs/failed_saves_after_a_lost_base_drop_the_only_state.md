# Failed saves after a lost base dropped the only whole state

**Found by** an independent test of the fixes of saved state.

**How it showed.** A base was lost, and two saves in a row lost a file. The run aborted, and could restore nothing.

**Cause.** [The first fix](base_lost_during_a_save_ends_the_run.md) gave up after one more save, whatever had become of the latest commit.

**Fix.** The leader now knows when the latest commit is damaged, from its own look at the files and from the workers' reports. Until a later save is committed, no fault of storage then ends the generation.
A flag that any commit cleared failed under load, since an earlier save that still used the base could land after the report.
One risk is accepted. If an upload of a first try lands after a second try has done without the lost base, that commit is damaged. Without the second try there would be none.

**Test.** `test_workers_keep_the_only_whole_state_however_many_saves_fail` in `tests/commits/test_losses.py`.

**Cost.** Such a run tries its last save for ever, until it is stopped.
