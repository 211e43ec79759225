# A slow observer kept a dead coordinator from being replaced

**Found by** an independent test of stress and hangs.

**How it showed.** 45 s after a kill, no other coordinator had started.

**Cause.** [The same loop](slow_observer_makes_train_ignore_sigterm.md).

**Fix.** The same thread.

**Test.** `test_a_coordinator_is_replaced_while_an_observer_blocks`.

**Cost.** None.
