# A member of etcd depended on its temporary directory

**How it showed.** In an independent review, the directory of a member's sockets was deleted, as a Slurm epilog that empties `/tmp` would do. The member went on
running, and took no new connection ever again. And with a `TMPDIR` that anyone could write to, or that another user had made first, `meshcut etcd` ended with code 2. Both had worked before the proxy.

**Cause.** Nothing watched the sockets, and the fallback to `/dev/shm` covered only a directory that could not be made.

**Fix.** The supervisor starts etcd again once its sockets are gone, and passes over a `TMPDIR` that a stranger controls.

**Test.** `test_a_member_comes_back_when_a_cleaner_has_deleted_its_sockets` and `test_etcds_sockets_go_elsewhere_if_strangers_control_the_temporary_directory`.

**Cost.** A cleaning costs a restart of that member. The supervisor lists one directory every second.
