# Brief pauses of the leader and of an agent added up

**How it showed.** The [independent check](../promise-checks.md) paused the leading coordinator for 3 s, and then one agent, without
its workers, for 3 s. Those workers aborted 4.9 s after the first pause began, although nothing had failed (P46).

**Cause.** [Each listener leaves out its own pause](two_brief_pauses_abort.md), but the workers held the agent's lease. Of its 5 s
the leader had used 3, and the agent could tell them of its own pause only when it woke.

**Fix.** Each link has its own 5 s. While its lease lasts, the agent renews the workers' for 5 s from now, and it tells them to
abort when it runs out. The limit of 9 s after the oldest sign of life is unchanged, and still caps both.

**Test.** `test_overlapping_brief_pauses_of_single_processes_only_delay` in `tests/simulation/test_scripted_faults.py` has every
ordered pair of a worker, its agent and the leader. This pair failed, and the other five passed.

**Cost.** If an agent freezes while the leader is silent, its workers abort after up to 9 s, and not 5. A machine that is cut off
aborts up to 0.1 s later. An idle agent sends each worker up to four leases a second, and not two. No format changed.
