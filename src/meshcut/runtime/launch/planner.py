"""The process that certifies a run's plans for smaller meshes while it trains (see services/plan_keeper.py).

Its arguments are an in-memory file that holds the `PlanOrders`, and a pipe for the results.
"""

import contextlib
import os
import sys
import warnings
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from meshcut.job.target_devices import on_host
from meshcut.runtime.config import Program
from meshcut.runtime.input.loader import build_from_file
from meshcut.runtime.launch.plans import Recipe, certify_smaller
from meshcut.runtime.os import orphans, processes
from meshcut.runtime.other_plans import Certified, PlanOrder, PlanOrders
from meshcut.runtime.services.plan_keeper import write_record

NICENESS = 10


def answer_orders(program: Program, recipe: bytes, orders: list[PlanOrder]) -> Iterator[Certified]:
    """Yields the result of each order, from the job's frozen source."""
    source, code, decoded = program.job, program.code, msgspec.msgpack.decode(recipe, type=Recipe)
    assert code
    with on_host():
        yield from certify_smaller(lambda mesh: build_from_file(replace(source, mesh=mesh), code), decoded, orders)


def main(request: Path, results: int) -> None:
    """Writes each result as soon as it is known."""
    processes.die_with_parent()
    os.set_inheritable(results, False)
    os.nice(NICENESS)
    with contextlib.suppress(OSError):  # If memory runs out, the kernel should end this process and not a worker.
        Path("/proc/self/oom_score_adj").write_text("1000")
    warnings.simplefilter("ignore")  # The command has shown the job's.
    asked = msgspec.msgpack.decode(request.read_bytes(), type=PlanOrders)
    with open(results, "wb") as pipe, orphans.ended_with_this_process():
        for result in answer_orders(msgspec.msgpack.decode(asked.program, type=Program), asked.recipe, asked.orders):
            write_record(pipe, result)


if __name__ == "__main__":
    with contextlib.suppress(BrokenPipeError):
        main(Path("/proc/self/fd", sys.argv[1]), int(sys.argv[2]))
    os._exit(0)  # It must not wait for threads that the job has started.
