# All of etcd is put in one declared rack

**Found by.** An independent test of the launchers.

**How it showed.** With a list that was sorted by rack, the loss of rack 1 took the commit log, although every shard had a copy.

**Cause.** The first three hosts ran etcd.

**Fix.** Each host expands `--failure-domain` in the survey, and each member comes from the domain that has the fewest. An older run's members are moved one at a time when it is next submitted. With two domains no placement survives the loss of either, since one has a majority. The command says so.

**Test.** `test_new_members_are_spread_over_the_failure_domains` in `tests/deploy/test_placement.py`.

**Cost.** Moving a member takes one more start of etcd.
