"""Agents that are light enough for hundreds to share a process, and that a coordinator cannot tell from real ones.

Each has the real state machine, and the real number of TLS connections. Its workers, batch loader and disk are played:
a step ends at the next tick of the host's clock, so all machines report it in one burst, as a real mesh does.
"""

import asyncio
import contextlib
import functools
import math
import os
import secrets
import time
import zlib
from collections import defaultdict
from collections.abc import Callable
from multiprocessing.connection import Connection
from typing import NamedTuple

import msgspec
import xxhash

from meshcut import rpc
from meshcut.commits import Placement
from meshcut.commits.shards import peers
from meshcut.rpc.redundant import CONNECTIONS
from meshcut.runtime.config import EventLines, FetchCommits, Network, Welcome
from meshcut.runtime.history.events import encode_event
from meshcut.runtime.protocol import Agent, Timing
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.batch_hashes import BatchHashes
from meshcut.runtime.protocol.repeats import Checked, Checks, has_self_test
from meshcut.runtime.services.admission import greet
from meshcut.runtime.services.agent import BACKUP_DELAY_S
from meshcut.runtime.services.downloads import CommitsAsker, KeptCommits
from meshcut.runtime.services.event_loop import EventLoop, connections, give_way
from meshcut.runtime.services.program_tree import Branch, ProgramSource
from meshcut.runtime.services.starts import PackedStart, StartReceiver
from meshcut.support.builds import own_build

TIMING = Timing()
TICK_S = 0.25
"""It is longer than a real agent's, to save processor time, and still divides the period of the heartbeats."""
BATCHES_AHEAD = 8


class Shape(NamedTuple):
    """What all the agents of a run have in common."""

    leader: rpc.Address
    secret: rpc.Secret
    machines: int
    slots: int
    step_s: float


def partial_digest(rank: int, step: int) -> int:
    """Returns what a played worker adds to the digest of a step's state."""
    return (rank + 1) * (step + 1)


def checksum_of(rank: int, step: int) -> int:
    """Returns that of a played shard, which is as hard to compress as a real one."""
    return xxhash.xxh3_64_intdigest(f"{rank} {step}".encode())


class Workers:
    """Plays one machine's workers and its batch loader, in step with each other."""

    def __init__(self, agent: "LightAgent") -> None:
        self.children: dict[int, s.Role] = {}
        self._agent, self._id = agent, secrets.token_hex(18)
        self._ranks: dict[int, int] = {}
        self._lease: m.Lease | None = None
        self._start = self._finished = self._saved = self._beats = 0
        self._step: asyncio.TimerHandle | None = None

    def beat(self) -> None:
        self._beats += 1
        for child in list(self.children):
            self._say(child, m.Heartbeat(self._beats, time.monotonic()))

    def receive(self, child: int, message: m.ToWorker | m.ToLoader) -> None:
        match message:
            case m.Load() if self.children[child] is s.Role.WORKER:
                self._say(child, m.Ready(self._endpoint()))
            case m.MakeBatches(generation, ranks, first, last):
                hashes = {step: _batch_hashes(step, ranks, message.checked_ranks) for step in range(first, last + 1)}
                self._say(child, m.BatchesReady(generation, last, hashes=hashes))
            case m.Join(rank, start, lease):
                if not self._ranks:
                    self._agent.report("joined", lease.generation)
                self._ranks[child] = rank
                self._start = self._finished = self._saved = start.step
                self._say(child, m.HasState(lease.generation))
                self._follow(lease)
            case m.Lease() if self._ranks:
                self._follow(message)
            case m.Abort(generation, fault) if child in self._ranks:
                fields = {"rank": self._ranks.pop(child), "step": self._finished + 1, "generation": generation}
                self._agent.record("abort", fields | {"reason": fault.reason, "suspect": fault.suspect})
                self.stop()
                self._say(child, m.Ready(self._endpoint()))

    def stop(self) -> None:
        if self._step:
            self._step.cancel()
        self._step = self._lease = None

    def _follow(self, lease: m.Lease) -> None:
        if lease.run_until > self._finished and not (self._lease and self._lease.run_until > self._finished):
            self._agent.report("stepping", lease.generation)
        self._lease = lease
        if self._finished in lease.repeats.steps:
            return  # The leader has yet to judge it.
        if self._finished in lease.saves and self._finished > self._saved:
            self._saved = step = self._finished
            for child, rank in self._ranks.items():
                report = m.SaveReport(step, {rank: checksum_of(rank, step)}, partial_digest=partial_digest(rank, step))
                self._say(child, m.Saved(lease.generation, msgspec.structs.replace(report, replicas={rank: {0: step}})))
        if self._finished < lease.run_until and not self._step:
            step_s = self._agent.shape.step_s
            ends_at = math.ceil(time.monotonic() / step_s + 0.5) * step_s
            self._step = asyncio.get_running_loop().call_at(ends_at, self._end_step)

    def _end_step(self) -> None:
        self._step, self._finished, lease = None, self._finished + 1, self._lease
        for child, rank in list(self._ranks.items()):
            answers = {rank: 2**63} if has_self_test(self._finished, self._start) else {}
            if (is_repeated := self._finished in lease.repeats.steps) or answers:
                self._say(child, Checked(lease.generation, self._finished, Checks(1 + is_repeated, answers=answers)))
            metrics = None if rank else m.StepMetrics(self._finished, {"step": self._finished})
            self._say(child, m.StepDone(lease.generation, self._finished, metrics, own_s=self._agent.shape.step_s))
        if self._lease:
            self._follow(self._lease)

    def _endpoint(self) -> bytes:
        """Returns an address that is as long as a native worker's, and as hard to compress."""
        port, local_name = secrets.randbelow(2**16), f"meshcut-{secrets.token_hex(6)}"
        return msgspec.msgpack.encode({"machine": self._id, "host": "10.0.0.1", "port": port, "local_name": local_name})

    def _say(self, child: int, message: m.FromChild) -> None:
        self._agent.feed(s.ChildSaid(child, message))


def _batch_hashes(step: int, ranks: tuple[int, ...], checked_ranks: tuple[int, ...]) -> BatchHashes:
    def rows_of(ranks: tuple[int, ...]) -> dict:
        return {(("batch", "tokens"), rank): 2**63 + step * rank for rank in ranks}

    return BatchHashes(rows_of(ranks), rows_of(checked_ranks))


@functools.lru_cache(maxsize=2)
def _ranks_kept(placement: Placement) -> dict[str, set[int]]:
    kept = defaultdict(set)
    for machine in placement.machines:
        for holder in placement.holders(machine.ranks[0]):
            kept[holder.name].update(machine.ranks)
    return kept


class LightAgent(EventLoop):
    """Carries out the effects of a real `Agent`. `report` takes the kind of a measurement and its value."""

    def __init__(self, machine: str, shape: Shape, report: Callable[[str, float], None]) -> None:
        name = f"{machine}/{secrets.token_hex(6)}"
        super().__init__(Agent(name, machine, shape.slots, TIMING, failure_domain=machine).handle)
        self.shape, self.report = shape, report
        self._machine = machine
        self._workers = Workers(self)
        self._leader = rpc.RedundantChannel()
        self._asker = CommitsAsker([shape.leader], shape.secret, TIMING, {0: self._leader})
        self._branch = Branch(shape.secret, Network())
        self._branch.machines = shape.machines
        self._fetching: asyncio.Task | None = None
        self._copies: rpc.Server | None = None
        self._kept: frozenset[int] = frozenset()
        self._log = peers.LogShown(machine)
        self._lines: list[bytes] = []
        self._unanswered: list[float] = []
        """When each status was sent that no assignment has followed yet."""
        self._answered_up_to = -math.inf
        for number in range(CONNECTIONS):
            self.spawn(self._keep_connected(is_backup=number > 0))
        self.spawn(self._keep_time())

    def perform(self, effect: s.Effect) -> None:
        match effect:
            case s.ToChild(child, message):
                self._workers.receive(child, message)
            case s.ToCoordinator(_, message):
                self._unanswered.append(time.monotonic())
                self._leader.send(message)
            case s.Spawn(child, role):
                self._workers.children[child] = role
                self.feed(s.ChildStarted(child, os.getpid()))
            case s.Probe(child):
                self.feed(s.Probed(child, True, 0.0))
            case s.Record(event, fields):
                self.record(event, fields)
            case s.FetchProgram(_, program) if self._fetching is None or self._fetching.done():
                self._fetching = self.spawn(self._fetch(program))
            case s.Replicate(placement, save):
                self._kept = self._kept or frozenset(_ranks_kept(placement)[self._machine])
                self.feed(s.Replicated(save, None, 0.0))
            case s.Heal(checkpoint, generation):
                self._kept = frozenset(_ranks_kept(checkpoint.current)[self._machine])
                self.spawn(self._heal(generation))

    def record(self, event: str, fields: dict) -> None:
        """Sends an event to the leader's history, with the next tick."""
        self._lines.append(encode_event(event, fields))

    def freeze(self, hangs_up: bool) -> None:
        """Stops for good: as a killed process does if it `hangs_up`, and otherwise as a paused machine does."""
        self.done.cancel()
        self._workers.stop()
        if hangs_up:
            self._leader.close()
            self._copies.close()

    async def _keep_time(self) -> None:
        await asyncio.sleep(secrets.randbelow(500) / 1000)
        while not self.done.done():
            self._workers.beat()
            for _ in range(round(TIMING.heartbeat_s / TICK_S)):
                self.feed(s.Tick())
                if self._lines and self._leader.channels:
                    self._leader.channels[0].send(EventLines(self._lines))
                    self._lines = []
                await asyncio.sleep(TICK_S)

    async def _keep_connected(self, is_backup: bool) -> None:
        if is_backup:
            await give_way(self.shape.machines, BACKUP_DELAY_S)
        async for channel in connections(
            self.shape.leader,
            self.shape.secret,
            Welcome | m.FromCoordinator | PackedStart | ProgramSource | KeptCommits,
        ):
            if self.done.done():
                return
            with contextlib.suppress(rpc.ChannelClosed, TimeoutError):
                await greet(channel, TIMING.silence_s, build=own_build())
                await self._listen(channel)
            if is_backup:
                await give_way(self.shape.machines, BACKUP_DELAY_S)

    async def _listen(self, channel: rpc.Channel) -> None:
        self._leader.heard(channel)
        if len(self._leader.channels) == 1:
            self.report("connected", 0)
            self.feed(s.CoordinatorReached(0))
        starts = StartReceiver()
        async for part in channel:
            self._leader.heard(channel)
            if not (message := starts.restore(part)):
                continue
            if isinstance(message, ProgramSource | KeptCommits):
                (self._branch if isinstance(message, ProgramSource) else self._asker).hear(message)
                continue
            if isinstance(message, m.Assignment) and not self.done.done():
                self._time_answer(message)
            self.feed(s.CoordinatorSaid(0, message))
        self._leader.channels.remove(channel)
        if not self._leader.channels:
            self._unanswered = []
            self.feed(s.CoordinatorLost(0))

    def _time_answer(self, assignment: m.Assignment) -> None:
        """Reports how long the oldest status has waited that was due an answer. All processes here share one clock."""
        earlier = [at for at in self._unanswered if at <= assignment.sent_at]
        if due := [at for at in earlier if at - self._answered_up_to > TIMING.heartbeat_s / 2]:
            self.report("answered", assignment.sent_at - due[0])
            self.report("received", time.monotonic() - due[0])
        self._answered_up_to, self._unanswered = max([self._answered_up_to, *earlier]), self._unanswered[len(earlier) :]

    async def _fetch(self, program: str) -> None:
        with contextlib.suppress(rpc.ChannelClosed, TimeoutError):
            packed = await self._branch.fetch(self.shape.leader, self._leader.send, program)
            anywhere = rpc.Address(rpc.LOOPBACK, 0)
            self._copies = self._copies or await rpc.listen(anywhere, self.shape.secret, peers.Request, self._show)
            await self._branch.offer(self._leader.send, program, packed)
            self.feed(s.ProgramFetched(program, BATCHES_AHEAD, 2**62, self._copies.address, directory=self._machine))

    async def _show(self, channel: rpc.Channel) -> None:
        async for request in channel:
            if self.done.done():
                continue
            if isinstance(request, peers.KeepLog):
                is_next = request.after <= self._log.length
                files = self._log.files | {name: zlib.crc32(data) for name, data in request.files.items()}
                length = max(request.entries, default=-1) + 1 if is_next else 0
                self._log = peers.LogShown(self._machine, max(length, self._log.length), files)
                channel.send(self._log)
            else:
                checksums = {rank: checksum_of(rank, request.save.step) for rank in self._kept}
                channel.send(peers.Shown(checksums, self._machine))

    async def _heal(self, generation: int) -> None:
        while True:
            with contextlib.suppress(rpc.ChannelClosed, TimeoutError):
                request = FetchCommits(tuple(self._kept), self.shape.machines * self.shape.slots)
                await self._asker.fetch(0, request, self.shape.machines)
                return self.feed(s.Healed(generation, None, None))
            await asyncio.sleep(TIMING.heartbeat_s)


def host_agents(shape: Shape, orders: Connection) -> None:
    """Runs agents in this process. An order is "start", "kill" or "pause" with a machine's name, or "collect"."""
    agents: dict[str, LightAgent] = {}
    measurements: list[tuple[float, str, float]] = []

    def report(kind: str, value: float) -> None:
        measurements.append((time.time(), kind, value))

    def obey() -> None:
        match orders.recv():
            case "start", machine:
                agents[machine] = LightAgent(machine, shape, report)
            case "collect", _:
                orders.send(measurements)
                measurements.clear()
            case fault, machine:
                agents[machine].freeze(hangs_up=fault == "kill")

    loop = asyncio.new_event_loop()
    loop.add_reader(orders.fileno(), obey)
    loop.run_forever()
