# A standby led by the flags that it had started with

**How it showed.** `standby_deletes_commits_with_stale_keep`: a standby deleted 16 of 16 commits of a `--keep 0` run. `--copies`
was stale in the same way.

**Cause.** The coordinator got the policy once, from its command. A later command changed the one in the log.

**Fix.** Every commit reads `--keep` from the run's record, and `GenerationBegun` carries the whole policy, which replaces the
coordinator's settings. `--eval-every` and `--step-deadline` are part of the program, so a leader whose own differ ships a program
with the log's, under another id.

**Test.** `test_a_leader_takes_the_whole_policy_from_the_log` and `test_a_leader_ships_the_program_under_the_policy_in_the_log`.
The simulator and the checker have a standby with other flags as a fault.

**Cost.** None while all commands have the same flags. Otherwise a change of leader can restart the workers, as before.
`CoordinatorSetup.keep` became `policy`.
