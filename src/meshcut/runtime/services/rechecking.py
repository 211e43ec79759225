"""An agent's part in the recheck of a resumed run's earlier batches: it runs a rechecker while it has an order.

The rechecker (loader/rechecker.py) holds nothing that matters. One that dies or is stuck is replaced; no step waits.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Coroutine, Iterator
from typing import Any

from meshcut import rpc
from meshcut.runtime.os.fork_client import ForkServer
from meshcut.runtime.protocol.messages import Assignment, Load, MadeAgain, MakeAgain

MOST_DEATHS = 3
"""A range that has killed this many recheckers in a row counts as one that raised an error."""


class RecheckerKeeper:
    """Carries out the leader's latest order, and repeats the answer for as long as the leader repeats that."""

    def __init__(
        self,
        agent: str,
        forks: ForkServer,
        spawn: Callable[[Coroutine[Any, Any, None]], "asyncio.Task[None]"],
        send: Callable[[int, MadeAgain], None],
    ) -> None:
        self._agent, self._forks, self._spawn, self._send = agent, forks, spawn, send
        self._ids: Iterator[int] = itertools.count(-1, -1)
        """Recheckers are numbered downwards, and the agent's other children upwards."""
        self._assignment: Assignment | None = None
        self._leader = 0
        self._order: MakeAgain | None = None
        self._answer: MadeAgain | None = None
        self._task: asyncio.Task[None] | None = None
        self._rechecker: tuple[int, rpc.Channel] | None = None

    def follow(self, leader: int, assignment: Assignment) -> None:
        """Takes an assignment, unless a later one has been seen."""
        previous, order = self._assignment, assignment.recheck
        if previous and (assignment.generation, assignment.serial) <= (previous.generation, previous.serial):
            return
        self._assignment, self._leader = assignment, leader
        is_same_job = bool(previous and previous.program == assignment.program)
        if order == self._order and is_same_job:
            if self._answer:
                self._send(leader, self._answer)
            return
        if not (is_same_job and self._answer and order and self._order and order.is_like(self._order)):
            self._stop()
        self._order, self._answer = order, None
        if order:
            self._task = self._spawn(self._carry_out(order, assignment.stall_limit_s))

    async def _carry_out(self, order: MakeAgain, limit_s: float) -> None:
        """Asks until a rechecker answers. The limit doubles each time, so a range that is only slow gets done."""
        answer, deaths = None, 0
        while answer is None:
            try:
                async with asyncio.timeout(limit_s):
                    answer = await self._ask(order)
            except TimeoutError:
                limit_s *= 2
                self._end_rechecker()
            except rpc.ChannelClosed:
                self._end_rechecker()
                if (deaths := deaths + 1) == MOST_DEATHS:
                    answer = order.answer(self._agent, error="The process that makes it keeps dying.")
        self._send(self._leader, answer)
        if answer.error:  # If the leader repeats the order, a new rechecker tries.
            self._order = None
            self._end_rechecker()
        else:
            self._answer = answer

    async def _ask(self, order: MakeAgain) -> MadeAgain:
        if self._rechecker is None:
            child = next(self._ids)
            self._rechecker = child, await rpc.adopt(self._forks.fork(child, "rechecker"), MadeAgain)
            assert self._assignment
            self._rechecker[1].send(Load(self._assignment.program))
        channel = self._rechecker[1]
        channel.send(order)
        answer: MadeAgain = await channel.receive()
        return answer

    def _stop(self) -> None:
        if self._task:
            self._task.cancel()
        self._end_rechecker()

    def _end_rechecker(self) -> None:
        if self._rechecker:
            (child, channel), self._rechecker = self._rechecker, None
            self._forks.kill(child)
            with contextlib.suppress(OSError):
                channel.close()
