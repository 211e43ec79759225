# A finished run on local disks ignored its reserve

**Found by** an independent test of the fixes to storage.

**How it showed.** Both copies of a base were lost, and a stop wrote a reserve. `train` with no steps left called the commit damaged, although more steps resumed from it.

**Cause.** With no step to run, the verdict comes from the repair of the copies, which knew only the shards in the log.

**Fix.** Before a machine calls the latest commit damaged, it verifies its shards as a reader would, with the reserves.

**Test.** `test_a_shard_is_not_lost_while_its_reserve_is_intact`.

**Cost.** Nothing, unless a shard has lost every copy.
