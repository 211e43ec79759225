# A resume missed an edit to a user's primitive

**How it showed.** With a rule registered, a primitive's function changed from `2 * x` to `3 * x`. The resume exited with 0, and
gave 36 where the two programs give 16 and 81. Script: `resume_misses_an_edited_primitive`.

**Cause.** The fingerprint took only a primitive's name, nothing of a rule, and only a callback's own bytecode. A user's rule for
one of JAX's primitives was also missing from the compile cache's key.

**Fix.** The fingerprint includes the traced definition, the lowering and the `impl` of a user's primitive, and every rule that
the user registered for an operation of the graph. The outline of a user's function follows its globals, modules, methods and
dicts.

**Test.** `tests/ir/test_fingerprint.py`: `test_an_edit_to_what_a_users_primitive_or_rule_computes_is_seen`, and the one after it.

**Cost.** Programs with such code have other hashes than before. A callback that reads a global which changes between commands is
now another program.

**What failed.** Machine code behind a foreign call is still not hashed. Like an installed package, it is not the job's source.
