# With many kept commits, a lost machine stopped the steps for half a minute

**How it showed.** `long_history_stops_training_after_a_lost_machine.py`, with 800 commits on local disks.

**Cause.** Saves waited for healing, and the steps for the saves. Healing read the log entry by entry, read every older shard
again, and took one commit at a time on new connections. Each request also listed the whole directory of shards.

**Fix.** The log is read in ranges. A file that is unchanged since it was last seen intact is not read. Eight commits are restored
at a time, on connections that are kept. Commits still wait for all of it, but after 5 s the steps go on and skip the saves for
which there is no room. That includes a disk that is emptied under a running agent.

**Test.** `test_the_steps_go_on_while_the_commits_wait_for_a_long_history_to_be_healed`,
`test_healing_reads_only_the_older_copies_that_were_lost_and_several_commits_at_a_time` and
`test_a_long_history_is_read_in_a_few_ranges`.

**Cost.** During a long healing some multiples of `--commit-every` are never committed, and a `waiting` event says so. A stop
still waits for healing. An older copy that decays with no change to its file's times is found only by a reader, or when its agent
restarts. Speed was not measured.

**What failed.** Keeping every save open was rejected: the steps would then have stood still afterwards, while the backlog was
committed.
