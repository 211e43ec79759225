# A faulty machine kept its ranks beside a spare that shared a directory

**How it showed.** In the simulator, in an independent review of [the move to a late host](faulty_late_host_stops_the_run.md). With `--etcd`, the only spare used the directory of a working agent,
and a third machine crashed, lacked the data or had a full disk. That machine got its ranks back each time, so the run ended or stalled. With `--copies 1` it had gone on before.

**Cause.** Such a spare was the last to get ranks, behind even a machine that had been blamed, whether or not the copies needed another place.

**Fix.** It is last only while the working machines have fewer hosts or directories than copies.

**Test.** `test_a_spare_that_shares_a_directory_replaces_a_faulty_machine_if_the_copies_need_no_other_place`.

**Cost.** Such a spare can again be preferred to a sound one, as at b72e954f, and a second loss [can then end the run](two_agents_in_one_directory_end_the_run.md) if that one has been blamed.
