# A check in a differentiated scan was never made

**Found by** an independent test of the clients.

**How it showed.** A print showed the bad value at every step, and the run exited with 0.

**Cause.** JAX hoists a differentiated scan's constants by partial evaluation, which keeps an operation without results only if its effect is on a list. Prints are on it, and checks are not.
Meshcut itself also dropped checks in the condition of a `while` loop.

**Fix.** Checks are on that list while Meshcut traces, so they are made, which is better than the refusal that we had planned. Those in a loop's condition are made before the loop and after each trip.

**Test.** `tests/inspecting/test_kept_checks.py`.

**Cost.** A job with such a check is another program now. A condition that has a check is computed twice.
