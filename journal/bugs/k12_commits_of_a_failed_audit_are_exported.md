# The commits of a failed audit were exported

**Found by** a review of the known limits.

**How it showed.** After the audit had found changed data, `export` gave a commit that had trained on it, without a word.

**Cause.** The log recorded only that the audit was open.

**Fix.** The leader records the failure before it ends the run. An export or a fork of a later commit is then refused, until the run goes back or the change is allowed.
While an audit is merely open, an export warns. Making commits wait for the audit lost, since it may take longer than an allocation.

**Test.** `test_commits_of_a_failed_audit_are_not_exported_until_the_change_is_accepted` in `tests/runtime/test_commits_record.py`.

**Cost.** None.
