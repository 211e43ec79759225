# A move brought back machines that were as slow

**How it showed.** Found by an independent run on 64 machines. A second move put back four machines that the first had taken out, and steps went from 3.7 s back to 5.

**Cause.** Only the leader knew which spares had been slow, and it forgot after ten minutes. That run also had a change of leader. Its records were not at hand, so this is inferred; the simulator shows both ways.

**Fix.** The agent keeps how slow its machine was, and [times its cores](../moves.md#who-may-come-back) to see whether that has passed.

**Test.** `test_a_machine_that_is_still_slow_takes_over_only_from_a_far_slower_one` and `test_a_machine_whose_cores_have_recovered_takes_over_again` in [`tests/simulation/test_moves.py`](../../tests/simulation/test_moves.py).

**Cost.** Such a spare keeps its cores busy for a second in each minute.
