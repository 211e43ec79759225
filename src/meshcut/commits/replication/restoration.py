"""Puts a commit log that etcd has lost back into it, from the machines' copies.

1. It seals the copies that were heard. Too few are then left for the old log's leader to confirm anything more.
2. It reads them again, since that leader may have got further meanwhile.
3. It gives each the entry with which the log goes on. Of two commands that restore at once, only one can do that.
4. It writes the log into etcd.

That entry lies far beyond the old log's end, and counts as a rollback. So a machine that the user has done without can
rejoin like any old disk. One that nobody knew of keeps any later commit (see passed_over.py). Each step may be repeated
after any failure.
"""

import secrets
import time
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from meshcut.commits import last_seen
from meshcut.commits.failures import BadCopy, Damaged, Unreachable
from meshcut.commits.log import entries, heads
from meshcut.commits.log.local_copy import JUMP, PART_ENTRIES, KeepLog, era_of
from meshcut.commits.log.log import CommitLog
from meshcut.commits.records import LogExtent, Roster
from meshcut.commits.replication.survivors import ASKED_AT_ONCE, Source, Survivors, describe_latest
from meshcut.commits.storages.directories import LocalDisks
from meshcut.errors import BadInput
from meshcut.rpc import ChannelClosed

JUMPS, JUMPS_IN_DOUBT = 2, 10
"""How far the log skips. Machines that the user does without may have been through restorations of their own."""
_RIVAL = "Another command is restoring the commit log. Try again when it has ended."


def is_whole(log: CommitLog) -> bool:
    """Returns whether a log has its run's record and all its kept commits, and so needs nothing from the copies."""
    try:
        _ = log.run, log.commits
        return not log.damaged_steps()
    except Damaged:
        return False


def require_certain(survivors: Survivors, step: int | None) -> CommitLog:
    """Opens the copies' log, provided that it has every confirmed commit, or has the step that the user has named."""
    log = survivors.open_log()
    if not log.extent.length:
        raise Unreachable("No machine that answers has a copy of the run's commit log.")
    if step is not None:
        survivors.open_log(skip_damaged=True).checkpoint(step or None)
    elif doubt := survivors.doubt(log):
        raise Unreachable(doubt)
    return log


def restore(storage: LocalDisks, survivors: Survivors, step: int | None = None) -> CommitLog:
    """Restores the log, and returns it. It raises Unreachable if that could lose a commit, unless a `step` is named."""
    if storage.run_in_etcd() not in ("", survivors.run):
        raise BadInput(f"etcd knows another run as {storage.etcd.name}. Give this one a new --etcd-name.")
    require_certain(survivors, step)
    noted = last_seen.recall(storage.run_dir, survivors.run).committed
    start = era_of(max(survivors.extent.length, noted, storage.floor_in_etcd() + 1)) + JUMP * (
        JUMPS if step is None else JUMPS_IN_DOUBT
    )
    if problem := survivors.seal(start):
        raise Unreachable(f"{problem} Mend that, and try again.")
    log = require_certain(survivors, step)
    if log.extent.length > start:
        raise Unreachable(_RIVAL)
    restored = survivors.entries | {start: _first_entry(log, start, survivors.heard, step is not None)}
    copies = {shown.machine: source for source, shown in survivors.shown.items() if shown.machine}
    with ThreadPoolExecutor(ASKED_AT_ONCE) as threads:
        list(threads.map(lambda source: _bring_up_to_date(survivors, source, restored), copies.values()))
    if not storage.refill(restored, survivors.files):
        raise Unreachable(_RIVAL)
    log = storage.etcd_as_it_is()
    last_seen.remember(storage.run_dir, last_seen.Seen.of(log))
    return log


def describe_restored(log: CommitLog) -> str:
    """Returns the words for what a restored log has, and for the kept commits that no copy had intact."""
    if lost := log.damaged_steps():
        return (
            f"with {describe_latest(log)}, but without these kept steps, which are damaged: {', '.join(map(str, lost))}"
        )
    return f"with {describe_latest(log)}" + ", but with a damaged entry among the recent commits" * (not is_whole(log))


def _bring_up_to_date(survivors: Survivors, source: Source, log: dict[int, bytes]) -> None:
    shown, extent = survivors.shown[source], LogExtent(max(log) + 1, max(log) + 1)
    try:
        while (after := shown.length) < extent.length:
            part = {index: log[index] for index in sorted(at for at in log if at >= after - 1)[:PART_ENTRIES]}
            files = {name: data for name, data in survivors.files.items() if name not in shown.files}
            shown = survivors.keep(source, KeepLog(survivors.run, shown.machine, extent, after, part, files))
            if shown.length == after:
                raise BadCopy("takes no entries")
    except (BadCopy, ChannelClosed) as fault:
        raise Unreachable(f"The copy of the commit log on {shown.machine} {fault}. Mend that, and try again.") from None


def _first_entry(log: CommitLog, index: int, heard: list[str], names_step: bool) -> bytes:
    """Returns the entry with which a restored log goes on. The machines that were not heard are known to be lost.

    Its generation is beyond the old log's. It also follows the clock, so that two restorations which know nothing of
    each other do not give two saves one name.
    """
    generation = max(log.generation + JUMP, now_ms := time.time_ns() // 10**6)
    head = replace(log.head, generation=generation, leader="", ended_at=None, roster_at=index, restored_at=index)
    head = replace(head, jumped=(*head.jumped, (log.extent.length, index)))
    head = heads.with_step_named(head, now_ms) if names_step else head
    roster = Roster(tuple(machine for machine in log.roster.machines if machine.name in heard))
    return entries.encode_readable(entries.Entry(entries.FORMAT, index, secrets.token_hex(8), 0, head, roster))
