"""Both ends of what lets a user watch a run: the machines' usage, and timelines on request.

All of it only reports. So it travels beside the protocol, the state machines never see it, and nothing waits for it.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Mapping
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from meshcut import rpc
from meshcut.backends.executable import Bundle
from meshcut.commits import storage_of
from meshcut.errors import MeshcutError
from meshcut.runtime.history import profiles
from meshcut.runtime.history.timeline import Outline, TracedAt, TraceSteps, affordable_steps, timeline_of
from meshcut.runtime.history.usage import MachineUsage, Usage, combine
from meshcut.runtime.protocol import Coordinator
from meshcut.runtime.protocol.messages import Status
from meshcut.runtime.services.children import Children
from meshcut.runtime.services.event_loop import FEW_MACHINES
from meshcut.system.threads import in_background, read_status

T = TypeVar("T")

USAGE_EVERY_S = 1.0
MEMORY_NEWS = 0.01
"""A change of memory by less than this fraction is not reported."""
REQUESTS_EVERY_S = 2.0
LAST_SPANS_S = 0.5
"""A worker's spans may take another connection than the news of its step, and so come a little later."""
MOST_STEPS = 8
"""A profile has at most this many times the default number of steps, since the leader holds it in memory."""


class AgentWatch:
    """An agent's end."""

    def __init__(self, children: Children, slots: int) -> None:
        self._children, self._slots = children, slots
        self._outline: Outline | None = None

    def follow(self, bundle: Bundle) -> None:
        """Takes the program that the agent has fetched."""
        self._outline = Outline.of(bundle)

    def trace(self, request: TraceSteps, leader: rpc.RedundantChannel) -> None:
        """Passes the leader's request on to the workers."""
        if request.wants_outline and self._outline:
            leader.send(self._outline)
        for channel in self._children.workers().values():
            channel.send(request)

    async def keep_reporting(self, coordinators: Mapping[int, rpc.RedundantChannel]) -> None:
        """Tells each coordinator this machine's usage, and then each change. A large mesh does so less often."""
        told: dict[rpc.RedundantChannel, Usage] = {}
        while True:
            machines = self._outline.bundle.mesh.size / self._slots if self._outline else 0
            await asyncio.sleep(USAGE_EVERY_S * max(machines / FEW_MACHINES, 0.5))
            if self._outline:
                held_bytes = max(map(_held_bytes, self._children.workers()), default=0)
                usage = replace(Usage.of(self._outline.bundle), memory_bytes=held_bytes or None)
                told = {group: told.get(group, Usage()) for group in coordinators.values()}
                for group in [group for group in told if _is_news(told[group], usage)]:
                    group.send(MachineUsage(usage))
                    told[group] = usage


class LeaderWatch:
    """A coordinator's end."""

    def __init__(self, coordinator: Coordinator, run_dir: str, agents: Mapping[str, rpc.RedundantChannel]) -> None:
        self._coordinator, self._run_dir, self._agents = coordinator, run_dir, agents
        self._statuses: dict[str, Status] = {}
        self._parts: dict[str, Usage] = {}
        self._recorded, self._generation, self._looked_at = Usage(), 0, float("-inf")
        self._records: list[TracedAt] | None = None
        self._outline: Outline | None = None

    def hear(self, agent: str, message: Status | MachineUsage | Outline | TracedAt) -> None:
        """Takes one of an agent's messages."""
        match message:
            case Status():
                self._statuses[agent] = message
            case MachineUsage(usage):
                self._parts[agent] = usage
            case Outline():
                self._outline = message
            case TracedAt() if self._records is not None:
                self._records.append(message)

    def forget(self, agent: str) -> None:
        """Notes that an agent has gone."""
        self._statuses.pop(agent, None)
        self._parts.pop(agent, None)

    def usage_news(self) -> dict[str, Any] | None:
        """Returns the fields of a `usage` event, if one is due. Call it after each step."""
        if (now := time.monotonic()) < self._looked_at + USAGE_EVERY_S:
            return None
        usage, generation = combine(list(self._statuses.values()), self._parts), self._coordinator.generation
        self._looked_at = now
        if usage is None or (generation == self._generation and not _is_news(self._recorded, usage)):
            return None
        self._recorded, self._generation = usage, generation
        return msgspec.structs.asdict(usage)

    async def keep_profiling(self) -> None:
        """Answers each request of `meshcut profile` that comes while this coordinator leads."""
        storage, answered = storage_of(self._run_dir), None
        while True:
            await asyncio.sleep(REQUESTS_EVERY_S)
            self._outline = None  # The run may have gone on to another plan.
            request = await _aside(profiles.read_request, storage) if self._coordinator.window else None
            if request and request != answered and (records := await self._trace(request.steps)) and self._outline:
                with contextlib.suppress(OSError, MeshcutError):
                    answered, timeline = request, await _aside(timeline_of, records, self._outline.bundle)
                    await _aside(profiles.write_answer, storage, request, timeline)

    async def _trace(self, steps: int | None) -> list[TracedAt]:
        """Returns the spans of the next steps to be granted, or none if their generation ends first."""
        window = self._coordinator.window

        async def until(condition: Callable[[], object]) -> bool:
            while not condition() and self._coordinator.window is window:
                await asyncio.sleep(0.02)
            return bool(condition())

        working = [self._agents[agent] for agent, status in self._statuses.items() if status.ranks]
        if not (window and working):
            return []
        working[0].send(TraceSteps(1, 0, wants_outline=True))
        if not await until(lambda: self._outline) or not (outline := self._outline):
            return []
        usual = affordable_steps(outline.bundle)
        first, last = window.run_until + 1, window.run_until + max(min(steps or usual, MOST_STEPS * usual), 1)
        records: list[TracedAt] = []
        self._records = records
        for channel in working:
            channel.send(TraceSteps(first, last))
        has_ended = await until(lambda: window.finished >= last)
        await asyncio.sleep(LAST_SPANS_S)
        self._records = None
        return records if has_ended else []


def _is_news(old: Usage, new: Usage) -> bool:
    before, after = old.memory_bytes or 0, new.memory_bytes or 0
    return replace(old, memory_bytes=new.memory_bytes) != new or abs(after - before) > MEMORY_NEWS * before


def _held_bytes(pid: int) -> int:
    with contextlib.suppress(OSError, StopIteration):  # It may have just ended.
        return 1024 * read_status(f"/proc/{pid}/status", "VmHWM")
    return 0


async def _aside(function: Callable[..., T], *arguments: object) -> T:
    """Calls a function on a thread of its own, which a dead disk may keep for ever."""
    return await asyncio.shield(asyncio.wrap_future(in_background(lambda: function(*arguments), "profile")))
