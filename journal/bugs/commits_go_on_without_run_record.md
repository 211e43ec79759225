# Commits were reported that nobody could read

**How it showed.** `commits_go_on_without_run_record`: after one early entry was damaged, or etcd was emptied, four more commits
were reported, and none could be exported.

**Cause.** The leader read the run's record once, and never looked at what it had written.

**Fix.** Every append first reads the writer's last entry from the store, and raises `Damaged` if it is gone or is another's. A
commit also reads the record and the placement, and writes again what is damaged. `Head.rewritten` sends the earlier commits to
the new record, so they are saved too. A damaged placement is only a lost hint, and no longer blocks a resume.

**Test.** `test_a_commit_writes_again_the_records_that_its_readers_need`,
`test_nothing_is_appended_to_a_log_that_has_gone_back_under_its_writer` and
`test_a_damaged_placement_does_not_keep_a_run_from_resuming`.

**Cost.** Two more reads of the log for each commit, three with etcd, and one more for every 512 kB of the record. The steps do
not wait for them. Not measured. The head has a new optional field. A record that is damaged while no leader runs must still be
restored by hand.
