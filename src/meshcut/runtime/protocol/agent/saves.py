"""Takes a save from the workers' reports to the machine's. With local disks that is: written -> healed -> copied.

Saves wait for healing, because after each commit another disk may be lost, and every kept commit must survive that.
"""

import msgspec

from meshcut.commits import Retained, Save
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.agent.progress import MachineProgress
from meshcut.runtime.protocol.messages import Cause, Fault


class MachineSaves:
    """The agent's policy for its saves."""

    def __init__(self, effects: list[s.Effect]) -> None:
        self.failed: tuple[float, float] | None = None
        """When the first and the last of the saves failed that have failed in a row on this machine's disk."""
        self._effects = effects
        self._leader = 0
        self._measured_for: object = None
        self._begun: int | None = None
        """The step of a save that some workers are still writing, while the others' shards are being copied."""

    def begin(self, now: float, progress: MachineProgress, leader: int, retained: Retained | None) -> None:
        """Takes a generation that the machine has just joined, under this coordinator."""
        self._leader = leader
        self._measure_room(now, progress, retained)

    def allow_healing(self, progress: MachineProgress) -> None:
        """Begins the generation's healing, now that no worker needs the links and disks to get its state."""
        if progress.is_heal_deferred:
            self._heal(progress)

    def follow(self, now: float, progress: MachineProgress, retained: Retained | None) -> None:
        """Takes a new grant: it leaves the saves that have failed elsewhere, and has a changed room measured."""
        self._measure_room(now, progress, retained)
        if self._begun in progress.grant.failed_saves:
            self._leave_begun()
        for position, step in enumerate(list(progress.copying)):
            if step in progress.grant.failed_saves and progress.is_copying and not position:
                self._effects.append(s.CallOff())
            elif step in progress.grant.failed_saves:
                self._finish(now, progress, progress.copying.pop(step).called_off(), is_own_fault=False)

    def end(self, progress: MachineProgress) -> None:
        """Leaves the copying of a generation that has been aborted."""
        self._leave_begun()
        if progress.is_copying:
            self._effects.append(s.CallOff())

    def written(self, now: float, progress: MachineProgress, own: m.SaveReport) -> bool:
        """Takes a worker's report, and returns whether the leader has to hear of it."""
        if own.error and own.step == self._begun:
            self._leave_begun()
        if (report := progress.written(own)) is None:
            self._begin_copies(progress, own)
            return bool(own.error)
        is_disk_shared = progress.start.placement is None
        if report.step in progress.grant.failed_saves and not (report.error or is_disk_shared):
            report = report.called_off()
        if report.error or is_disk_shared:
            # A shared disk that is full is no fault of this machine's, even if it is the only one that writes.
            self._finish(now, progress, report, bool(report.error) and not (report.is_disk_full and is_disk_shared))
            return True
        progress.copying[report.step], self._begun = report, None
        if len(progress.copying) == 1:
            self._copy_oldest(progress)
        return False

    def copied(self, now: float, progress: MachineProgress, result: s.Replicated) -> None:
        """Finishes the save that other machines have copied, or have failed to."""
        report = progress.copying.pop(result.save.step)
        cost_s, progress.is_refilling, progress.is_copying = report.cost_s + result.cost_s, False, False
        report = msgspec.structs.replace(report, error=result.error, cost_s=cost_s, room=result.room)
        self._finish(now, progress, report.called_off() if result.is_called_off else report, result.is_own_fault)
        self._copy_oldest(progress)

    def healed(self, now: float, progress: MachineProgress, result: s.Healed, has_steps: bool) -> Fault | None:
        """Lets the waiting saves go on. After an error the oldest of them fails, and the next one tries again.

        A generation without steps has only this to do, so then it returns the fault that ends it.
        """
        progress.is_healing = False
        progress.healing_fault = Fault(Cause.STORAGE, result.error, min(progress.ranks)) if result.error else None
        if not has_steps and (result.lost or result.error):
            return result.lost or progress.healing_fault
        progress.is_healed = not result.error
        if result.error and progress.copying:
            report = progress.copying.pop(next(iter(progress.copying)))
            report = msgspec.structs.replace(report, error=result.error, room=result.room)
            self._finish(now, progress, report, result.is_own_fault)
        self._copy_oldest(progress)
        return None

    def _finish(self, now: float, progress: MachineProgress, report: m.SaveReport, is_own_fault: bool) -> None:
        """Notes that a save has ended here, and whether this machine's disk made it fail, at whichever stage."""
        if not report.is_called_off:
            self.failed = (self.failed[0] if self.failed else now, now) if is_own_fault else None
        progress.saves[report.step] = report

    def _begin_copies(self, progress: MachineProgress, own: m.SaveReport) -> None:
        """Has one worker's shard copied while the others are written, unless an earlier save needs the link."""
        is_next = progress.is_healed and not progress.copying and own.step == progress.oldest_unwritten
        has_failed = own.step in (*progress.failed_saves, *progress.grant.failed_saves)
        if progress.start.placement and is_next and not has_failed:
            self._begun, save = own.step, Save(progress.generation, own.step)
            self._effects.append(s.BeginCopies(progress.start.placement, save, own.checksums))

    def _leave_begun(self) -> None:
        if self._begun is not None:
            self._begun = None
            self._effects.append(s.CallOff())

    def _copy_oldest(self, progress: MachineProgress) -> None:
        """Starts copying the oldest save. Copying several at once would make the first commit as late as the last."""
        if progress.copying and not progress.is_healed:
            self._heal(progress)
        elif progress.copying and progress.start.placement and not progress.fault:
            report = next(iter(progress.copying.values()))
            save, progress.is_copying = Save(progress.generation, report.step), True
            self._effects.append(s.Replicate(progress.start.placement, save, report.checksums, self._leader))

    def _measure_room(self, now: float, progress: MachineProgress, retained: Retained | None) -> None:
        """A local disk's room changes when a commit is made or retired, and may be wrong when a save has failed."""
        grant, placement = progress.grant, progress.start.placement
        occasion = progress.generation, retained and retained.extent.length, grant.settled, grant.save_retries
        if placement and retained and occasion != self._measured_for:
            self._measured_for, progress.measuring_since = occasion, progress.measuring_since or now
            self._effects.append(s.MeasureRoom(progress.generation, retained, grant.saves, placement, self._leader))

    def _heal(self, progress: MachineProgress) -> None:
        """Starts restoring this machine's copies of the kept commits, unless that is done or under way."""
        if (checkpoint := progress.start.checkpoint) and not (progress.is_healed or progress.is_healing):
            progress.is_healing, progress.is_heal_deferred = True, False
            self._effects.append(s.Heal(checkpoint, progress.generation, self._leader))
