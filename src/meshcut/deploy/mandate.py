"""What a launcher and the `meshcut train` that it starts tell each other, besides flags and the result.

A path does not say which run is meant: after a reboot it may lead to an empty mount point. So `meshcut submit` begins
the run's log itself, which gives the run its id. Each coordinator is told that id, and never begins a run of its own.
"""

import hashlib
import itertools
import os
import time
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from meshcut import checkpoint
from meshcut.checkpoint.log.entries import EntryStore
from meshcut.checkpoint.log.files import FileLog
from meshcut.deploy.roles import Progress, say
from meshcut.errors import BadInput, MeshcutError
from meshcut.job.frozen import JobCode
from meshcut.job.submitted import submitted_code
from meshcut.runtime.config import ADMISSION
from meshcut.storage import bucket_url, is_rehearsal

MANDATE_VARIABLE = "MESHCUT_MANDATE"
LOOK_EVERY_S = 1.0

_PROGRESS_BYTES = 128


class Mandate(msgspec.Struct):
    """A launcher's orders to one `meshcut train`. With the defaults, the user has started that command."""

    run_id: str = ""
    """The run that it is to continue."""
    waits: bool = True
    """Whether it waits for that run to be there. Under Slurm it fails, since it would hold nodes meanwhile."""
    code_path: str = ""
    """Where a trial leaves the `SubmittedCode` that it has planned."""
    progress_path: str = ""
    """Where the command keeps its `Progress`, which so outlives a command that is killed."""
    progress: Progress = msgspec.field(default_factory=Progress)

    def offer(self) -> dict[str, str]:
        """Returns the variable that gives it to a command."""
        return {MANDATE_VARIABLE: msgspec.json.encode(self).decode()}

    @staticmethod
    def take() -> "Mandate":
        """Returns this command's. The commands that the job may start do not get it."""
        return msgspec.json.decode(os.environ.pop(MANDATE_VARIABLE, "{}"), type=Mandate)

    def await_run(self, storage: checkpoint.Storage) -> None:
        """Returns once the storage holds the run that was submitted."""
        for attempt in itertools.count() if self.run_id else ():
            storage.check(is_rehearsal())
            try:
                if (found := storage.open_log(skip_damaged=True).run_id) == self.run_id:
                    return
                problem = describe_absence(storage, self.run_id, found)
                if found or not self.waits:
                    raise MeshcutError(problem)
            except checkpoint.LogUnavailable as error:
                problem = str(error)
            if not attempt:
                say(f"{problem}\nThis command waits for the run.")
            time.sleep(LOOK_EVERY_S)

    def vet_code(self, code: JobCode) -> JobCode:
        """Refuses other code than was submitted. A trial hands the launcher the very texts that it has run."""
        files, submitted = {"": code.job_file, **code.modules}, submitted_code()
        digests = {name: hashlib.sha256(file.text).hexdigest()[:16] for name, file in files.items()}
        for name in (name for name, digest in digests.items() if submitted.digests.get(name, digest) != digest):
            raise BadInput(f"This machine has another {files[name].path} than was submitted. Give it the same code.")
        if self.code_path:
            planned = replace(submitted, texts={file.path: file.text for file in files.values()}, digests=digests)
            Path(self.code_path).write_bytes(msgspec.msgpack.encode(planned))
        return code

    def observe(self, event: dict[str, Any]) -> None:
        """Notes a step or a commit that the command reports."""
        if not self.progress_path or event["event"] not in ("step", "commit"):
            return
        if event["event"] == "step":
            self.progress = replace(self.progress, step=event["step"], time=event["time"])
        else:
            self.progress = replace(self.progress, committed_step=event["step"])
        with open(self.progress_path, "r+b", buffering=0) as file:
            file.write(msgspec.json.encode(self.progress).ljust(_PROGRESS_BYTES))


def begin_run(storage: checkpoint.Storage) -> str:
    """Returns the id of the run in this storage. A new run gets the first entry of its log, which holds one."""
    if not (log := storage.open_log()).run_id:
        log.begin_generation(ADMISSION, "the run was submitted")
        if storage.is_shared:
            storage.claim(log.identity)
    return log.run_id


def side_log(run_dir: str, name: str) -> EntryStore:
    """Opens a launcher's own list of records, in the run's directory or bucket."""
    if url := bucket_url(run_dir):
        from meshcut.checkpoint.storages.bucket import BucketLog  # These need an extra.
        from meshcut.cloud.bucket import Bucket

        return BucketLog(Bucket(url) / name)
    return FileLog(Path(run_dir, name), checkpoint.Disk())


def refuse_another_run(storage: checkpoint.Storage, run_id: str) -> None:
    """Raises BadInput if a run is expected, and the storage's log is not that run's."""
    if run_id and (found := storage.open_log(skip_damaged=True).run_id) != run_id:
        raise BadInput(describe_absence(storage, run_id, found))


def describe_absence(storage: checkpoint.Storage, run_id: str, found: str) -> str:
    """Says that a storage holds the run `found`, or none, in place of the one that was submitted."""
    place = f"The log {storage.log_name} in etcd" if storage.log_name else storage.run_dir
    advice = "Check etcd's disks and any --etcd flags" if storage.log_name else "Check that its disk is mounted"
    return (
        f"{place} does not hold the run that was submitted, {run_id}, but {f'the run {found}' if found else 'none'}. "
        f"{advice}. For a new run, choose another --run-dir."
    )
