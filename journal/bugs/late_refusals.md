# Two refusals that come late

**How it showed.** A standby that compiles for over 20 s and then turns out to differ from the run exits with 1, and not 2.
And once, under load, an agent in another run's directory took 12.6 s to exit with 2 ([the check](../promise-checks.md)).

**Cause.** After 20 s the standby lends its workers to the leader, and they write shards. The agent waits 3 s for a network
file system that may lag, and must first start two interpreters.

**Fix.** None is possible for the standby. Whether its program differs is known only when its job has been traced, which can take
any time. Until then it can keep its workers back, and a leader that needs them stands still, which breaks `progress`. Or it can lend
them, and then code 2 would say falsely that nothing was changed. It lends them, and gives the same message with code 1.

The agent has no fault to fix. In four tries on a very busy machine it always exited with 2, as soon as its imports and the 3 s were over.
The first takes as long as the machine's load makes it, no time is promised, and nothing is written meanwhile.

**Test.** `test_a_standby_that_has_lent_its_workers_…` in tests/runtime/test_stopping.py shows that the leader could step only with
the lent workers, before the difference could be known. tests/runtime/test_wrong_directory.py has the agent's refusal, and the checker's `wrong-directory` allows it 30 s.

**Cost.** None.
