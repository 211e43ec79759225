"""The pure functions that work out the parts of an agent's Status, and whether the leader needs a new one."""

from collections.abc import Iterable, Iterator

import msgspec

from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.agent.process_table import ProcessTable
from meshcut.runtime.protocol.agent.progress import MachineProgress


def with_progress(status: m.Status, progress: MachineProgress) -> m.Status:
    """Returns the status with the fields about the generation that the machine has joined."""
    return msgspec.structs.replace(
        status,
        joined=progress.generation,
        finished=progress.finished,
        batches_until=progress.batches_until,
        batch_hashes=progress.next_batch_hashes,
        batches_failed=progress.batch_error is not None,
        call=progress.orders.call,
        metrics=tuple(metrics for metrics in progress.metrics if metrics.step <= progress.finished),
        nan_changes={step: changes for step, changes in progress.nan_changes.items() if step <= progress.finished},
        checks=dict(progress.checks.by_step),
        saves=tuple(progress.saves.values()),
        failed_saves=progress.failed_saves,
        late_receiver=progress.late_receiver if progress.is_copying else "",
        room=progress.room,
        save_retries=progress.grant.save_retries,
        confirmed=progress.confirmed,
        is_healed=progress.is_healed and not progress.is_refilling,
        healing_fault=progress.healing_fault,
        fault=progress.fault,
        overrun=progress.overrun,
        costs=progress.costs,
    )


def has_news(last: m.Status, status: m.Status, progress: MachineProgress | None) -> bool:
    """Returns whether the leader needs a status before the next heartbeat. Batches that are far ahead can wait."""
    has_batches = status.batches_until != last.batches_until or status.batch_hashes.keys() - last.batch_hashes.keys()
    if has_batches and progress and progress.are_batches_awaited:
        return True
    if progress and not progress.fault:  # The status that reports a step also has its slots.
        if not set(status.slot_offer.copies) <= set(last.slot_offer.copies):
            return True
        status = msgspec.structs.replace(status, slot_offer=last.slot_offer)
    if not (progress and progress.grant.held_saves):
        status = msgspec.structs.replace(status, room=last.room)
    if progress and progress.is_whole_mesh:  # It needs no grant for a call.
        status = msgspec.structs.replace(status, call=last.call)
    return last != msgspec.structs.replace(status, batches_until=last.batches_until, batch_hashes=last.batch_hashes)


def stall(now: float, progress: MachineProgress, processes: ProcessTable, offset_s: float) -> m.Stall:
    """Returns this machine's stall in the earliest step that is unfinished anywhere in the mesh.

    A worker that is past that step counts as stalled in it, because it will send nothing more for it. Until a
    generation's first step is granted, getting the state is judged in the same way, as if it were the step before.
    So is a call. The leader's clock is at least `offset_s` ahead of this machine's.
    """
    step = max(progress.grant.finished, progress.grant.computed) + 1
    is_starting = progress.grant.run_until <= progress.start.step
    judged, workers = progress.start.step if is_starting else step, processes.by_rank.values()
    call = progress.granted_call
    lasted_s, since = processes.stall(now, judged, call)
    may_overrun = any(child.may_overrun and not child.is_past(judged, call) for child in workers)
    is_idle = bool(is_starting or call) and all(child.is_past(judged, call) for child in workers)
    link, traffic = (
        processes.silent_link(),
        (processes.traffic, processes.unanswered_link(), processes.feared_traffic(now)),
    )
    extra_run = None if call else processes.extra_run_stall(now, judged, offset_s)
    return m.Stall(step, lasted_s, since + offset_s, link, may_overrun, is_idle, *traffic, now + offset_s, extra_run)


def disk_waits(processes: ProcessTable, disk_call_s: float) -> Iterator[m.Slowdown]:
    """Yields the disk calls of the agent and its children that have not returned."""
    yield m.Slowdown("the agent has waited for its disk", disk_call_s, is_stuck=True)
    for child in processes.children.values():
        if child.disk_call_s:
            yield m.Slowdown(f"{child} has waited for its disk", child.disk_call_s, is_stuck=True)


def slowdowns(
    now: float,
    progress: MachineProgress | None,
    processes: ProcessTable,
    disk_call_s: float,
    failed_saves: tuple[float, float] | None,
) -> Iterator[m.Slowdown]:
    """Yields everything on this machine that may be holding up the run."""
    yield from disk_waits(processes, disk_call_s)
    if failed_saves:
        # It counts only up to the last failure, so that one failure before a long commit interval replaces nobody.
        first_at, last_at = failed_saves
        yield m.Slowdown("every save has failed", last_at - first_at, is_stuck=True)
    if progress and progress.sets.is_awaited:
        reason = "the workers have waited for a batch to evaluate on"
        yield m.Slowdown(reason, now - progress.sets.began_at, is_stuck=True, is_batch=True)
    if progress:
        reason = f"the loader has been making the batch of step {progress.batches_until + 1}"
        reason += ", restarts included," if progress.loader_restarts else ""
        yield m.Slowdown(reason, progress.batch_delay_s(now), is_stuck=True, is_batch=True)
        if progress.grant.held_saves and progress.measuring_since:
            yield m.Slowdown("its disk has been making room for a save", now - progress.measuring_since, is_stuck=False)
        if (step := progress.awaited_save) is not None:
            what = "copied to other machines" if step in progress.copying else "saved"
            reason = f"the workers have waited for step {step} to be {what}"
            yield m.Slowdown(reason, now - progress.moved_at, is_stuck=False, is_save=True)


def worst(found: Iterable[m.Slowdown], timing: m.Timing) -> m.Slowdown | None:
    """Returns the worst of the slowdowns that have lasted long enough to report."""
    long_enough = (slowdown for slowdown in found if slowdown.lasted_s >= timing.slow_s)
    return max(long_enough, key=lambda slowdown: (slowdown.is_stuck, slowdown.lasted_s), default=None)
