"""A coordinator's store of the run's other plans, and its handle on the process that certifies the smaller ones.

That process starts only once the run has made a step or lacks machines, so it never delays a first step. Its results
are kept in a file of the command's, where a coordinator that has been restarted finds them.
"""

import asyncio
import contextlib
import socket
import struct
import time
from collections import Counter
from collections.abc import Iterator
from functools import partial
from io import BufferedIOBase
from typing import TypeVar

import msgspec

from meshcut.commits.course import Course
from meshcut.runtime.config import CoordinatorSetup
from meshcut.runtime.other_plans import Certified, PlannerSetup, PlanOrder
from meshcut.runtime.protocol import Coordinator
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.plans import Plan
from meshcut.runtime.services.event_loop import TICK_S, EventLoop
from meshcut.system import processes
from meshcut.system.threads import in_background

PLANNER = "meshcut.runtime.launch.planner"
MOST_DEATHS = 3
"""A mesh gets no plan if the planner has died this often over it, as when it runs out of memory."""
RETRY_S = 30.0
"""While the machines that are left have no plan, one that an error has prevented is tried again this often."""
_LENGTH = struct.Struct("<Q")

T = TypeVar("T")


def write_record(file: BufferedIOBase, record: msgspec.Struct) -> None:
    """Appends a record to a socket or a file. It may be larger than a channel's frame."""
    data = msgspec.msgpack.encode(record)
    file.writelines((_LENGTH.pack(len(data)), data))
    file.flush()


def read_records(file: BufferedIOBase, kind: type[T]) -> Iterator[T]:
    """Yields the records that are whole. A writer that was killed may have left half of one."""
    while len(head := file.read(_LENGTH.size)) == _LENGTH.size:
        if len(data := file.read(size := _LENGTH.unpack(head)[0])) == size:
            yield msgspec.msgpack.decode(data, type=kind)


class _Planner:
    """One process that answers orders, one at a time."""

    def __init__(self, setup: PlannerSetup) -> None:
        ours, theirs = socket.socketpair()
        with ours, theirs:
            self._process = processes.start_module(PLANNER, [theirs.fileno()], {"JAX_PLATFORMS": "cpu"})
            self._stream = ours.makefile("rwb")
        self._unsent: list[msgspec.Struct] = [setup]

    def ask(self, order: PlanOrder) -> Certified | None:
        """Waits for the result of an order. It returns None if the process has died."""
        records, self._unsent = (*self._unsent, order), []
        try:
            for record in records:
                write_record(self._stream, record)
            return next(read_records(self._stream, Certified), None)
        except ConnectionError:
            return None

    def close(self) -> None:
        """Hangs up, which ends the process. No order may be under way."""
        with contextlib.suppress(ConnectionError):
            self._stream.close()
        in_background(self._process.wait, "plans")

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()


class PlanKeeper:
    """Has the plans made that the run's policy asks for, and tells `service` of them."""

    def __init__(self, setup: CoordinatorSetup, service: EventLoop) -> None:
        self._setup, self._plans, self._service = setup, setup.plans, service
        self._orders = setup.plans.orders(setup.policy.min_workers, setup.plans.course, setup.plans.step)
        self._planner: _Planner | None = None
        self._results: list[Certified] = []
        self._reported_errors: list[dict[str, object]] = []
        if path := self._plans.results_path:
            with open(path, "r+b") as file:
                ends = [0]
                for result in read_records(file, Certified):
                    self._results.append(result)
                    ends.append(file.tell())
                file.truncate(ends[-1])

    def bundle_of(self, plan: Plan) -> bytes:
        """Returns the encoded bundle of any plan but the run's own."""
        known = (*self._plans.scheduled, *self._results)
        return next(each.bundle for each in known if each.plan and each.plan.name == plan.name)

    def follow(self, min_workers: int | None, course: Course, step: int) -> None:
        """Takes the log's word on how far the run may shrink, and on the plans that it is bound to."""
        self._orders = self._plans.orders(min_workers, course, step)
        self._offer()

    async def keep_planning(self, coordinator: Coordinator) -> None:
        """Runs the planner whenever plans are missing."""
        deaths, planned_at = Counter[tuple[int, int]](), time.monotonic()
        self._offer()
        while True:
            await asyncio.sleep(TICK_S)
            if self._orders and time.monotonic() - planned_at >= RETRY_S:
                self._forget_errors(coordinator)
            if self._service.done.done() or not (self._missing and coordinator.may_plan_ahead):
                continue
            planner = self._planner = _Planner(PlannerSetup(self._setup.program, self._plans.recipe))
            while order := self._most_urgent(coordinator.slots):
                result = await asyncio.wrap_future(in_background(partial(planner.ask, order), "plans"))
                deaths[order.after, order.workers] += result is None
                if result or deaths[order.after, order.workers] >= MOST_DEATHS:
                    await self._add(result or Certified(order, refusal="The process that plans it keeps dying."))
                if result is None:
                    break
            planner.close()
            planned_at = time.monotonic()

    def _forget_errors(self, coordinator: Coordinator) -> None:
        """Has the meshes planned again that the run is waiting for, unless they can never have a plan."""
        if any(each.may_pass for each in self._results) and (slots := coordinator.slots) < coordinator.plan.workers:
            kept = [one for one in self._results if not (one.may_pass and one.order and one.order.workers <= slots)]
            if len(kept) < len(self._results):
                self._results = kept
                self._offer()

    def close(self) -> None:
        """Ends the planner, so that it does not outlive the command even for a moment."""
        if self._planner:
            self._planner.kill()

    def _most_urgent(self, slots: int) -> PlanOrder | None:
        """Returns the next plan to make. One that the machines could fill now comes before a larger one."""
        return min(self._missing, key=lambda order: (order.after, order.workers > slots), default=None)

    @property
    def _missing(self) -> list[PlanOrder]:
        return [order for order in self._orders if not self._result_of(order)]

    def _result_of(self, order: PlanOrder) -> Certified | None:
        return next((each for each in reversed(self._results) if each.answers(order)), None)

    def _offer(self) -> None:
        ready = (result.plan for order in self._orders if (result := self._result_of(order)) and result.plan)
        self._service.feed(s.SmallerPlans(tuple(ready), tuple((each.after, each.workers) for each in self._missing)))

    async def _add(self, result: Certified) -> None:
        def keep() -> None:
            with open(self._plans.results_path, "ab") as file:
                write_record(file, result)

        await asyncio.to_thread(keep)
        self._results.append(result)
        self._offer()
        if result.figures not in self._reported_errors:
            self._service.perform(s.Record("planned", {"host": self._setup.machine, **result.figures}))
            self._reported_errors += [result.figures] if result.may_pass else []
