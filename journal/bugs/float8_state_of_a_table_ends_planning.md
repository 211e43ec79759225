# A table's state in float8 ended planning

**How it showed.** An independent test kept an embedding's first moment in float8. All rewrites were dropped, and under a cap `train` ended with a traceback. No release had the bug.

**Cause.** The proof for row updates asked JAX to promote float8, which it refuses. That analysis ran outside the guard around optional rewrites.

**Fix.** A cast from or to 8 bits is not taken to keep a value. The analyses of the rewrites that every search begins with are guarded as the rewrites are.

**Test.** `test_a_moment_in_float8` in tests/passes/test_row_updates.py, and `test_a_fault_in_one_rewrites_analysis` in tests/passes/test_faults.py.

**Cost.** None.
