# What is deleted or overwritten, and when

The rule is that nothing good is given up until what replaces it is known to be good. Several losses broke it, so every place in `checkpoint/`, `cloud/` and `deploy/`
that deletes or overwrites was read against it.

| Where | What goes | Why that is safe, or what was wrong |
|---|---|---|
| `Shards.collect` | Retired commits, and saves that were left uncommitted | The log has a later commit, whose shards the leader has found. Nothing goes if the log is behind this disk's notes, or the save is pinned |
| `Shards.discard` | A failed save | No attempt at its commit can have landed. [A first fix forgot that](bugs/base_lost_during_a_save_ends_the_run.md) |
| `Shards.put` | An earlier try at the same shard, or a bad copy | The new file is synced first, and the name has the generation. **Wrong** in a bucket, where [the earlier try can land last](bugs/late_upload_overwrites_a_retried_save.md) |
| An abort | The state in the workers' memory | **Wrong** for [a lost base](bugs/base_lost_during_a_save_ends_the_run.md). A last save that fails still aborts, unless the latest commit is known to be damaged. That was [not known on local disks](bugs/base_lost_on_every_local_disk_during_the_last_save.md) |
| A stop, a planned restart, the run's end | The state in the workers' memory | **Wrong** for a step that was committed earlier. That commit is [now confirmed](bugs/open_restarts_from_a_commit_with_a_lost_base.md) |
| `Shards.write_reserve` | A damaged reserve | Its name has only one content. It is deleted only with its commit |
| `CommitLog.roll_back` | The commits after `--from-step` | That step has been restored or verified. **Wrong** with [too few steps](bugs/going_back_with_too_few_steps_gives_up_commits.md), and in [an older release](bugs/previous_release_deletes_an_upgraded_runs_commits.md) |
| `CommitLog.commit` | The commits beyond `--keep` | A later one is whole. **Wrong** for [the multiples of a new `--keep-every`](bugs/keep_every_on_a_resume_deletes_the_multiples_that_exist.md) |
| `CommitLog.retire_older` | An older commit, on a full disk | The recent ones and those of `--keep-every` stay |
| `Sweeper` | Entries in etcd | No kept commit or record is among them |
| `Storage.write_file` | The model's description | **Wrong**: [now named for its hash](bugs/export_pairs_a_commit_with_another_jobs_config.md) |
| `Leases` | Dead leases and pins | **Wrong**: [a pin died before its reader gave up](bugs/export_that_waits_five_minutes_calls_its_commit_damaged.md) |
| `note_log_extent`, `ReceiptWriter` | The previous note, receipt and record | The new one is durable first |
| `publish` of `etcd.json`, an address or the note of `submit --hosts` | The previous settings | It is atomic, and holds no state |
| `Ownership.claim`, `check_creation`, `refuse_if_expiring` | A label or a trial object | The same call has just made it |
| `formats/export.py`, `huggingface.py`, `orbax.py` | An earlier export | The new one is verified and synced first. **Wrong** for [a file that was added meanwhile](bugs/export_deletes_what_was_added_while_it_ran.md) |
| `formats/uploads.py` | An earlier export at a URL | **Wrong**: it went before a byte was read. It now goes last. Two exports at once [overwrote each other's shards](bugs/overlapping_exports_to_one_url_leave_no_weights.md), and a change of several files [had no way back](bugs/failed_upload_of_an_adapter_destroys_the_earlier_export.md) |
| `Upload.orbax` | The files of an unfinished upload | Its own list names them, some are lacking, and its lease is free |
| `drafts.py`, `deploy/etcd/proxy.py` | The folders of killed processes | Their locks are free |
| `storage/cloud/cache.py` | Cached ranges | They can be fetched again |
| `deploy/etcd/data_dir.py`, `wal.py` | A member's replaced data, and unused space | Another log has been compared entry by entry. Otherwise the data is kept for the operator |
| `deploy/etcd/snapshots.py` | The copy of the database for the previous snapshot | It goes before the new one is written, but is of no use once etcd has a newer snapshot |
| `snapshots.restore_database`, `DataDir.set_database_aside` | A member's database | The copy has a checksum, and the write-ahead log has the rest. The old one is kept until the member has caught up |
| `deploy/etcd/members.py` | The former identity of a member that rejoins | Most members serve the log without it |
| `Shards.write`, `disk.publish` | A probe, or the draft of a failed write | The same call has just made it |
| `FileLog.reserve`, and the disk that writes into a reserve | Random bytes | They only hold room |
| `last_seen.remember` | This machine's note of the latest commit | It only warns. A torn one is ignored |
| `etcd/certificates.py` | Nothing | It writes into a new directory |
| `deploy/mandate.py`, `slurm/allocation.py`, `submitted.py`, `queueing.py` | The previous submission's notes, script and code | They hold no state, and a new submission is meant to replace them |
| `deploy/kubernetes/kubectl.py` | The run's own Job and the objects beside it | The run is in a bucket, a claim or a volume, none of which is deleted |

## Leads from the test of saved state

| Lead | Outcome |
|---|---|
| A base gives `EIO` just before the commit | The save is made again: `test_a_base_that_gives_read_errors_just_before_a_commit_does_not_hold_it_up_for_ever` |
| A base gives `EIO` to a worker | Its pieces are written afresh, so nothing is lost |
| A pin's first write is refused | It is tried again: `test_a_pin_that_is_refused_at_first_is_taken_later` |
| A resume that cannot describe its model replaces the description | Each description has its own name |
| A user's copy in an export's folder is deleted | The export is refused: `test_a_users_copy_of_exported_weights_is_not_deleted` |
| A fork of an early step takes the latest plan | It takes that commit's own record |
| 897 shards stayed | [Collection was cut short](bugs/retired_commits_stay_in_a_bucket.md) |
