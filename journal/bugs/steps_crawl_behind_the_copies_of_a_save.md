# Steps crawl behind the copies of a save

Found by an independent test. With a switch that passes 40 Mbit/s and queues 50 ms, a step of 200 small sums took 0.03 s, and up to 10 s beside a copy.

**Cause.** There were two. The copies kept the switch's queue full, and each sum waited in it. And once they no longer did, a hundred steps took 3 s and their save 10 s, so the steps waited for the commits instead.

**Fix.** An agent [paces its copies](../copies-give-way.md) below the path's rate while steps run. With a large state, a save that would hold up the steps is left out. The longest step was then 0.2 to 0.6 s in three runs.

**Tests.** [`tests/rpc/test_pacer.py`](../../tests/rpc/test_pacer.py), and `test_a_large_save_that_would_hold_up_the_steps_is_left_out_unless_it_is_to_be_kept` in [`tests/runtime/test_save_costs.py`](../../tests/runtime/test_save_costs.py).

**Cost.** On that link a save takes 17 s beside steps, where it took 12 s and stopped them. `--commit-every` may make fewer commits than it names.
