"""Opens what a run directory holds: its commit log, and its commits for reading while the run goes on."""

import contextlib
import functools
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from meshcut.commits.disk import Disk
from meshcut.commits.etcd_settings import Etcd
from meshcut.commits.failures import Damaged, LogUnavailable, Retired
from meshcut.commits.latest import find_latest
from meshcut.commits.log.log import CommitLog
from meshcut.commits.records import Checkpoint, Machine, Placement, Run, Save
from meshcut.commits.replication.receipts import find_receipt
from meshcut.commits.replication.streams import StreamedRanges
from meshcut.commits.replication.survivors import LIST_THEM, Known
from meshcut.commits.shards.open_files import opened_files
from meshcut.commits.shards.peers import Peers, RemoteCopy
from meshcut.commits.shards.reader import Reader
from meshcut.commits.shards.shard_file import SCRATCH_BYTES, ReadAhead, Source
from meshcut.commits.shards.shards import Shards
from meshcut.commits.storages import Storage, find_storage, storage_of
from meshcut.commits.storages.directories import LocalDisks
from meshcut.errors import BadInput
from meshcut.rpc import Address, Secret
from meshcut.storage.kinds import refuse_if_log_is_elsewhere

READ_THREADS = 8
"""How many machines an export reads from at once. More threads only contend for the interpreter lock."""
READ_AHEAD_BYTES = 1 << 27
"""The most that an export reads ahead, in all the shards on other machines together."""


class OpenCommit(Reader):
    """Reads a commit, and knows the log in which it was found."""

    log: CommitLog
    storage: Storage
    """Where the files beside that log are."""
    run: Run
    """The record under which it was committed."""
    loss: str | None
    """What to tell the user, if the log comes from the machines' copies."""

    def doubt_about_data(self) -> str | None:
        """Says so if its data has yet to be rechecked, and raises BadInput if the recheck has found other data."""
        recheck, step = self.log.recheck, self.commit.step
        if not recheck or not recheck.is_open or step <= (sound := recheck.steps_held[0]):
            return None
        if recheck.failure:
            raise BadInput(
                f"Step {step} may have trained on changed data: a recheck found that {recheck.failure.rstrip('.')}."
                f" Name step {sound}, which is from before the change. To accept the change, first run `meshcut train` "
                "on that run with --allow-change data."
            )
        return f"The run was resumed at step {sound}, and its recheck has yet to confirm that the data is unchanged."


def open_log(
    run_dir: str | Path, etcd: Etcd | None = None, *, skip_damaged: bool = False, disk: Disk | None = None
) -> CommitLog:
    """Opens a run's commit log, which is in etcd if the caller gives `etcd` or the directory remembers one."""
    return find_storage(run_dir, etcd).open_log(skip_damaged=skip_damaged, disk=disk)


class Readable(NamedTuple):
    """A run's log for a command that only reads."""

    storage: Storage
    log: CommitLog
    loss: str | None = None
    """What to tell the user, if the log comes from the machines' copies."""


@contextlib.contextmanager
def open_to_read(
    storage: Storage,
    step: int | None = None,
    secret: Secret | None = None,
    servers: Sequence[Address] = (),
    known: Known = Known(),
) -> Iterator[Readable]:
    """Opens a run's latest log, which may be a machine's copy. A caller who names a `step` needs only one with that."""
    if not isinstance(storage, LocalDisks):
        refuse_if_log_is_elsewhere(storage.run_dir)
        if step is not None:
            yield Readable(storage, storage.open_log(skip_damaged=True))
            return
    with find_latest(storage, secret, servers, known) as (log, loss, doubt, survivors):
        if log and not loss:
            yield Readable(storage, log if step is None else storage.open_log(skip_damaged=True))
            return
        assert loss
        if survivors and not log and (receipt := find_receipt(storage.shards(), survivors.etcd.name, step)):
            news = f"This run's last commits are those of 0.2.0, which has left a receipt of step {receipt.step} here."
            if step is None and not receipt.is_latest(survivors):
                raise type(loss)(
                    f"{loss}\n{news} Another machine may have led since. {LIST_THEM} Or give --step {receipt.step}."
                )
            yield Readable(storage, receipt.log, f"etcd does not have the commit log now. {news}")
            return
        if survivors and step is not None and survivors.heard:
            try:
                (log := survivors.open_log(skip_damaged=True)).checkpoint(step)
                doubt = ""
            except (Damaged, BadInput) as problem:
                doubt = str(problem)
        elif log and doubt:
            advice = "Bring those machines back" if servers else LIST_THEM.rstrip(".")
            doubt = f"{doubt} {advice}, or name the step with --step."
        if survivors and log and not doubt:
            news = "etcd does not have the commit log now, so this is read from its copies on"
            yield Readable(survivors, log, f"{news} {', '.join(survivors.heard)}.")
        elif step is not None and isinstance(loss, Damaged):
            yield Readable(storage, storage.open_log(skip_damaged=True))
        else:
            if isinstance(loss, LogUnavailable) and survivors and not (servers or log):
                doubt = f"Is etcd lost? {LIST_THEM}"
            raise type(loss)(f"{loss}\n{doubt}".strip())


def _retired_here(run_dir: str | Path, log: CommitLog, step: int | None) -> Checkpoint | None:
    """Returns a step's commit if a log in etcd has retired it, but this directory still has shards of it.

    That is a backup, or an original whose copy went on in its place. Neither has a log of its own to keep the commit.
    """
    if step is None or not (log.identity and log.identity.has_local_disks):
        return None
    with contextlib.suppress(OSError):
        saves = [save for save in Shards(run_dir).saves() if save.step == step and log.retained.is_garbage(save)]
        return next(filter(None, map(log.retired_checkpoint, reversed(saves))), None)
    return None


def _is_all_here(shards: Shards, checkpoint: Checkpoint) -> bool:
    """Returns whether this directory seems to have the whole commit, or the only machine's reserves for it."""
    files = (shards.local_copy(part.save, rank) for part in checkpoint.commit.parts for rank in part.shards)
    is_alone = checkpoint.current is not None and len(checkpoint.current.machines) == 1
    return all(file.version() for file in files) or (is_alone and bool(shards.find_reserves(checkpoint, None)))


@contextlib.contextmanager
def read_saved(
    run_dir: str | Path,
    step: int | None = None,
    *,
    etcd: Etcd | None = None,
    secret: Secret | None = None,
    servers: Sequence[Address] = (),
    after: int | None = None,
    known: Known = Known(),
) -> Iterator[OpenCommit]:
    """Opens a commit for reading, by default the latest, and keeps it from being collected until the block ends.

    A run on local disks needs the job's `secret`. Its shards are then read from the addresses in the log, where its
    agents listen, and `meshcut serve` once it has ended. `servers` names other addresses.

    With `after`, the default is the oldest commit after that step, which is likely to be kept the longest.
    """
    with contextlib.ExitStack() as stack:
        stack.enter_context((storage := storage_of(run_dir, etcd)).reading())
        pin = stack.enter_context(contextlib.closing(storage.pin()))
        source, log, loss = stack.enter_context(open_to_read(find_storage(run_dir, etcd), step, secret, servers, known))
        placement = log.placement
        placement = Placement(tuple(Machine(str(at), at, ()) for at in servers)) if servers else placement
        peers = None
        if placement and secret:
            peers = stack.enter_context(contextlib.closing(Peers(secret, open_connections=sys.maxsize)))
            peers.hold((*placement.machines, *placement.heirs), None)
            log.refresh()
        if step is None and after is not None:
            step = next((commit.step for commit in log.commits if commit.step > after), None)
        retired = _retired_here(run_dir, log, step)
        checkpoint = retired or log.checkpoint(step)
        if checkpoint is None:
            raise BadInput(f"No step has been committed in {run_dir}. Name the --run-dir of `meshcut train`.")
        pin.narrow(checkpoint.commit.saves)
        shards, commit = storage.shards(), checkpoint.commit
        if placement and peers:
            peers.hold((*placement.machines, *placement.heirs), commit.saves)
        elif placement and not _is_all_here(shards, checkpoint):
            raise BadInput(f"The shards of {run_dir} are on several machines. Give the job's --secret-file.")
        if servers:
            checkpoint = Checkpoint(commit, checkpoint.schema, current=placement, run=checkpoint.run)
        ahead_bytes = min(READ_AHEAD_BYTES // checkpoint.schema.mesh.size, SCRATCH_BYTES)
        held = {} if pin.holds or shards.is_remote else stack.enter_context(opened_files(shards, commit))

        def sources(save: Save, rank: int) -> Iterator[Source]:
            for source in shards.sources(checkpoint, peers, save, rank):
                if isinstance(source, RemoteCopy) and secret:
                    yield ReadAhead(StreamedRanges(source, secret), ahead_bytes)
                else:
                    yield source
            if (save, rank) in held:
                yield held[save, rank]

        threads = READ_THREADS if peers else storage.read_threads
        opened = OpenCommit(checkpoint, sources, threads, functools.partial(shards.find_reserves, checkpoint, peers))
        opened.log, opened.run = log, log.run_of_commit(commit.save)
        opened.storage, opened.loss = source, loss
        try:
            yield opened
        except Damaged as error:
            if retired:
                raise BadInput(f"Step {step} has been retired, and not all of its shards are left. {error}") from None
            shards.require_in_place(log.identity)
            log.refresh()
            if not log.retained.is_garbage(commit.save):
                raise
            gone = Retired(
                f"Step {commit.step} was retired while it was being read. A reader keeps its commit only while it can "
                f"write to {run_dir}. Try again" + ("." if pin.holds else ", or ask the run's owner to export it.")
            )
            gone.outlived_step = commit.step if log.keeps_older else None
            raise gone from None
