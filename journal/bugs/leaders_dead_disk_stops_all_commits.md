# The death of the leader's own disk stopped every commit

**How it showed.** `leaders_dead_disk_stops_all_commits.py`: the agents asked for the kept commits for ever, and were blamed as
slow.

**Cause.** To list them the leader opened the log afresh, which first looked at its own directory, although the log was in etcd.

**Fix.** The list is read from etcd alone. Wherever else a log in etcd is opened, a disk that cannot be read counts as an empty
one, so a coordinator on it can still take over.

**Test.** `test_a_log_in_etcd_can_be_read_on_a_machine_whose_disk_is_dead`, and the fault `dead-leader-disk` in the checker and
the simulator.

**Cost.** None.
