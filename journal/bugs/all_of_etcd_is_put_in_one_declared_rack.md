# All of etcd is put in one declared rack

**Found by.** An independent test of the launchers.

**How it showed.** With a list that was sorted by rack, the loss of rack 1 took the commit log, although every shard had a copy.

**Cause.** The first three hosts ran etcd.

**Fix.** Each host expands `--failure-domain` in the survey, and each member comes from the domain that has the fewest. An older run's members are moved one at a time when it is next submitted. With two domains no placement survives the loss of either, since one has a majority. The command says so.

**Two domains (open).** Two members in each were tried, on plain etcd, so that no write is confirmed before both racks have it.

| Members | A write while rack B is away | A write after the loss of rack A |
|---|---|---|
| 2 in A, 1 in B | is confirmed, so only A has it | fails |
| 2 in each | fails | fails |

The second stops the run whenever either rack is away, and its survivors still have no majority. They may not found a cluster by themselves, since they cannot tell a lost rack from a cut, in which both halves would.
So no placement goes on without a third domain, and on a single drive there is nowhere to put a copy. A refusal would stop every run on two racks.

**Test.** `test_new_members_are_spread_over_the_failure_domains` in `tests/deploy/test_placement.py`.

**Cost.** Moving a member takes one more start of etcd.
