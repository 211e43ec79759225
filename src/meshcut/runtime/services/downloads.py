"""Both ends of what agents download from a coordinator: the program, and the commits that the run keeps.

Each is prepared once for all agents, and unless it is brief travels on a connection of its own, so that no heartbeat
waits behind it. On a large mesh most agents get the program from each other (program_tree.py).
"""

import asyncio
import contextlib
import itertools
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
import zstandard
from msgspec.structs import replace

from meshcut import rpc
from meshcut.backends.executable import Bundle
from meshcut.commits import (
    Commit,
    Identity,
    Placement,
)
from meshcut.commits.shards.shard_file import NO_FILE
from meshcut.rpc.turns import Turns
from meshcut.runtime.config import (
    CoordinatorSetup,
    FetchCommits,
    FetchProgram,
    KeptCommit,
    PackedProgram,
    Program,
)
from meshcut.runtime.protocol.messages import Message, Timing
from meshcut.runtime.protocol.plans import Plan
from meshcut.runtime.protocol.policy import Policy
from meshcut.runtime.services.event_loop import give_way

QUESTION_DELAY_S, COMMITS_DELAY_S = 0.003, 0.012
"""A large mesh asks for the kept commits, and downloads them if they are many, up to this much later for each machine.
Only its next commit needs them."""
MOST_BRIEF_COMMITS, MOST_BRIEF_BYTES = 64, 64 << 10
"""A control connection carries this much of them, which is no more than the start of a large mesh."""
PROGRAM_PART_BYTES = 1 << 16
FETCH_TIMEOUT_S = 20.0
"""A download starts again on another connection if no part of it comes for this long."""


class Packed(NamedTuple):
    """An encoded Program as it travels."""

    data: bytes
    is_compressed: bool

    def unpack(self) -> bytes:
        """Returns the encoded Program."""
        return zstandard.decompress(self.data) if self.is_compressed else self.data


async def fetch_program(
    address: rpc.Address, secret: rpc.Secret, program: str = "", timeout_s: float = FETCH_TIMEOUT_S
) -> Packed:
    """Asks a coordinator or another agent for the program. It raises ChannelClosed or TimeoutError on failure."""
    with contextlib.closing(await rpc.connect(address, secret, PackedProgram)) as channel:
        channel.send(FetchProgram(program))
        parts: list[PackedProgram] = []
        while not (parts and parts[-1].is_last):
            async with asyncio.timeout(timeout_s):
                parts.append(await channel.receive())
    return Packed(await asyncio.to_thread(b"".join, [part.data for part in parts]), parts[-1].compressed)


async def send_packed(channel: rpc.Channel, packed: Packed) -> None:
    """Answers `fetch_program`."""
    data, compressed = packed
    spans = ((start, start + PROGRAM_PART_BYTES) for start in range(0, len(data), PROGRAM_PART_BYTES))
    await _send_all(channel, (PackedProgram(data[at:stop], compressed, stop >= len(data)) for at, stop in spans))


def pack_commits(kept: list[tuple[Commit, Placement | None]]) -> list[KeptCommit]:
    """Returns the parts of the coordinator's whole answer to `fetch_commits`."""
    parts = [
        KeptCommit(commit, is_placed_alike=True) if at and written == kept[at - 1][1] else KeptCommit(commit, written)
        for at, (commit, written) in enumerate(kept)
    ]
    return [*parts, KeptCommit(None, is_last=True)]


def narrow(part: KeptCommit, request: FetchCommits) -> KeptCommit:
    """Returns a part with only the checksums that one machine has asked for."""
    if not (commit := part.commit) or commit.bases or not 0 < 8 * request.mesh_size == len(commit.checksums):
        return part
    wanted = np.frombuffer(commit.checksums, np.uint64)[list(request.ranks)]
    return replace(part, commit=replace(commit, checksums=wanted.tobytes()), is_narrowed=True)


class AskCommits(Message, frozen=True):
    """A `FetchCommits` on an agent's control connection, which spares the leader a handshake for each machine."""

    serial: int
    request: FetchCommits


class KeptCommits(Message, frozen=True):
    """The whole answer to `AskCommits`. It has no parts if a heartbeat should not wait behind them."""

    serial: int
    parts: list[KeptCommit]
    placements: bytes = b""
    """Each part's `written`, compressed. On a large mesh they are nearly all of the answer."""


class CommitsAsker:
    """An agent's end. `lines` has its control connections to the coordinators that it can reach, by their indices."""

    def __init__(
        self,
        addresses: Sequence[rpc.Address],
        secret: rpc.Secret,
        timing: Timing,
        lines: Mapping[int, rpc.RedundantChannel],
    ) -> None:
        self._addresses, self._secret, self._timing, self._lines = addresses, secret, timing, lines
        self._serials = itertools.count()
        self._answers: dict[int, asyncio.Future[list[KeptCommit]]] = {}

    def hear(self, message: KeptCommits) -> None:
        """Takes an answer."""
        if answer := self._answers.pop(message.serial, None):
            placed = zip(message.parts, _unpack_placements(message.placements), strict=True)
            answer.set_result([replace(part, written=written) for part, written in placed])

    async def fetch(self, index: int, request: FetchCommits = FetchCommits(), machines: int = 1) -> list[KeptCommit]:
        """Asks a coordinator for the kept commits, newest first. It raises ChannelClosed or TimeoutError on failure.

        A rank that the request leaves out seems to have no shard. `machines` is how many are asking at this moment.
        """
        await give_way(machines, QUESTION_DELAY_S)
        parts = await self._ask(index, request)
        if not parts:
            await give_way(machines, COMMITS_DELAY_S)
            parts = await self._download(self._addresses[index], request)
        whole: list[KeptCommit] = []
        for part in parts:
            commit, written = part.commit, whole[-1].written if part.is_placed_alike else part.written
            if commit and part.is_narrowed:
                checksums = np.full(request.mesh_size, NO_FILE, np.uint64)
                checksums[list(request.ranks)] = np.frombuffer(commit.checksums, np.uint64)
                commit = replace(commit, checksums=checksums.tobytes())
            whole.append(KeptCommit(commit, written, part.is_last))
        return whole

    async def _ask(self, index: int, request: FetchCommits) -> list[KeptCommit]:
        if index not in self._lines:
            return []
        serial = next(self._serials)
        answer = self._answers[serial] = asyncio.get_running_loop().create_future()
        self._lines[index].send(AskCommits(serial, request))
        try:
            await asyncio.wait([answer], timeout=self._timing.silence_s)
        finally:
            self._answers.pop(serial, None)
        return answer.result() if answer.done() else []

    async def _download(self, address: rpc.Address, request: FetchCommits) -> list[KeptCommit]:
        with contextlib.closing(await rpc.connect(address, self._secret, KeptCommit)) as channel:
            channel.send(request)
            parts: list[KeptCommit] = []
            while not (parts and parts[-1].is_last):
                parts.append(await asyncio.wait_for(channel.receive(), self._timing.silence_s))
            return parts


class Downloads:
    """The coordinator's end."""

    def __init__(self, setup: CoordinatorSetup) -> None:
        self._setup = setup
        self._program = setup.program
        self._packed: tuple[bytes, asyncio.Future[bytes]] | None = None
        """A program, and its compressed form."""
        self._replanned: tuple[bytes, str, asyncio.Future[bytes]] | None = None
        """A program, the name of another plan, and the program with that plan."""
        self._turns = Turns()
        self._kept: dict[Identity | None, asyncio.Future[tuple[list[KeptCommit], bytes]]] = {}

    async def follow(self, policy: Policy | None) -> str | None:
        """Makes the program follow the log's policy, of which it holds two choices. Returns its id if that changes."""
        own = self._setup.policy
        if policy is None or (policy.eval_every, policy.step_deadline_s) == (own.eval_every, own.step_deadline_s):
            self._program = self._setup.program
            return None

        def change() -> tuple[bytes, str]:
            program = msgspec.msgpack.decode(self._setup.program, type=Program).under(policy)
            return msgspec.msgpack.encode(program), program.id

        self._program, changed_id = await asyncio.to_thread(change)
        return changed_id

    async def send_program(
        self, channel: rpc.Channel, request: FetchProgram, plan: Plan | None = None, bundle: bytes = b""
    ) -> None:
        """Sends the program, with any other plan that is given, compressed unless it stays on this machine."""
        data, compressed = self._program, channel.peer_host != channel.local_host or bool(request.program)
        if plan:
            if not self._replanned or self._replanned[0] is not data or self._replanned[1] != plan.name:
                self._replanned = data, plan.name, asyncio.ensure_future(asyncio.to_thread(_replan, data, plan, bundle))
            await self._show_life_until(making := self._replanned[2], channel, PackedProgram(b"", compressed, False))
            data = making.result()
        if compressed:
            if not self._packed or self._packed[0] is not data:
                self._packed = data, asyncio.ensure_future(asyncio.to_thread(zstandard.compress, data))
            await self._show_life_until(packing := self._packed[1], channel, PackedProgram(b"", True, is_last=False))
            data = packing.result()
        await send_packed(channel, Packed(data, compressed))

    async def send_commits(self, channel: rpc.Channel, request: FetchCommits, as_of: Identity | None) -> None:
        """Sends the kept commits on a connection of their own."""
        await self._show_life_until(kept := self._kept_commits(as_of), channel, KeptCommit(None))
        if kept.exception():
            channel.close()  # The agent asks again.
        else:
            await _send_all(channel, (narrow(part, request) for part in kept.result()[0]))

    async def answer(self, channel: rpc.Channel, question: AskCommits, as_of: Identity | None) -> None:
        """Sends the kept commits on a control connection, if they are few."""
        await asyncio.wait([kept := self._kept_commits(as_of)])
        await self._turns.wait()
        is_brief = not kept.exception() and len(kept.result()[0]) <= MOST_BRIEF_COMMITS
        parts, placements = kept.result() if is_brief else ([], b"")
        bare = [replace(narrow(part, question.request), written=None) for part in parts]
        encoded = msgspec.msgpack.encode(KeptCommits(question.serial, bare, placements))
        channel.send(msgspec.Raw(encoded) if len(encoded) <= MOST_BRIEF_BYTES else KeptCommits(question.serial, []))

    def _kept_commits(self, as_of: Identity | None) -> asyncio.Future[tuple[list[KeptCommit], bytes]]:
        """Reads the kept commits once for all agents, and not on the thread that writes the log."""
        kept = self._kept.get(as_of)
        if kept is None or (kept.done() and kept.exception()):
            kept = asyncio.ensure_future(asyncio.to_thread(self._read_commits))
            self._kept = {as_of: kept}
        return kept

    def _read_commits(self) -> tuple[list[KeptCommit], bytes]:
        parts = pack_commits(self._setup.storage.kept_commits(self._setup.welcome.identity.run))
        return parts, zstandard.compress(msgspec.msgpack.encode([part.written for part in parts]))

    async def _show_life_until(self, work: asyncio.Future[Any], channel: rpc.Channel, filler: object) -> None:
        while not work.done() and not (await asyncio.wait([work], timeout=self._setup.config.timing.heartbeat_s))[0]:
            channel.send(filler)


def _unpack_placements(data: bytes) -> list[Placement | None]:
    return msgspec.msgpack.decode(zstandard.decompress(data), type=list[Placement | None]) if data else []


def _replan(program: bytes, plan: Plan, bundle: bytes) -> bytes:
    decode = msgspec.msgpack.decode
    return msgspec.msgpack.encode(decode(program, type=Program).with_plan(plan, decode(bundle, type=Bundle)))


async def _send_all(channel: rpc.Channel, parts: Iterable[object]) -> None:
    with contextlib.suppress(rpc.ChannelClosed):
        for part in parts:
            channel.send(part)
            await channel.drain()
            await asyncio.sleep(0)  # Draining need not yield, and leases must not wait for the whole download.
