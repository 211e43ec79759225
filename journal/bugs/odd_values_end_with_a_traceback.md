# Odd values ended with a traceback

**Found by** an independent test under strain.

**How it showed.** `plan --save` on a full disk, a count of 20 digits, `--audit 1e-320` and a list as `allow_changes` gave tracebacks. `tokenize` called a pipe damaged.

**Cause.** They were not checked, and a pipe cannot tell its position.

**Fix.** Counts have upper limits, and any collection of names is taken. A named file gets its room before it is overwritten. `tokenize` counts the bytes itself.

**Test.** `tests/cli/test_odd_values.py`.

**Cost.** None.
