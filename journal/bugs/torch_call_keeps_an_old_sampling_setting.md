# A called function keeps an old setting

**Found by** an independent test of clients and connectors.

**How it showed.** A temperature that was read through `asdict` kept its first value.

**Cause.** A second walk followed only the attributes that the code named.

**Fix.** That walk is gone. All that the function reaches is watched, and a new recording shows whether it reads what has changed.

**Test.** `test_a_called_function_sees_a_setting_however_it_reads_it` in `tests/torch/test_python_state.py`.

**Cost.** Two recordings when a variable first changes, and one comparison for each call.
