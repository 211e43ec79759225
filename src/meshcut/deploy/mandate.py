"""What a launcher and the `meshcut train` that it starts tell each other, besides flags and the result.

A path does not say which run is meant: after a reboot it may lead to an empty mount point. So `meshcut submit` begins
the run's log itself, which gives the run its id. Each coordinator is told that id, and never begins a run of its own.
"""

import contextlib
import dataclasses
import errno
import itertools
import os
import secrets
import time
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from meshcut import commits
from meshcut.commits import last_seen
from meshcut.commits.etcd_settings import remembered_name
from meshcut.commits.log.entries import EntryStore
from meshcut.commits.log.files import FileLog
from meshcut.commits.records import Parent
from meshcut.deploy.roles import Progress, make_run_directory, say
from meshcut.errors import BadInput, MeshcutError
from meshcut.project.code import JobCode
from meshcut.project.submitted import SubmittedCode, submitted_code
from meshcut.runtime.config import ADMISSION
from meshcut.runtime.launch.beginning import find_beginning
from meshcut.runtime.launch.request import Cluster, Training
from meshcut.runtime.protocol.policy import Policy
from meshcut.storage import carried
from meshcut.storage.kinds import bucket_url, is_rehearsal

MANDATE_VARIABLE = "MESHCUT_MANDATE"
LOOK_EVERY_S = 1.0

_PROGRESS_BYTES = 128
_SUBMISSION_FILE = "submission"
_PERMISSION_FILE = "allowed-at"


class Inherited(msgspec.Struct, frozen=True):
    """What a run remembers from its earlier commands, as far as that decides which machines to ask for."""

    min_workers: int | None = None
    uses_gpus: bool = False


class Planned(msgspec.Struct, frozen=True):
    """What a trial has run, and what the run must therefore begin with."""

    code: SubmittedCode
    parent: Parent | None
    inherited: Inherited


class Mandate(msgspec.Struct):
    """A launcher's orders to one `meshcut train`. With the defaults, the user has started that command."""

    run_id: str = ""
    """The run that it is to continue."""
    submission: str = ""
    """A mark that all the commands of one submission have, however often they are started."""
    is_marked: bool = False
    """Whether the run has been given that mark. Once it has another, this submission starts no more coordinators."""
    waits: bool = True
    """Whether it waits for that run to be there. Under Slurm it fails, since it would hold nodes meanwhile."""
    code_path: str = ""
    """Where a trial leaves what it has `Planned`."""
    progress_path: str = ""
    """Where the command keeps its `Progress`, which so outlives a command that is killed."""
    parent: Parent | None = None
    inherited: Inherited = Inherited()
    progress: Progress = msgspec.field(default_factory=Progress)

    def offer(self) -> dict[str, str]:
        """Returns the variable that gives it to a command."""
        return {MANDATE_VARIABLE: msgspec.json.encode(self).decode()}

    @staticmethod
    def take() -> "Mandate":
        """Returns this command's. The commands that the job may start do not get it."""
        return msgspec.json.decode(os.environ.pop(MANDATE_VARIABLE, "{}"), type=Mandate)

    def for_trial(self, training: Training, cluster: Cluster) -> Training:
        """Notes what the run remembers, and fixes the commit at which a fork begins, since its parent may go on."""
        with contextlib.suppress(MeshcutError):  # The trial itself reports a run that cannot be opened.
            cluster.check_storage(training.run_dir)
            if self.code_path and (run := cluster.storage(training.run_dir).open_log().run):
                self.inherited = Inherited(Policy.of(run).min_workers, run.target.platform == "cuda")
        if self.code_path and training.origin and (parent := _parent_of_new_fork(training, cluster)):
            self.parent = parent
            return dataclasses.replace(training, origin=training.origin._replace(step=parent.save.step))
        return training

    def for_run(self, training: Training, cluster: Cluster) -> Training:
        """Waits for the run that was submitted, and returns the request as it stands for this start."""
        if not self.submission:
            return training
        carried.given.update(submitted_code().compiled)
        storage = cluster.storage(training.run_dir)
        with storage.awaited(say) if bucket_url(storage.run_dir) else contextlib.nullcontext():
            self.await_run(storage)
            if (planned := submitted_code().parent) and training.origin:
                parent = _parent_of_new_fork(training, cluster)
                if parent and _name_of(parent) != planned:
                    raise BadInput(f"{parent.run_dir} no longer has the commit at which this fork was submitted.")
            if (training.allow_changes or training.readmit or training.place) and self._has_committed(storage):
                training = dataclasses.replace(training, allow_changes=frozenset(), readmit=frozenset(), place=())
        return training

    def _has_committed(self, storage: commits.Storage) -> bool:
        """Returns whether this submission has used its permissions. Its first command notes the latest commit."""
        latest = storage.open_log().latest
        found = f"{self.submission} {latest and tuple(latest.save)}"
        try:
            first = storage.read_file(_PERMISSION_FILE).decode(errors="replace")
        except FileNotFoundError:
            first = ""
        except OSError as error:
            raise MeshcutError(f"Cannot read {storage.run_dir}: {error.strerror}.") from None
        if first.partition(" ")[0] == self.submission:
            return first != found
        try:
            if storage.shares_history:
                make_run_directory(storage.run_dir)
            storage.write_file(_PERMISSION_FILE, found.encode())
        except OSError as error:
            raise MeshcutError(f"Cannot note the allowed change in {storage.run_dir}: {error.strerror}.") from None
        return False

    def await_run(self, storage: commits.Storage) -> None:
        """Returns once the storage holds the run that was submitted."""
        for attempt in itertools.count() if self.run_id else ():
            storage.check(is_rehearsal())
            try:
                if (found := storage.open_log(skip_damaged=True).run_id) == self.run_id:
                    self._refuse_if_superseded(storage)
                    return
                problem = describe_absence(storage, self.run_id, found)
                if found or not self.waits:
                    raise MeshcutError(problem)
            except commits.LogUnavailable as error:
                problem = str(error)
            if not attempt:
                say(f"{problem}\nThis command waits for the run.")
            time.sleep(LOOK_EVERY_S)

    def _refuse_if_superseded(self, storage: commits.Storage) -> None:
        with contextlib.suppress(OSError, commits.LogUnavailable):
            if self.is_marked and storage.read_file(_SUBMISSION_FILE).decode() != self.submission:
                raise MeshcutError(f"{storage.run_dir} has been submitted again since, so this submission leaves it.")

    def vet_code(self, code: JobCode) -> JobCode:
        """Has a trial hand its launcher the very copy that it has run, and what it has compiled."""
        if self.code_path:
            planned = SubmittedCode.of(code, _name_of(self.parent) if self.parent else "").with_carried()
            Path(self.code_path).write_bytes(msgspec.msgpack.encode(Planned(planned, self.parent, self.inherited)))
        return code

    def observe(self, event: dict[str, Any]) -> None:
        """Notes a step or a commit that the command reports."""
        if not self.progress_path or event["event"] not in ("step", "commit"):
            return
        if event["event"] == "step":
            self.progress = replace(self.progress, step=max(self.progress.step, event["step"]))
        else:
            self.progress = replace(self.progress, committed_step=event["step"])
        with open(self.progress_path, "r+b", buffering=0) as file:
            file.write(msgspec.json.encode(self.progress).ljust(_PROGRESS_BYTES))


def _parent_of_new_fork(training: Training, cluster: Cluster) -> Parent | None:
    cluster.check_storage(training.run_dir)
    if (log := cluster.storage(training.run_dir).open_log()).latest:
        return None
    with contextlib.ExitStack() as pins:
        return find_beginning(training, cluster, log, pins).parent


def _name_of(parent: Parent) -> str:
    return f"{parent.run}.{parent.save.generation}.{parent.save.step}"


def begin_run(storage: commits.Storage) -> str:
    """Returns the id of the run in this storage. A new run gets the first entry of its log, which holds one."""
    if not (log := storage.open_log()).run_id:
        if storage.log_name and remembered_name(storage.run_dir) == storage.log_name:  # 0.3.0 noted no id.
            raise commits.Damaged(
                f"{storage.run_dir} has had a run whose commit log etcd no longer has as {storage.log_name}. "
                "Put it back with `meshcut restore` on a machine that has its shards, or choose another --run-dir."
            )
        log.begin_generation(ADMISSION, "the run was submitted")
        if storage.is_shared:
            storage.claim(log.identity)
    return log.run_id


def note_latest(storage: commits.Storage) -> None:
    """Notes the run's latest commit in this user's cache, if the log is at hand. A backup is then noticed here too."""
    with contextlib.suppress(MeshcutError, OSError):
        last_seen.remember(storage.run_dir, last_seen.Seen.of(storage.open_log()))


def create_run(storage: commits.Storage) -> str:
    """Does the same after checking the storage, and creates its directory. Only a user's own command may call it."""
    storage.check(is_rehearsal())
    if not bucket_url(storage.run_dir):
        make_run_directory(storage.run_dir)
    with storage.awaited(say):
        return begin_run(storage)


def only_submission(run_dir: str) -> contextlib.AbstractContextManager[None]:
    """Keeps a second submission out. The coordinators' own locks cannot, since those are shared and taken late."""
    if not bucket_url(run_dir):
        make_run_directory(run_dir)
    return commits.storage_of(f"{run_dir}/submit").lock(shared=False)


def supersede(storage: commits.Storage, run_id: str = "") -> Mandate:
    """Gives the run a new submission's mark, unless its disk is full. If its id is not known, it is begun first."""
    mandate = Mandate(run_id or begin_run(storage), secrets.token_hex(8))
    with contextlib.suppress(OSError):
        storage.write_file(_SUBMISSION_FILE, mandate.submission.encode())
        mandate.is_marked = True
    return mandate


def side_log(run_dir: str, name: str) -> EntryStore:
    """Opens a launcher's own list of records, in the run's directory or bucket."""
    if url := bucket_url(run_dir):
        from meshcut.commits.storages.bucket import BucketLog  # These need an extra.
        from meshcut.storage.cloud.bucket import Bucket

        return BucketLog(Bucket(url) / name)
    return FileLog(Path(run_dir, name), commits.Disk())


def is_for_lack_of_room(error: commits.LogUnavailable) -> bool:
    """Returns whether such a list's disk is full. Only the run can make room, so a launcher must not wait for that."""
    return getattr(error.__context__, "errno", None) in (errno.ENOSPC, errno.EDQUOT)


def refuse_another_run(storage: commits.Storage, run_id: str) -> None:
    """Raises BadInput if a run is expected, and the storage's log is not that run's."""
    if run_id and (found := storage.open_log(skip_damaged=True).run_id) != run_id:
        raise BadInput(describe_absence(storage, run_id, found))


def describe_absence(storage: commits.Storage, run_id: str, found: str) -> str:
    """Says that a storage holds the run `found`, or none, in place of the one that was submitted."""
    place = f"The log {storage.log_name} in etcd" if storage.log_name else storage.run_dir
    advice = "Check etcd's disks and any --etcd flags" if storage.log_name else "Check that its disk is mounted"
    return (
        f"{place} does not hold the run that was submitted, {run_id}, but {f'the run {found}' if found else 'none'}. "
        f"{advice}. For a new run, choose another --run-dir."
    )
