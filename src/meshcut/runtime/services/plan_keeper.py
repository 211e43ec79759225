"""A coordinator's store of the run's other plans, and its handle on the process that certifies the smaller ones.

That process starts only once the run has made a step or lacks machines, so it never delays a first step. Its results
are kept in a file of the command's, where a coordinator that has been restarted finds them.
"""

import asyncio
import os
import struct
from collections.abc import Callable, Iterator
from typing import BinaryIO

import msgspec

from meshcut.checkpoint.course import Course
from meshcut.runtime.config import CoordinatorSetup
from meshcut.runtime.os import processes
from meshcut.runtime.other_plans import Certified, PlanOrder, PlanOrders
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.plans import Plan
from meshcut.runtime.services.event_loop import TICK_S, EventLoop
from meshcut.threads import in_background

PLANNER = "meshcut.runtime.launch.planner"
MOST_DEATHS = 3
"""A mesh gets no plan if the planner has died this often over it, as when it runs out of memory."""
_LENGTH = struct.Struct("<Q")


def write_record(file: BinaryIO, record: Certified) -> None:
    """Appends a result to a pipe or a file. It may be larger than a channel's frame."""
    data = msgspec.msgpack.encode(record)
    file.writelines((_LENGTH.pack(len(data)), data))
    file.flush()


def _read_records(file: BinaryIO) -> Iterator[Certified]:
    """Yields the results that are whole. A writer that was killed may have left half of one."""
    while len(head := file.read(_LENGTH.size)) == _LENGTH.size:
        if len(data := file.read(size := _LENGTH.unpack(head)[0])) == size:
            yield msgspec.msgpack.decode(data, type=Certified)


class PlanKeeper:
    """Has the plans made that the run's policy asks for, and tells `service` of them."""

    def __init__(self, setup: CoordinatorSetup, service: EventLoop) -> None:
        self._setup, self._plans, self._service = setup, setup.plans, service
        self._orders = setup.plans.orders(setup.policy.min_workers, setup.plans.course, setup.plans.step)
        self._results: list[Certified] = []
        if path := self._plans.results_path:
            with open(path, "r+b") as file:
                ends = [0]
                for result in _read_records(file):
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

    async def keep_planning(self, is_due: Callable[[], bool]) -> None:
        """Runs the planner whenever plans are missing and `is_due`."""
        deaths = 0
        self._offer()
        while True:
            await asyncio.sleep(TICK_S)
            if (missing := self._missing) and is_due():
                code = await self._run_planner(missing)
                deaths = deaths + 1 if self._result_of(missing[0]) is None else 0
                if deaths >= MOST_DEATHS:
                    await self._add(Certified(missing[0], refusal=f"The planner {processes.describe_exit(code)}."))

    @property
    def _missing(self) -> list[PlanOrder]:
        return [order for order in self._orders if not self._result_of(order)]

    def _result_of(self, order: PlanOrder) -> Certified | None:
        return next((each for each in reversed(self._results) if each.answers(order)), None)

    def _offer(self) -> None:
        ready = (result.plan for order in self._orders if (result := self._result_of(order)) and result.plan)
        self._service.feed(s.SmallerPlans(tuple(ready), tuple((each.after, each.workers) for each in self._missing)))

    async def _run_planner(self, orders: list[PlanOrder]) -> int:
        request, (ours, theirs) = processes.MemoryFile("plan-orders"), os.pipe()
        message = PlanOrders(self._setup.program, self._plans.recipe, orders)
        await asyncio.to_thread(lambda: request.replace(msgspec.msgpack.encode(message)))
        planner = processes.start_module(PLANNER, [request.fd, theirs], {"JAX_PLATFORMS": "cpu"})
        request.close()
        os.close(theirs)
        with open(ours, "rb") as pipe:
            results = _read_records(pipe)
            for _ in orders:  # The job's code may have left a process that holds the pipe open.
                if result := await asyncio.wrap_future(in_background(lambda: next(results, None), "plans")):
                    await self._add(result)
        return await asyncio.wrap_future(in_background(planner.wait, "plans"))

    async def _add(self, result: Certified) -> None:
        def keep() -> None:
            with open(self._plans.results_path, "ab") as file:
                write_record(file, result)

        await asyncio.to_thread(keep)
        self._results.append(result)
        self._offer()
        self._service.perform(s.Record("planned", {"host": self._setup.machine, **result.figures}))
