# A loader's workers left folders behind

**Found by** the tests, of which one full run left 7,200 folders named `pymp-*`.

**How it showed.** Each run with a `DataLoader`'s workers left about 18.

**Cause.** A worker hands over its tensors through a socket in a temporary folder, which it removes only if it is not killed.

**Fix.** The folder is removed at once, and the socket is reached through the worker's descriptor in /proc. An abstract socket would be open to other users.

**Test.** `test_killed_workers_leave_no_files` in `tests/data/test_own_loops.py`.

**Cost.** None.
