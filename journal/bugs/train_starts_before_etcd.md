# A `train` that started before etcd ended with code 1

**How it showed.** The checker's campaign on local disks, seed 0, `0-outage-local-spare-0`, at a load near 100. After a power cut everywhere, one `train` gave up while etcd's members
were still comparing their logs. That broke `exit-codes` and `progress`. The standby went on, and nothing was lost.

**Cause.** The command's first read of the log had only the 8 s of any request.

**Fix.** The command waits for etcd before it starts anything, for up to five minutes, and says why. That covers a new cluster's last member too.

**Test.** `test_train_waits_for_an_etcd_that_starts_after_it`.

**Cost.** One more request. A wrong address is still shown after 8 s, but ends the command only after five minutes.
