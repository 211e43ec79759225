"""Supplies a machine's workers with what they need in a generation: their leases, and the loader's batches."""

from msgspec.structs import replace

from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.agent.process_table import ProcessTable, State
from meshcut.runtime.protocol.agent.progress import MachineProgress
from meshcut.runtime.protocol.agent.slots import MachineSlots
from meshcut.runtime.protocol.agent.uplink import Uplink
from meshcut.runtime.protocol.messages import Cause, Fault

REASSIGNING_S = 2.0
"""Past the stall limit, the leader has this long to bring in a spare before a stuck batch loader is restarted."""


def due_error(progress: MachineProgress) -> Fault | None:
    """Returns why the workers cannot go on, if the batch that they need next cannot be made."""
    if error := progress.due_batch_error():
        return Fault(progress.error_causes.get(error, Cause.ERROR), error, min(progress.ranks))
    if error := progress.sets.due_error:
        return Fault(progress.error_causes.get(error, Cause.ERROR), error, min(progress.ranks), progress.finished + 1)
    return None


class Supply:
    """Appends the agent's orders for its workers and its loader to `effects`."""

    def __init__(
        self, processes: ProcessTable, uplink: Uplink, slots: MachineSlots, timing: m.Timing, effects: list[s.Effect]
    ) -> None:
        self._processes, self._uplink, self._slots, self._effects = processes, uplink, slots, effects
        self._heartbeat_s = timing.heartbeat_s
        self._sent_lease: m.Lease | None = None

    def begin(self, now: float, progress: MachineProgress, rescued: dict[int, m.Slot]) -> None:
        """Has each worker join a generation, with its first lease and any slot that it is to begin from."""
        self._sent_lease = lease = self._lease(now, progress)
        for rank, child in self._processes.by_rank.items():
            child.enter(now, State.RUNNING)
            child.finish(now, progress.start.step - 1)  # It has yet to get that step's state.
            slots = self._slots.give_file(child.id, rescued.get(rank)), rescued.get(rank)
            self._effects.append(s.ToChild(child.id, m.Join(rank, progress.start, lease, progress.ranks, *slots)))

    def end(self, now: float, progress: MachineProgress, limit_s: float) -> None:
        """Deals with the batch that is being made as a generation ends. One that has taken `limit_s` is stuck."""
        set_began_at = progress.sets.began_at if progress.sets.is_making else now
        if max(progress.batch_delay_s(now), now - set_began_at) >= limit_s:
            self.restart_loader(now, progress)  # Otherwise the next generation's batches would queue behind it.
        elif progress.is_making_batch and (loader := self._processes.loader):
            loader.old_batch_began_at = progress.batch_began_at

    def ask_for_batches(self, now: float, progress: MachineProgress, program: s.ProgramFetched | None) -> None:
        """Asks the loader for the next batches, if any are due."""
        loader = self._processes.loader
        if loader and loader.state is State.IDLE and program and self._uplink.assignment:
            checked_ranks = self._uplink.assignment.checked_ranks
            if numbers := progress.sets.request(now):
                rest = checked_ranks, progress.start.disabled_features
                wanted = m.MakeSetBatches(progress.generation, progress.ranks, *numbers, {}, *rest)
                self._effects.append(s.ToChild(loader.id, wanted))
            last_step = progress.orders.last_step if program.has_caller else program.last_step
            if request := progress.request_batches(now, program.batches_ahead, last_step, checked_ranks):
                self._effects.append(s.ToChild(loader.id, request))

    def renew_lease(self, now: float, progress: MachineProgress) -> None:
        """Sends the workers a new lease if it gives them more than their last."""
        lease, sent = self._lease(now, progress), self._sent_lease
        assert sent is not None
        gained_s = max(lease.lease_until - sent.lease_until, lease.limit - sent.limit)
        has_new_save = not set(lease.saves) <= set(sent.saves) or lease.save_retries > sent.save_retries
        has_news = lease.run_until > sent.run_until or lease.call > sent.call or lease.repeats != sent.repeats
        has_new_save |= lease.confirm != sent.confirm or not set(lease.keeps) <= set(sent.keeps)
        has_new_save |= (lease.held_saves, lease.failed_saves) != (sent.held_saves, sent.failed_saves)
        if gained_s >= self._heartbeat_s / 2 or has_news or has_new_save or lease.sets != sent.sets:
            self._sent_lease = lease
            self._effects += [s.ToChild(child.id, lease) for child in self._processes.by_rank.values()]

    def catch_up(self, now: float, progress: MachineProgress | None, machine: str) -> None:
        """Notes that the loader is reading its way to a place in a stream, and so is not stuck."""
        if (loader := self._processes.loader) and loader.old_batch_began_at is not None:
            loader.old_batch_began_at = now
        if progress and progress.catch_up(now):
            reason = f"{machine} is reading through a stream to reach the batch of step {progress.batches_until + 1}"
            self._effects.append(s.Record("waiting", {"reason": reason}))

    def _lease(self, now: float, progress: MachineProgress) -> m.Lease:
        lease, keeps = self._uplink.workers_lease(now, progress), self._slots.allot(progress)
        if not keeps:
            return lease
        self._slots.sweep(self._processes.children.keys())  # A dead worker's file goes before any other is filled.
        return replace(lease, keeps=keeps)

    def replace_stuck_loader(self, now: float, progress: MachineProgress, stall_limit_s: float) -> None:
        """Tries a new process, which often helps. The limit doubles, so a batch that is only slow gets done."""
        limit_s = stall_limit_s * (2 ** (progress.loader_restarts + 1) - 1) + REASSIGNING_S
        if (progress.awaits_batch or progress.sets.is_awaited) and now - progress.moved_at > limit_s:
            progress.loader_restarts += 1
            self.restart_loader(now, progress)

    def restart_loader(self, now: float, progress: MachineProgress | None) -> None:
        """Ends the loader. The next one is asked for whatever it still owed."""
        if self._processes.loader:
            self._processes.dismiss(now, self._processes.loader)
        if progress:
            progress.loader_replaced()
