# A run took over a directory that another user had made first

**How it showed.** `run_adopts_a_strangers_directory`: the other user made `/scratch/run` with `lock` linked to the secret, which then got mode 666.

**Cause.** No owner was checked, and the lock file was opened through a link before its mode was changed.

**Fix.** `permissions.py` walks a path as the kernel does. It refuses a name in a public directory that is another user's, and anything that every user can replace or write. The run directory, the job file, the secret, etcd's directory, an export through a link and the other files that commands write are held to it. Lock files, the history and the batch script are opened with `O_NOFOLLOW`, and a file with contents never gets a lock's mode.

**Test.** `tests/test_permissions.py`, which also covers honest use: `/tmp`, three umasks, a colleague's home and a group's folder.

**Cost.** A colleague's folder directly under a public one needs `MESHCUT_TRUSTED_USERS`, and a path through a directory of mode 777 is refused. A few `stat` calls, not measured.

**What failed.** Refusing every directory of another user's would stop root in a user's checkout and a group's project folder. Trusting any folder that one's group may write to is unsafe where all users share a group.
