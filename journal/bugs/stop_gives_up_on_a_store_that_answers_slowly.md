# A stop gave up on a store that answered slowly

**Found by** an independent test of the operator's tools.

**How it showed.** With 4 s for each answer and `--stall-limit 10`, a stop exited with 1 although its step was committed.

**Cause, fix and test** are those of [a slow store that deposed the leader](k38_slow_store_deposes_the_leader.md).
