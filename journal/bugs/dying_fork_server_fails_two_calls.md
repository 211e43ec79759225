# A dying fork server failed two calls

**How it showed.** `test_a_dead_fork_server_fails_one_call` failed once on a busy machine: the second call raised "Worker 0 is gone".

**Cause.** The workers were dead before the fork server was. The next call asked the dying server for new ones.

**Fix.** If the server that a pool already had dies while it is asked for workers, the pool asks a new one. Nothing has run by then.

**Test.** `test_a_fork_server_that_dies_as_it_is_asked_for_workers_fails_no_call` in `tests/runtime/test_local_pool.py`.

**Cost.** None.
