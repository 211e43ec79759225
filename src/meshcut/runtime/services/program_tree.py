"""Spreads the program through a tree of agents, so that the leader neither sends it hundreds of times nor makes a
handshake for each.

An agent asks on its control connection where to get the program. The leader names a source that has all of it and is
serving fewer than `FAN_OUT` others, as soon as there is one. Each agent that has the program becomes a source:

    a -> leader   WantsProgram        leader -> a   ProgramSource(None)   a fetches it from the leader
    a -> leader   HasProgram(a:9001)  leader -> b   ProgramSource(a:9001) b fetches it from a

The tree only saves time. An agent whose source fails goes to the leader, and a small mesh goes there at once.
"""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from meshcut import rpc
from meshcut.errors import BadInput
from meshcut.runtime.config import FetchProgram, Network
from meshcut.runtime.protocol.messages import Message
from meshcut.runtime.services.downloads import Packed, fetch_program, send_packed

FAN_OUT = 4
LEAST_MACHINES = 2 * FAN_OUT + 1
"""Fewer than this all fetch from the leader."""
PATIENCE_S = 5.0
"""After this long a question is asked again, a download no longer counts against its source, and a source that has
had nothing to do is forgotten."""
OFFER_S = 3 * PATIENCE_S
"""An agent that nobody has asked for this long frees its port and its compressed copy."""


class WantsProgram(Message, frozen=True):
    """An agent's question where to fetch the program with this id."""

    program: str


class ProgramSource(Message, frozen=True):
    """The leader's answer: another agent's address, or None for its own."""

    program: str
    address: rpc.Address | None


class HasProgram(Message, frozen=True):
    """Says that an agent's download is over, and where it offers the program, if it does."""

    program: str
    address: rpc.Address | None
    has_source_failed: bool = False


Send = Callable[[object], None]


class _Loan(NamedTuple):
    source: rpc.Address | None
    ending: asyncio.TimerHandle


class _Tree:
    """The leader's record of who is fetching one program from whom."""

    def __init__(self, program: str) -> None:
        self._program = program
        self._waiting: dict[str, Send] = {}
        self._loans: dict[str, _Loan] = {}
        self._places: deque[tuple[rpc.Address, float]] = deque()
        """An entry for each further download that an agent could serve, with the time since which it could."""
        self._own_places = FAN_OUT

    def ask(self, agent: str, send: Send) -> None:
        if agent in self._loans:
            send(ProgramSource(self._program, self._loans[agent].source))
        else:
            self._waiting[agent] = send
            self._lend()

    def finish(self, agent: str, offer: rpc.Address | None, has_source_failed: bool = False) -> None:
        self._waiting.pop(agent, None)
        if (loan := self._loans.pop(agent, None)) is not None:
            loan.ending.cancel()
            if loan.source is None:
                self._own_places += 1
            elif has_source_failed:
                self._places = deque(place for place in self._places if place[0] != loan.source)
            else:
                self._places.append((loan.source, time.monotonic()))
        if offer:
            self._places += [(offer, time.monotonic())] * FAN_OUT
        self._lend()

    def _lend(self) -> None:
        while self._places and time.monotonic() - self._places[0][1] > PATIENCE_S:
            self._places.popleft()
        while self._waiting and (self._places or self._own_places):
            agent = next(iter(self._waiting))
            source = self._places.popleft()[0] if self._places else None
            self._own_places -= source is None
            ending = asyncio.get_running_loop().call_later(PATIENCE_S, self.finish, agent, None, True)
            self._loans[agent] = _Loan(source, ending)
            self._waiting.pop(agent)(ProgramSource(self._program, source))


class Tracker:
    """The leader's end."""

    def __init__(self) -> None:
        self._trees: dict[str, _Tree] = {}

    def hear(self, agent: str, message: WantsProgram | HasProgram, send: Send) -> None:
        """Takes an agent's message. `send` reaches that agent."""
        tree = self._trees.setdefault(message.program, _Tree(message.program))
        if isinstance(message, WantsProgram):
            tree.ask(agent, send)
        else:
            tree.finish(agent, message.address, message.has_source_failed)

    def forget(self, agent: str) -> None:
        """Frees the place of an agent that is gone."""
        for tree in self._trees.values():
            tree.finish(agent, None)


class Branch:
    """An agent's end."""

    def __init__(self, secret: rpc.Secret, network: Network) -> None:
        self.machines = 0.0
        """About how many the mesh has."""
        self._secret, self._network = secret, network
        self._answers: dict[str, asyncio.Future[rpc.Address | None]] = {}
        self._has_source_failed = False
        self._offered: dict[str, Packed] = {}
        self._server: rpc.Server | None = None
        self._closing: asyncio.TimerHandle | None = None

    def hear(self, message: ProgramSource) -> None:
        """Takes the leader's answer."""
        answer = self._answers.get(message.program)
        if answer and not answer.done():
            answer.set_result(message.address)

    async def fetch(self, leader: rpc.Address, send: Send, program: str) -> Packed:
        """Gets a program from wherever the leader says. It raises ChannelClosed or TimeoutError if the leader fails."""
        if self.machines < LEAST_MACHINES:
            return await fetch_program(leader, self._secret)
        answer = asyncio.get_running_loop().create_future()
        self._answers, self._has_source_failed = {program: answer}, False
        while not answer.done():
            send(WantsProgram(program))
            await asyncio.wait([answer], timeout=PATIENCE_S)
        if source := answer.result():
            with contextlib.suppress(rpc.ChannelClosed, TimeoutError):
                return await fetch_program(source, self._secret, program, PATIENCE_S)
            self._has_source_failed = True
        return await fetch_program(leader, self._secret, program)

    async def offer(self, send: Send, program: str, packed: Packed) -> None:
        """Serves a program for a while, if a port is free, and tells the leader."""
        if self.machines < LEAST_MACHINES:
            return
        self._offered = {program: packed}
        for port in reversed(self._network.port_range or [0]):
            with contextlib.suppress(BadInput):
                place = rpc.Address(self._network.bind, port)
                self._server = self._server or await rpc.listen(place, self._secret, FetchProgram, self._serve)
        self._close_later()
        address = rpc.Address(self._network.advertise, self._server.address.port) if self._server else None
        for wanted in self._answers:  # The leader may have sent another, which is needed by now.
            send(HasProgram(wanted, address if wanted == program else None, self._has_source_failed))

    async def _serve(self, channel: rpc.Channel) -> None:
        request = await channel.receive()
        if packed := self._offered.get(request.program):
            self._close_later()
            await send_packed(channel, packed)
            await channel.receive()  # Closing first would give a slow link too little time for the rest.

    def _close_later(self) -> None:
        if self._closing:
            self._closing.cancel()
        self._closing = asyncio.get_running_loop().call_later(OFFER_S, self._close)

    def _close(self) -> None:
        """Downloads that are under way go on."""
        if self._server:
            self._server.stop_listening()
        self._server, self._offered = None, {}
