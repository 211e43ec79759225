"""One machine's slots: which step goes into which, what each holds, and when a dead worker's file can go.

messages/slots.py explains the whole. The labels are here and not in the files, and a slot loses its label before any
worker may write to it again. So a label never describes a slot that is half written.

The exception is a machine with the memory for only one slot. That keeps its label until a worker has filled it again,
since it would otherwise be of no use for as long as steps are granted ahead. A fault during the fill leaves a slot that
fails its hash, and the run goes on from its latest commit.
"""

import statistics
from collections import deque
from collections.abc import Collection
from dataclasses import dataclass, field

from meshcut.commits import Save
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.agent.guard import Guard
from meshcut.runtime.protocol.agent.progress import MachineProgress

IDLE_CORES, IDLE_BESIDE_COPIES = 1.5, 0.5
"""Copies take no processor time from the workers if this many cores have been idle, without them or with them."""


@dataclass
class _Label:
    """One step's slots. The step has the same index in every worker's file."""

    index: int
    filled: dict[int, m.Slot] = field(default_factory=dict)
    fill_s: float = 0.0


@dataclass
class _Owner:
    """A worker that is alive, or whose slots are still needed."""

    file: str
    has_opened: bool = False
    has_exited: bool = False


class MachineSlots:
    """The agent's policy for its slots. It appends to the agent's `effects`."""

    def __init__(self, effects: list[s.Effect]) -> None:
        self._effects = effects
        self.guard = Guard(effects)
        self._kept: m.Kept | None = None
        self._older: m.Kept | None = None
        self._copy_cost: s.CopyCost | None = None
        self._idle_cores: deque[float] = deque([0.0], maxlen=20)
        self._labels: dict[Save, _Label] = {}
        self._ranks: tuple[int, ...] = ()
        self._count = m.SLOTS
        self._owners: dict[int, _Owner] = {}
        self._fill_s: deque[float] = deque(maxlen=3)
        """The last few times that filling took. It is empty if the machine has no slots."""

    def reset(self, expected_fill_s: float | None, copy_cost: s.CopyCost | None, count: int = m.SLOTS) -> None:
        """Takes another program, with room for `count` slots for each worker. Without an estimate, it has none."""
        self.forget()
        self._count = count
        self._fill_s.clear()
        self._fill_s.extend(() if expected_fill_s is None else [expected_fill_s])
        self._copy_cost = None if expected_fill_s is None else copy_cost
        self._estimate_copies()

    def probed(self, idle_cores: float) -> None:
        """Takes a measurement of the machine's load."""
        self._idle_cores.append(idle_cores)
        self._estimate_copies()

    def _estimate_copies(self) -> None:
        cost, needed_cores = self._copy_cost, IDLE_BESIDE_COPIES if self.guard.is_in_use else IDLE_CORES
        is_idle = statistics.fmean(self._idle_cores) >= needed_cores
        self.guard.cost_s = None if cost is None else cost.link_s + (0.0 if is_idle else cost.cpu_s)

    def forget(self) -> None:
        """Gives up all that the slots hold."""
        self._kept, self._older, self._labels = None, None, {}
        self.guard.forget()

    def find(self, copy: m.SlotCopy) -> tuple[m.Slot, ...]:
        """Returns where this machine has some ranks' slots of a step, or nothing if it lacks any."""
        filled = self._labels[copy.save].filled if copy.save in self._labels else {}
        return (
            tuple(map(filled.__getitem__, copy.ranks)) if filled.keys() == {*copy.ranks} else self.guard.slots_of(copy)
        )

    def add_file(self, child: int, file: str) -> None:
        """Notes the file that a new worker will fill."""
        if file:
            self._owners[child] = _Owner(file)

    def exited(self, child: int) -> None:
        """Notes that a process has ended, and so can write no more."""
        if child in self._owners:
            self._owners[child].has_exited = True

    def give_file(self, child: int, rescued: m.Slot | None) -> str:
        """Returns the file that a worker is to fill, or "" if none.

        A new worker that begins from a dead one's slot takes that file for its own, since the pages are there already.
        """
        if not (self._fill_s and (heir := self._owners.get(child))):
            return ""
        dead = next((one for one in self._owners.values() if rescued and one.file == rescued.file), None)
        if dead and dead.has_exited and not heir.has_opened:
            heir.file, dead.file = dead.file, heir.file
        heir.has_opened = True
        return heir.file

    def offer(self, is_running: bool) -> m.SlotOffer:
        """Returns the `Status.slot_offer`."""
        if not self._fill_s:
            return m.SlotOffer()
        whole = tuple(save for save, label in self._labels.items() if len(label.filled) == len(self._ranks))
        known, records = (
            self._kept.save if self._kept else None,
            (None, None) if is_running else (self._kept, self._older),
        )
        fill_s, guard = statistics.median_low(self._fill_s), self.guard
        return m.SlotOffer(fill_s, self._ranks, whole, known, *records, guard.cost_s, guard.address, guard.copies)

    def follow(self, assignment: m.Assignment) -> None:
        """Takes the leader's word on which step is kept. A later leader that knows of none has no use for any."""
        self._older = next(
            (one for one in (self._kept, self._older) if one and one.save == assignment.older_save), None
        )
        if assignment.kept or (self._kept and self._kept.save != assignment.kept_save):
            self._kept = assignment.kept
        if assignment.kept_save is None:
            self._labels = {save: one for save, one in self._labels.items() if save.generation == assignment.generation}

    def begin(self, progress: MachineProgress) -> dict[int, m.Slot] | None:
        """Returns the slot from which each rank begins a generation, if that is a rescue, or None if one is missing."""
        save = progress.start.kept
        self._labels = {save: self._labels[save]} if save and save in self._labels else {}
        self._ranks = progress.ranks
        if save is None:
            return {}
        copy = m.SlotCopy.of(save, progress.ranks)
        return dict(zip(copy.ranks, self.find(copy), strict=False)) or None

    def allot(self, progress: MachineProgress) -> tuple[tuple[int, int], ...]:
        """Frees the slots of steps that the leader has passed over, and returns the `Lease.keeps`."""
        if not (self._labels or progress.grant.keeps):
            return ()
        wanted = [Save(progress.generation, step) for step in progress.grant.keeps]
        needed = {*wanted, *(one.save for one in (self._kept, self._older) if one)}
        self._labels = {save: label for save, label in self._labels.items() if save in needed}
        # Until a rescue is committed, a paused worker's file takes the memory that its successor's would.
        if self._fill_s and not progress.is_rescuing:
            taken = (label for save, label in self._labels.items() if self._count > 1 or save in wanted)
            free = sorted(set(range(self._count)) - {label.index for label in taken})
            waiting = [save for save in wanted if save not in self._labels and save.step > progress.finished]
            self._labels |= {save: _Label(index) for save, index in zip(waiting, free, strict=False)}
        return tuple((save.step, self._labels[save].index) for save in wanted if save in self._labels)

    def filled(self, child: int, rank: int, report: m.SlotFilled) -> None:
        """Takes a worker's report."""
        label = self._labels.get(Save(report.generation, report.step))
        if label is None or label.index != report.index:
            return
        self._labels = {save: one for save, one in self._labels.items() if one is label or one.index != label.index}
        label.filled[rank] = m.Slot(self._owners[child].file, report.index, report.hash)
        label.fill_s = max(label.fill_s, report.took_s)
        if len(label.filled) == len(self._ranks):
            self._fill_s.append(label.fill_s)

    def sweep(self, children: Collection[int]) -> None:
        """Frees the files of the workers that are gone, once no label names them."""
        if gone := self._owners.keys() - children:
            named = {slot.file for label in self._labels.values() for slot in label.filled.values()}
            for child in sorted(child for child in gone if self._owners[child].file not in named):
                self._effects.append(s.FreeSlots(self._owners.pop(child).file))
