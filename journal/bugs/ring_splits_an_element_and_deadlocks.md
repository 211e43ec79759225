# The shared-memory ring deadlocked with no fault

**How it showed.** A healthy run of three workers aborted again and again with "no worker can go on", at 7% goodput. Script:
`ring_splits_an_element_and_deadlocks`.

**Cause.** After a message of odd length the reader's position was odd for a moment. A writer that filled exactly the freed room
stopped inside a float32, and went on with a zero-copy reference. The reduction then waited for ever to see that element whole.

**Fix.** The writer counts freed room in whole units of 16 bytes, so every write ends between elements.

**Test.** `tests/backends/transport/test_odd_lengths.py`. Without the fix it had 32 failures in 49 steps.

**Cost.** Up to 15 bytes of the ring are unused for a moment.
