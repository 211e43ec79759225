# A fault in an optional rewrite ended planning

**Found by** an independent test of the rewrites.

**How it showed.** `jax.jacrev` through any attention gave a raw TypeError.

**Cause.** The pass assumed one width for the result and for its gradient. It caught four kinds of exception, and the other rewrites caught none.

**Fix.** The widths are compared. For the whole kind, `passes/faults.py` turns any unexpected error into a warning at three levels: one attention, one proposed rewrite, and the whole search, which then plans the program as written.
Errors of the machine, such as a lack of memory, still end planning, because the plan must not depend on them. `MESHCUT_STRICT_REWRITES=1` raises every error, and the tests set it, so that no fault hides behind the fallback.

**Test.** `tests/passes/test_faults.py`.

**Cost.** None.
