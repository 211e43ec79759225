# A log that had gone back was believed

**How it showed.** `shorter_log_goes_back_silently`: a run went from step 60 to 10 without a word, and with `--keep 2` deleted the
only shards. Also, a commit whose entry was lost before it had been noted went unnoticed.

**Cause.** The agents' notes were compared with the log only at a takeover, which a lone coordinator makes before it has heard
anyone. The length alone is too weak, since each command appends a few entries: a requeued job would soon have passed.

**Fix.** Machines note a `LogExtent`: the length, and the length at the latest commit or rollback, which failed commands do not
raise. A leader that hears of a greater extent asks the log (`CheckLog`) before anything else, and is either fenced or ends with
code 1. A collector deletes nothing by a summary that is behind its own notes. The leader syncs its note before it reports a
commit. It also keeps what the agents knew, so that `--from-step` there gives those commits up on purpose.

**Test.** `test_a_log_that_has_lost_a_commit_ends_the_command_and_nothing_is_deleted`,
`test_entries_that_take_the_place_of_lost_commits_do_not_hide_the_loss` and
`test_a_commit_is_noted_on_disk_before_it_is_reported`.

**What failed.** The note's sync shifted the checker's faults "in a commit", which counted all of the coordinator's syncs, and a
planted lack of fencing then went unseen. They now count only the log's syncs, which are the same ones as before. That planted
bug also removes the new check in `confirm_lead`, since it is one more fence.

**Cost.** One more empty file and one sync of a directory for each commit, on each disk. The report waits for the leader's, with
etcd for at most a second. Not measured. `Status` and `Retained` carry the extent, the head has the optional `went_back_at`, and
`shards/` has `.log-committed-N`. If the log and every note go back together, all that is left is a state that the run once had,
so no check can tell. With etcd, the other machines note a commit a moment after its report.
