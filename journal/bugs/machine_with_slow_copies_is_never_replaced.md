# A machine whose copies were slow held up every step, and stayed

**How it showed.** Found by an independent test. One machine received at a twentieth of the others' rate. Steps took four times as long for good, and the events named its healthy sender.

**Cause.** The wait for a copy was charged to nobody, and a copy went elsewhere only after a failure.

**Fix.** A copy that a partner is slow to take goes to a stand-in, and the partner is named if it is still waited for. Whatever wait is left counts against the sender, which then moves like any slow machine.

**Test.** `test_the_one_machine_that_is_late_with_its_saves_is_named_and_moves_if_steps_wait` in [`tests/simulation/test_moves.py`](../../tests/simulation/test_moves.py).

**Cost.** None that was measured.
