# Forks took each other's answers

**Found by** an independent test of the loops, before their release.

**How it showed.** A dataset over an open HTTP connection, or over the list of a `Manager`, was refused. 0.3.0 trained on both.

**Cause.** Every fork had its parent's sockets.

**Fix.** A fork finds them closed, and runs the hooks of `multiprocessing`. If it writes to one all the same, the loop moves into the process itself.

**Test.** `test_a_dataset_with_an_open_connection` and its neighbour in `tests/data/test_own_loops.py`.

**Cost.** One more socket for each fork.
