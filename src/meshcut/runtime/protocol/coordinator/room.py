"""Gives out the disks' room to the open saves, oldest first, so that no save takes what an earlier one needs.

Each disk has one owner: a local disk its agent, and shared storage the leader. After every commit the owner deletes
what is garbage, and measures how many saves fit beside the commits that are kept. A save is *held*, in the workers'
snapshots, until every disk has room for it and for all before it. With `--keep 2` and a disk of three saves:

    kept      room   open
    10, 20       1   30 is written, and 40 is held
    20, 30       0   30 is committed and has used that room, so 40 is still held
    20, 30       1   10 has been deleted and the room measured again, so 40 is written

With more room a save is admitted as it is granted, at no cost. If none fits, commits that no flag asks for make way.
Failing that the oldest save is tried all the same, since it may be smaller than the last. So it is if an owner gives no
answer and moves no bytes, as when its deletions hang. That save then fails or not by itself, and the steps go on.
"""

import math
from collections import Counter, deque
from collections.abc import Iterable, Mapping
from typing import Protocol

from meshcut.commits import Placement
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator.pacing import MAX_OPEN_QUICK_SAVES, StepWindow
from meshcut.runtime.protocol.messages import Room, Timing
from meshcut.support.units import describe_bytes

PATIENCE_S = 20.0
"""How long the oldest save is held for an owner that is silent. Deleting a large save may take seconds."""


def explain_lack(place: str, free_bytes: int, needed_bytes: int) -> str:
    """Returns why a new run does not start."""
    return (
        f"{place} has room for {describe_bytes(free_bytes)}, and the run needs {describe_bytes(needed_bytes)} there "
        "for a save beside the commits that it keeps. It would soon stop committing. Free some room or lower --keep, "
        "or give --survive 0 with the --copies that you want to try all the same."
    )


def find_lack(placement: Placement, needed_bytes: int, free_bytes: Mapping[str, int | None]) -> str | None:
    """Returns why local disks are too small for a new run, unless spares can stand in for those that are."""
    ranks = sum(len(machine.ranks) for machine in placement.machines)
    held: Counter[str] = Counter()
    for machine in placement.machines:
        held.update({holder.name: len(machine.ranks) for holder in placement.holders(machine.ranks[0])})
    needs = {name: needed_bytes * count // ranks for name, count in held.items()}
    room = {name: math.inf if free is None else free for name, free in free_bytes.items()}
    short = [name for name, need in needs.items() if room[name] < need]
    spares = [name for name in room.keys() - needs.keys() if room[name] >= max(needs.values(), default=0)]
    if len(short) <= len(spares):
        return None
    return explain_lack(f"The disk of {short[0]}", int(room[short[0]]), needs[short[0]])


class Keeper(Protocol):
    """The leader's view of the commits (see commits.py), as far as the ledger needs it."""

    log: s.LogState | None

    @property
    def is_frugal(self) -> bool: ...

    @property
    def is_making_room(self) -> bool: ...

    def make_room(self) -> None: ...


class Ledger:
    """The leader's account of the room in one generation."""

    def __init__(self, generation: int, window: StepWindow, has_local_disks: bool, is_rescue: bool) -> None:
        self._shared_room: Room | None = None
        self._generation, self._window, self._has_local_disks = generation, window, has_local_disks
        self._admitted_until = max(window.saves, default=-1) if is_rescue else -1
        """A rescue's save is not held, since nothing is reported before it, and its failure loses no commit."""
        self._is_ample = False
        """Whether the room that was last seen is more than any open saves can take."""
        self._log_length = self._made_room_at = -1
        self._waits_since: float | None = None
        self._has_said_so = False
        self._commits_at: deque[int] = deque(maxlen=4 * MAX_OPEN_QUICK_SAVES)
        """The log's length after each of the latest commits."""

    @property
    def held(self) -> tuple[int, ...]:
        """The `Grant.held_saves`."""
        return () if self._is_ample else tuple(step for step in self._window.saves if step > self._admitted_until)

    def hear(self, room: Room) -> None:
        """Takes a measurement of shared storage, unless a later one has overtaken it."""
        if self._shared_room is None or room.log_length >= self._shared_room.log_length:
            self._shared_room = room

    def review(self, now: float, commits: Keeper, local_rooms: Iterable[Room | None], effects: list[s.Effect]) -> bool:
        """Admits the saves that have room, and returns whether there were any."""
        if commits.log is None:
            return False
        retained, saves = commits.log.retained, self._window.saves
        if retained.extent.length != self._log_length:
            self._log_length = retained.extent.length
            if retained.extent.committed not in self._commits_at:
                self._commits_at.append(retained.extent.committed)
            if not self._has_local_disks:
                effects.append(s.MeasureRoom(self._generation, retained, tuple(saves)))
        held, rooms = self.held, set(local_rooms) if self._has_local_disks else {self._shared_room}
        fitting = min([*map(self._left_of, rooms), 1 if commits.is_frugal else math.inf])
        full = [room for room in rooms if self._left_of(room) < 1]
        if all(room and room.log_length >= self._log_length for room in full):
            self._waits_since, self._has_said_so = None, False
            if full and held and held[0] == saves[0]:
                fitting = self._is_last_resort(commits)
        elif held and held[0] == saves[0]:
            fitting = self._has_waited_in_vain(now, effects)
        admitted = (step for position, step in enumerate(saves) if position < fitting or step not in held)
        self._admitted_until = max([self._admitted_until, *admitted])
        self._is_ample = fitting >= 2 * MAX_OPEN_QUICK_SAVES
        return self.held != held

    def _left_of(self, room: Room | None) -> float:
        """Returns how many saves fit now. Each commit since the measurement has taken one, and freed none yet."""
        if room is None or room.saves is None:
            return math.inf if room else 0
        return room.saves - sum(length > room.log_length for length in self._commits_at)

    def note_transfers(self, now: float) -> None:
        """Notes that bytes are moving, as they are while surplus copies make way."""
        if self._waits_since is not None and now - self._waits_since < PATIENCE_S:
            self._waits_since = now

    def _has_waited_in_vain(self, now: float, effects: list[s.Effect]) -> bool:
        """Returns whether an owner has been silent for too long. No save waits for it again until it has answered."""
        self._waits_since = now if self._waits_since is None else self._waits_since
        if not self._has_said_so and now - self._waits_since >= Timing().slow_s:
            self._has_said_so = True
            reason = "a disk has not deleted its old saves, and the next save needs their room"
            effects.append(s.Record("waiting", {"reason": reason}))
        return now - self._waits_since >= PATIENCE_S

    def _is_last_resort(self, commits: Keeper) -> bool:
        """Has a commit make way if one can, and returns whether nothing more is to be gained by waiting."""
        if self._made_room_at != self._log_length:
            self._made_room_at = self._log_length
            commits.make_room()
        return not commits.is_making_room
