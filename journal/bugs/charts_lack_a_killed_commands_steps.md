# Charts lacked the steps of a killed command

**Found by** an independent test of clients.

**How it showed.** The steps between the last that was charted and the last that was committed stayed missing.

**Cause.** A command charted only the events that it saw.

**Fix.** Each turn as the leader begins by asking the charts how far they go, and adds what the history has since (`report/uncharted.py`). Weights & Biases can tell only online, which has not been tested.

**Test.** `test_charts_catch_up_with_the_history_as_it_now_stands` in `tests/report/test_charts_in_full.py`.

**Cost.** If steps are missing, the history is read twice.
