# A submitted run on local disks cannot go back, and seems to have no commits

**Found by.** An independent test of the operator's tools.

**How it showed.** `submit --from-step` advised `train`, which advised `submit`. A fork and `eval` said that no step was kept.

**Cause.** `submit` refused the flag, since a restart would go back again. Only `status` and `export` knew that the log is elsewhere.

**Fix.** Every launcher takes `--from-step N --steps N`, which is the same however often it is repeated, and runs it with one coordinator. A reader that finds no log asks whether the directory stands for a run elsewhere, and says so.
It still cannot fork or evaluate a run on the hosts' own disks.

**Test.** `test_a_run_on_the_hosts_disks_can_go_back_and_no_reader_takes_it_for_empty` in `tests/deploy/test_run_identity.py`.

**Cost.** None.
