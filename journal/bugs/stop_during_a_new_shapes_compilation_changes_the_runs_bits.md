# A stop during a new shape's compilation changed the run's bits

**How it showed.** An independent test sent SIGTERM while a shape compiled. The resumed run, and every later run with that cache, ended with another digest and exit code 0.

**Cause.** The stop raised inside a callback of MLIR's walk, which made a `RuntimeError` of it. The planner took that for a rewrite's fault, planned without rewrites, and cached the plan.

**Fix.** The walk's callback runs no Python, and an interrupt that a library has wrapped is raised again. For any other passing error, a search that has passed over a fault is repeated until it meets no new one. A plan with a fault is never cached.

**Test.** tests/passes/test_faults.py.

**Cost.** A job that meets a steady fault in a rewrite is planned twice at every start. Others pay nothing.
