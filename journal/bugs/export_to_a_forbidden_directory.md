# An export to a directory that the user may not write to exited with 1

**How it showed.** [A new user's trial](../first-user.md#a-third-user): `meshcut export runs/first /w.safetensors` exited with 1, which
means a failed run or damaged data. The same mistake in `--run-dir` exits with 2.

**Cause.** Every error of the disk during an export was reported alike.

**Fix.** A refusal to create the draft is bad input, in both formats. Other errors still exit with 1.

**Test.** `test_an_export_to_a_forbidden_directory_is_a_mistake_and_not_a_failure`, which failed before the fix.

**Cost.** None.
