# A run forgot its first weights when it gained a leaf

**Found by** an independent test of commits.

**How it showed.** A new `reference = params` was random, and a later `--from-step 0` trained from random weights.

**Cause.** The recorded sources were used only before the first commit, and a change of state replaced them.

**Fix.** They are used whenever `init` runs, after any that the command gives, and stay in the record. If their files are gone, the command is refused only if a new leaf follows from them, since the manual lets users delete them.

**Test.** tests/weights/test_new_leaves.py.

**Cost.** A change of state reads the first weights once more.

**What an independent test of the fix found.** Changed files refused even a leaf that did not need them, and files that had once been away were never known again. Changed files now count as gone,
and the record keeps their checksums.
