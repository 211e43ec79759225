# `--min-workers` does not start without one of etcd's hosts

**Found by.** An independent test of the launchers.

**How it showed.** The submission waited for two minutes, and exited with 1.

**Cause.** A silent host stayed a member, and a stopped cluster needs all three.

**Fix.** A host that answers takes its place. With none, the submission is refused at once.

**Test.** `test_a_silent_member_is_replaced_only_by_a_submission` in `tests/deploy/test_placement.py`.

**Cost.** None.
