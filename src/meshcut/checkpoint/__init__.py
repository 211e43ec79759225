"""Saved state: shard files, and the one log that says which of them count. See docs/storage.md."""

from meshcut.checkpoint.disk import Disk, UncachedDisk
from meshcut.checkpoint.etcd_settings import (
    Etcd,
    default_etcd_name,
    name_among_coordinators,
    remember_etcd,
    remembered_etcd,
)
from meshcut.checkpoint.failures import Damaged, Fenced, LogUnavailable, SaveFailed, Unreachable
from meshcut.checkpoint.formats.weights import check_weights, open_weights
from meshcut.checkpoint.locks import is_live, lock_run, refuse_if_live
from meshcut.checkpoint.log.log import CommitLog
from meshcut.checkpoint.records import Checkpoint, Commit, Invocation, Machine, Nan, Placement, Retained, Run, Save
from meshcut.checkpoint.replication.copies import CopyService
from meshcut.checkpoint.run_dir import open_log, read_saved
from meshcut.checkpoint.shards import digest
from meshcut.checkpoint.shards.reader import Reader
from meshcut.checkpoint.shards.schema import SavedLeaf, Schema
from meshcut.checkpoint.shards.shard_file import SCRATCH_BYTES
from meshcut.checkpoint.shards.shards import Shards

__all__ = [
    "SCRATCH_BYTES",
    "Checkpoint",
    "Commit",
    "CommitLog",
    "CopyService",
    "Damaged",
    "Disk",
    "Etcd",
    "Fenced",
    "Invocation",
    "LogUnavailable",
    "Machine",
    "Nan",
    "Placement",
    "Reader",
    "Retained",
    "Run",
    "Save",
    "SaveFailed",
    "SavedLeaf",
    "Schema",
    "Shards",
    "UncachedDisk",
    "Unreachable",
    "check_weights",
    "default_etcd_name",
    "digest",
    "is_live",
    "lock_run",
    "name_among_coordinators",
    "open_log",
    "open_weights",
    "read_saved",
    "refuse_if_live",
    "remember_etcd",
    "remembered_etcd",
]
