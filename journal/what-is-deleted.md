# What is deleted or overwritten, and when

The rule is that nothing good is given up until what replaces it is known to be good. Several losses broke it, so every place in `checkpoint/`, `cloud/` and `deploy/`
that deletes or overwrites was read against it.

| Where | What goes | Why that is safe, or what was wrong |
|---|---|---|
| `Shards.collect` | Retired commits, and saves that were left uncommitted | The log has a later commit, whose shards the leader has found. Nothing goes if the log is behind this disk's notes, or the save is pinned |
| `Shards.discard` | A failed save | No attempt at its commit can have landed. [A first fix forgot that](bugs/base_lost_during_a_save_ends_the_run.md) |
| `Shards.put` | An earlier try at the same shard, or a bad copy | The new file is synced first, and the name has the generation |
| An abort | The state in the workers' memory | **Wrong** for [a lost base](bugs/base_lost_during_a_save_ends_the_run.md). A last save that fails still aborts, unless the latest commit is known to be damaged |
| `CommitLog.roll_back` | The commits after `--from-step` | That step has been restored or verified. **Wrong** with [too few steps](bugs/going_back_with_too_few_steps_gives_up_commits.md), and in [an older release](bugs/previous_release_deletes_an_upgraded_runs_commits.md) |
| `CommitLog.retire_older` | An older commit, on a full disk | The recent ones and those of `--keep-every` stay |
| `Sweeper` | Entries in etcd | No kept commit or record is among them |
| `Storage.write_file` | The model's description | **Wrong**: [now named for its hash](bugs/export_pairs_a_commit_with_another_jobs_config.md) |
| `Leases` | Dead leases and pins | **Wrong**: [a pin died before its reader gave up](bugs/export_that_waits_five_minutes_calls_its_commit_damaged.md) |
| `note_log_extent`, `ReceiptWriter` | The previous note, receipt and record | The new one is durable first |
| `publish` of `etcd.json`, an address or the note of `submit --hosts` | The previous settings | It is atomic, and holds no state |
| `Ownership.claim`, `check_creation`, `refuse_if_expiring` | A label or a trial object | The same call has just made it |
| `formats/export.py`, `huggingface.py`, `orbax.py` | An earlier export | The new one is verified and synced first |
| `formats/uploads.py` | An earlier export at a URL | **Wrong**: it went before a byte was read. It now goes last |
| `drafts.py`, `deploy/etcd/proxy.py` | The folders of killed processes | Their locks are free |
| `cloud/cache.py` | Cached ranges | They can be fetched again |
| `deploy/etcd/data_dir.py`, `wal.py` | A member's replaced data, and unused space | Another log has been compared entry by entry. Otherwise the data is kept for the operator |
| `deploy/etcd/snapshots.py` | The copy of the database for the previous snapshot | It goes before the new one is written, but is of no use once etcd has a newer snapshot |
