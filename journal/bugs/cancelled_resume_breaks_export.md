# A cancelled resume left `serve` and `export` with different addresses

**How it showed.** `cancelled_resume_breaks_export.py`: the documented export found no copy, although all were served.

**Cause.** A starting agent noted its new port at once, but the log learns of it only when a generation begins.

**Fix.** An agent listens on its last port if it can. If it cannot, it notes the new one only once it works in a generation, whose
placement the log has.

**Test.** `test_a_finished_run_whose_machines_stay_away_is_not_called_done_and_its_addresses_stay_true`.

**Cost.** None.
