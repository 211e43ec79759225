"""Checkpoints: the shard files that hold a saved state, and the commit log that says which of them count.

To save a step, each worker writes one shard file, and the coordinator then appends a commit to the log. Only then is
the step saved. To restore, a worker reads the parts of the shards that it needs, on whatever mesh, and verifies them
against the commit's checksums. docs/internals/storage.md describes the files and the log.

    storages/     a shared directory, a bucket or local disks, behind the one interface that the runtime uses
    log/          the commit log, which also fences a coordinator that has been replaced
    shards/       which rank saves which elements, the file format, and reading
    latest        whether a log is the run's latest, which every command asks before it trusts one
    ownership     whether a directory is the run's own, which is checked before every write to it
    replication/  copies of shards on other machines, where there is no shared file system
    etcd/         the commit log in etcd, for the same case (an optional extra)
"""

from meshcut.commits.disk import Disk, UncachedDisk
from meshcut.commits.etcd_settings import (
    Etcd,
    default_etcd_name,
    name_among_coordinators,
    remember_etcd,
    remembered_etcd,
)
from meshcut.commits.failures import Damaged, Fenced, LogUnavailable, SaveFailed, Unreachable, WrongDirectory
from meshcut.commits.locks import is_live, lock_run, refuse_if_live
from meshcut.commits.log.log import CommitLog
from meshcut.commits.records import (
    Checkpoint,
    Commit,
    Identity,
    InitialWeights,
    Invocation,
    LogExtent,
    Machine,
    Nan,
    Placement,
    Retained,
    Run,
    Save,
)
from meshcut.commits.replication.copies import CopyService
from meshcut.commits.replication.survivors import Known
from meshcut.commits.run_dir import open_log, open_to_read, read_saved
from meshcut.commits.schema import SavedLeaf, Schema
from meshcut.commits.shards import digest
from meshcut.commits.shards.reader import Reader
from meshcut.commits.shards.shard_file import SCRATCH_BYTES
from meshcut.commits.shards.shards import Shards
from meshcut.commits.storages import Storage, find_storage, storage_of
