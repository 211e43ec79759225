# A move stopped all steps for far longer than it could gain

**How it showed.** Found by an independent test. A machine that was slow for 20 s cost a pause of 57 s, and on 64 machines a move cost 126 s to gain 2 s a step.

**Cause.** A move was taken to cost 5 s whatever the state. Its save queued behind the open ones and behind healing, and nothing could call it off.

**Fix.** [The price is measured](../moves.md). The pause begins only when nothing else is in its way, and is given up if its save takes twice as long as expected.

**Test.** `test_a_machine_that_has_cost_less_than_a_save_and_a_restore_is_named_and_stays` and `test_a_pause_that_outlasts_its_price_is_given_up` in [`tests/simulation/test_moves.py`](../../tests/simulation/test_moves.py).

**Cost.** A machine that stays slow is moved later, by as long as it needs to cost the price.
