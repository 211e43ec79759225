"""Decides whether a commit log is the run's latest, for `train`, `submit`, `restore`, `export` and `status` alike.

Only a positive answer counts:

- The log in its place is the latest if it is the run's, and no record knows of more. The records are the notes beside
  the shards, DIR/etcd.json, the user's cache, a launcher's own note, and the machines' copies. An etcd that is empty,
  another cluster's or behind any of them has lost the log. One that was restored without a machine's commit is not the
  latest either, until the user names a step.
- The machines' copies then stand in for it if they are beyond doubt (see replication/survivors.py).
- Otherwise no log is the latest, and the user must name a step.
"""

import contextlib
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from meshcut.commits import last_seen
from meshcut.commits.failures import Damaged, LogUnavailable, Unreachable
from meshcut.commits.log.log import CommitLog
from meshcut.commits.records import Machine
from meshcut.commits.replication import passed_over
from meshcut.commits.replication.survivors import Known, Survivors
from meshcut.commits.storages import Storage
from meshcut.commits.storages.directories import LocalDisks
from meshcut.errors import MeshcutError
from meshcut.rpc import Address, Secret

NO_COPY = "No machine that answers has a copy of the run's commit log."


class Verdict(NamedTuple):
    """Which log is a run's latest."""

    log: CommitLog | None
    """The one in its place, or after a `loss` the longest of its copies. It is None if there is no such copy."""
    loss: MeshcutError | None = None
    """Why the one in its place is not the latest, if it is not."""
    doubt: str = ""
    """Why the copies may not be the latest either, if so."""
    survivors: Survivors | None = None


def open_latest(storage: Storage, flag: str, known: Known = Known(), survivors: Survivors | None = None) -> CommitLog:
    """Opens the log in its place, and raises Damaged if that is not the latest. `flag` is how a user names a step."""
    log, seen = storage.open_log(), known.seen
    if survivors and log.run_id:
        survivors.run = survivors.run or log.run_id
        survivors.survey(_machines_of(log))
        seen = survivors.extent
    if here := passed_over.find_here(storage.shards(), log.identity):
        raise Damaged(f"{storage.run_dir} {here}. {passed_over.advice(flag)}")
    if survivors and (found := survivors.find_passed_over(log)):
        raise Damaged(f"The disk of {found}. {passed_over.advice(flag)}")
    try:
        if seen.exceeds(log.extent):
            log.refresh()  # The run may be training.
        if seen.exceeds(log.extent) or (known.run and not log.run_id):
            raise Damaged(_describe_loss(storage, log))
        last_seen.refuse_if_put_back(storage.run_dir, log, flag)
    except Damaged as error:
        raise Damaged(f"{error}{storage.advice_on_loss if isinstance(storage, LocalDisks) else ''}") from None
    return log


def _machines_of(log: CommitLog) -> Sequence[Machine]:
    with contextlib.suppress(Damaged):
        return log.roster.machines
    return placement.machines if (placement := log.last_placement) else ()


def _describe_loss(storage: Storage, log: CommitLog) -> str:
    place = "etcd" if storage.log_name else storage.run_dir
    if not log.extent.length:
        return f"{place} has lost the run's commit log."
    return f"{place} has lost entries of the run's commit log, or has an earlier log that was given up."


@contextlib.contextmanager
def find_latest(
    storage: Storage, secret: Secret | None = None, servers: Sequence[Address] = (), known: Known = Known()
) -> Iterator[Verdict]:
    """Yields the verdict. On local disks it asks the machines at `servers`, or else those that the log names."""
    if not isinstance(storage, LocalDisks):
        yield judge(storage, known, None)
        return
    with contextlib.closing(Survivors(storage, secret, servers, known)) as survivors:
        yield judge(storage, known, survivors)


def judge(storage: Storage, known: Known, survivors: Survivors | None) -> Verdict:
    """Returns the verdict, given the means to ask the machines."""
    loss: MeshcutError = Unreachable(known.loss)
    try:
        if not known.loss:
            return Verdict(open_latest(storage, "--step", known, survivors), survivors=survivors)
    except (Damaged, LogUnavailable) as error:
        loss = error
    if not survivors:
        return Verdict(None, loss)
    try:
        if not (copied := survivors.open_log()).extent.length:
            return Verdict(None, loss, f"{NO_COPY} {survivors.silence()}".strip(), survivors)
        return Verdict(copied, loss, survivors.doubt(copied), survivors)
    except Damaged as error:
        return Verdict(None, loss, str(error), survivors)
