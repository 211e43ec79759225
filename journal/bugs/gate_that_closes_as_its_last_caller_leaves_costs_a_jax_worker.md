# A gate that closed as its last caller left cost a worker

**How it showed.** A healthy worker of the jax engine was replaced after 1 of 102 aborts. An independent test found why.

**Cause.** `_Gate.close` waited on the live set of its tasks. If the last had just ended, the set was empty once the loop ran, and `asyncio.wait` raised.

**Fix.** It waits on a copy. A worker that leaves gives the error as its reason. `test_workers_outlive_aborts` is no longer an expected failure.

**Test.** `test_a_gate_closes_in_the_turn` in tests/rpc/test_gate.py.

**Cost.** None.
