# On the jax engine, workers that were slow to find each other seemed deadlocked

**How it showed.** Once, at a load of 215, step 1 was aborted with no fault: "no worker can go on with the step". It happened in both of two tries
once 6 or 12 workers shared one core with 30 or 8 busy loops from the moment that they connected.

**Cause.** Workers find each other through JAX's coordination service. Each message passes several of gRPC's threads, a relay and a gate, and each of
those waits for a core, though none for long enough to count as starved. Their work and their bytes were not progress, so the whole mesh seemed to
stand still for over 6.5 s.

**Fix.** While a worker connects and greets, the bytes that its relay or gate passes on are progress. Only peers that know the secret can send any, and
the service sends no heartbeats, so they cannot hide a hang. Both runs then reached step 1, with stalls of at most 3 s.

**Test.** `test_workers_that_are_slow_to_find_each_other_…` in tests/runtime/test_pool_aborts.py, which failed before. `test_a_worker_that_hangs_before_it_joins_…`
shows that a hang there is still found.

**Cost.** None in a step. The first sighting was not traced, so that it had this cause is inferred.
