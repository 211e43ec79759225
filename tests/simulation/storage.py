"""Simulated storage: disks that forget what was not synced, and an etcd whose writes may land after a timeout."""

import errno
from pathlib import Path
from typing import TYPE_CHECKING

import greenlet

from meshcut import commits
from tests.commits.support import FragileDisk, Node
from tests.simulation.kernel import Process, current_process, sleep
from tests.simulation.oracle import Violation

if TYPE_CHECKING:
    from tests.simulation.world import World

RUN_DIR = Path("/simulated-run")
YIELD_CHANCE = 0.1
"""The chance that other threads get a turn just before a system call."""
ETCD_TIMEOUT_S = 8.0
STUCK_POLL_S = 0.25


def before_write(world: "World") -> bool:
    """Lets a scheduled fault strike between two system calls, and returns whether this call must fail."""
    if not (process := current_process()).alive:
        raise greenlet.GreenletExit
    world.writes += 1
    if world.trap and world.writes >= world.trap[0]:
        (_, spring), world.trap = world.trap, None
        fails = spring(process)
        sleep(0.001)
        return fails
    if world.random.random() < YIELD_CHANCE:
        sleep(world.random.expovariate(1 / world.setup.disk_s))
    return False


def _wait_while_stuck(process: Process) -> None:
    """Holds a disk call for as long as the caller's machine has a stuck disk."""
    began_at = process.kernel.now
    process.disk_calls.append(began_at)
    while process.machine.disk_stalls:
        sleep(STUCK_POLL_S)
    process.disk_calls.remove(began_at)


class SimulatedDisk(FragileDisk):
    """A disk that can fail in several ways, and that knows which of its files would survive a power cut."""

    def __init__(self, world: "World") -> None:
        super().__init__()
        self.full = 0
        self.slow_s = 0.0
        self.capacity: int | None = None
        """How many bytes of shards it can hold."""
        self.read_only = 0
        self.dead = 0
        self._world = world

    def _node(self, path):
        if self.dead and current_process():
            raise OSError(errno.EIO, "Input/output error")
        return super()._node(path)

    def _change(self) -> None:
        if (self.read_only or self.dead) and current_process():
            raise OSError(errno.EROFS, "Read-only file system")
        if process := current_process():
            _wait_while_stuck(process)
        if process and (process.machine.disk_errors or before_write(self._world)):
            raise OSError(errno.EIO, "Input/output error")

    def append(self, file, data) -> None:
        if self.full:
            raise OSError(errno.ENOSPC, "No space left on device")
        super().append(file, data)
        if self.capacity is not None and self.shard_bytes > self.capacity and self._files[file] in self._shard_files:
            del self._files[file].now[-len(data) :]
            raise OSError(errno.ENOSPC, "No space left on device")

    def free_bytes(self, path) -> int | None:
        return None if self.capacity is None else max(self.capacity - self.shard_bytes, 0)

    @property
    def shard_bytes(self) -> int:
        return sum(len(file.now) for file in self._shard_files)

    @property
    def _shard_files(self) -> list[Node]:
        run = self.root.now.get(RUN_DIR.name)
        return self.files(run.now["shards"]) if run and "shards" in run.now else []

    def sync(self, file) -> None:
        if self.slow_s:
            sleep(self.slow_s)
            current_process().transfers += 1
        super().sync(file)

    def sync_directory(self, directory) -> None:
        if current_process():  # The oracle's reading must make nothing durable.
            super().sync_directory(directory)

    def rename(self, old, new) -> None:
        self._change()
        node = self._node(old)
        del self._node(old.parent).now[old.name]
        self._node(new.parent).now[new.name] = node

    def remove(self, path) -> None:
        self._change()
        self._node(path)
        del self._node(path.parent).now[path.name]

    def remove_directory(self, directory) -> None:
        self._change()
        if self._node(directory).now:
            raise OSError(errno.ENOTEMPTY, "Directory not empty")
        del self._node(directory.parent).now[directory.name]

    def is_durable(self, path: Path) -> bool:
        node = self.root
        for name in path.parts[1:]:
            if (node := node.synced.get(name)) is None:
                return False
        return node.synced == node.now

    def backup(self, node: Node | None = None) -> Node:
        content = (node or self.root).now
        if isinstance(content, dict):
            return Node({name: self.backup(child) for name, child in content.items()})
        return Node(content.copy())

    def files(self, node: Node | None = None) -> list[Node]:
        content = (node or self.root).now
        if isinstance(content, dict):
            return [file for child in content.values() for file in self.files(child)]
        return [node]


class SimulatedEtcd:
    """An EntryStore that stands in for etcd. Consensus is etcd's business, so this is one linearizable table."""

    def __init__(self, world: "World") -> None:
        self.entries: dict[int, bytes] = {}
        self.down = 0
        self.slow_s = 0.0
        self._world = world

    def create(self, index: int, data: bytes) -> bool:
        if current_process() is None:
            return self.entries.setdefault(index, data) is data
        world = self._world
        fails = before_write(world)
        self._reach()
        if fails or self.slow_s:  # The request is on its way, whatever becomes of its sender.
            lands_in_s = world.random.uniform(0, self.slow_s or 2.0)
            world.operator.later(lands_in_s, self._land, index, data)
            sleep(min(lands_in_s, 0.1) if fails else min(lands_in_s, ETCD_TIMEOUT_S))
            if fails or lands_in_s > ETCD_TIMEOUT_S:
                raise commits.LogUnavailable("etcd does not answer")
        else:
            self._land(index, data)
        if before_write(world):
            raise commits.LogUnavailable("etcd's answer was lost")
        return self.entries.get(index) is data

    def read(self, index: int) -> bytes | None:
        self._reach()
        return self.entries.get(index)

    def last(self) -> int:
        self._reach()
        return len(self.entries) - 1

    def place(self, index: int) -> str:
        return f"key {index}"

    def _land(self, index: int, data: bytes) -> None:
        self.entries.setdefault(index, data)

    def _reach(self) -> None:
        if (process := current_process()) is None:
            return
        deadline = process.kernel.now + ETCD_TIMEOUT_S
        while self.down or not self._world.network.connects(process.machine.name, "etcd"):
            if process.kernel.now >= deadline:
                raise commits.LogUnavailable("etcd does not answer")
            sleep(1.0)


class CompactedEtcd(SimulatedEtcd):
    """The same with compaction. A deletion may land at any later time. `whole` keeps every entry, for the oracle."""

    def __init__(self, world: "World") -> None:
        super().__init__(world)
        self.whole: dict[int, bytes] = {}
        self._floor = 0

    def create(self, index: int, data: bytes) -> bool:
        super().create(index, data)
        return self.whole.get(index) is data

    def last(self) -> int:
        self._reach()
        return max(self.entries, default=-1)

    def floor(self) -> int:
        self._reach()
        return self._floor

    def scan(self, start: int, stop: int, most: int) -> list[tuple[int, bytes]]:
        self._reach()
        return [(index, self.entries[index]) for index in sorted(self.entries) if start <= index < stop][:most]

    def compact(self, floor: int, unneeded: list[int]) -> None:
        fails = before_write(self._world)
        self._reach()
        if fails or self.slow_s:
            self._world.operator.later(self._world.random.uniform(0, 10), self._delete, floor, unneeded)
            raise commits.LogUnavailable("etcd does not answer")
        self._delete(floor, unneeded)

    def _delete(self, floor: int, unneeded: list[int]) -> None:
        self._floor = max(self._floor, floor)
        for index in unneeded:
            self.entries.pop(index, None)

    def _land(self, index: int, data: bytes) -> None:
        if index >= self._floor and index not in self.entries:
            if index in self.whole:
                raise Violation("fencing", f"entry {index} was created again")
            self.entries[index] = self.whole[index] = data
