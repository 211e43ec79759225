# A backup went unnoticed under another path, and by a standby

**Found by** an independent test.

**How it showed.** Through a link, `export` and `train` gave a backup's older step. In `standby_trains_on_from_a_backup_that_the_leader_refused` the leader refused and its standby trained on.

**Cause.** The note was filed under the path as typed, and only the leader wrote it.

**Fix.** It is filed under the run's id and real path. Standbys and `submit --hosts` write it too, and `status` reads it. At first only the command with `--from-step` dropped its own note, and a second test found the submitter refused for ever after (`submitter_keeps_its_note_after_the_user_has_accepted_a_backup`). The log now records when a step was named, and that supersedes every earlier note.

**Test.** `test_a_backup_is_noticed_by_whoever_may_lead` and its neighbour.

**Cost.** A standby reads the log every 10 s.
