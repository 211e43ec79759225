# A directory that is restored whole cannot be noticed everywhere

## The problem

A run commits step 2, is backed up, commits step 4, and is then replaced by the backup. A later command gives step 2, although step 4 was reported.

## Why no fix is possible on another machine

Take two histories. In the first the run stops at step 2. In the second it goes on to step 4, and its file system is then rolled back to a snapshot of step 2. A machine that took no part reads the same names, bytes, inodes and times in both,
and has nothing else to read. So it does the same in both. In the first it must give step 2, and so it does in the second.

| Way out | Why not |
|---|---|
| Notice the restore itself, by inodes or by `ctime` | A snapshot keeps both. An honest `cp`, `mv` to another disk or `chown` changes them, and nothing says whether later steps ever existed |
| Mark a run as live, so that a backup of it is known | It catches no backup of a stopped run, and a crash leaves the same mark |
| Keep a counter outside the directory | That is a second storage which every run would need. On local disks etcd and the other machines are that storage, and there one restored directory is found and mended |
| Refuse every directory that this machine has not led | Exports on a login node, and every copy of a run, would need a flag |

## What is done

The witnesses that exist are the machines that led the run, stood by or submitted it. They note its commits in `~/.cache/meshcut/seen`. With a shared home folder, all of the user's machines have that note.

Release 0.2.0 only warned there, and went on from the older step. That broke no-lost-commit where it could have been kept, and a warning is easily missed in a batch job. Now `train` and `export` exit with 1, as for any log that has lost
commits. Whoever restores a backup on purpose names its step. `train --from-step` records its time in the log, which supersedes the earlier notes on every machine. An export changes nothing.

`test_a_directory_that_is_put_back_from_a_backup_goes_on_only_from_a_named_step` shows it. The expected failure for another machine is gone, since it asked for what the two histories rule out.
