"""Runs the items of a long campaign in several processes, so that a crash or a hang costs one item and is recorded."""

import contextlib
import faulthandler
import json
import multiprocessing
import os
import queue
import signal
import threading
import time
import traceback
from collections.abc import Callable, Iterable, Iterator
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import Any, NamedTuple

import psutil

from tests.support.processes import computed_s, queued_s

PATIENCE = 4
"""A process that computes too little to reach its limit, as in a deadlock, is killed after this many times as long."""

Task = Callable[[Any], Iterable[Any]]
"""Takes an item, and yields messages. It must be picklable."""


class Result(NamedTuple):
    """The messages that a task yielded for an item, and why it stopped early if it did."""

    item: Any
    messages: list[Any]
    failure: str = ""
    timed_out: bool = False


def run_in_processes(task: Task, items: Iterable[Any], jobs: int, limit_s: float, reuses: int) -> Iterator[Result]:
    """Yields each item's result as it is finished.

    A process is killed if it computes for `limit_s` and yields nothing, so a busy machine alone kills none. Any is
    replaced after `reuses` items, which drops what JAX has cached.
    """
    waiting, finished = queue.SimpleQueue[Any](), queue.SimpleQueue[Result]()
    for item in (items := list(items)):
        waiting.put(item)

    def serve() -> None:
        while not waiting.empty():
            with contextlib.suppress(queue.Empty), _process(task) as (process, connection):
                for _ in range(reuses):
                    finished.put(result := _run_item(process, connection, waiting.get_nowait(), limit_s))
                    if result.failure:
                        break

    threads = [threading.Thread(target=serve, daemon=True) for _ in range(min(jobs, len(items)))]
    for thread in threads:
        thread.start()
    yield from (finished.get() for _ in items)
    for thread in threads:
        thread.join()


def _run_item(process: psutil.Process, connection: Connection, item: Any, limit_s: float) -> Result:
    messages = []
    try:
        connection.send(item)
        while _answers(process, connection, limit_s):
            is_last, message = connection.recv()
            if is_last:
                return Result(item, messages, message)
            messages.append(message)
    except (EOFError, OSError):
        return Result(item, messages, "Its process crashed.")
    return Result(item, messages, f"Its process passed the limit of {limit_s:g} s.", timed_out=True)


def _answers(process: psutil.Process, connection: Connection, limit_s: float) -> bool:
    """The time that its busiest thread has waited for a core does not count towards its patience."""
    began_s, began_at, queued = computed_s(process), time.monotonic(), queued_s(process)
    starved_s = 0.0
    while not connection.poll(limit_s / 20):
        earlier, queued = queued, queued_s(process)
        starved_s += max((seconds - earlier.get(thread, 0.0) for thread, seconds in queued.items()), default=0.0)
        if computed_s(process) - began_s > limit_s or time.monotonic() - began_at - starved_s > PATIENCE * limit_s:
            return False
    return True


@contextlib.contextmanager
def _process(task: Task) -> Iterator[tuple[psutil.Process, Connection]]:
    context = multiprocessing.get_context("spawn")
    ours, theirs = context.Pipe()
    process = context.Process(target=_serve, args=(task, theirs))
    process.start()
    theirs.close()
    try:
        yield psutil.Process(process.pid), ours
    finally:
        ours.close()
        wait([process.sentinel], 5)  # Until it is waited for, its id can go to no other group.
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)  # With its compilers and workers.
        process.kill()
        process.join()


def _serve(task: Task, connection: Connection) -> None:
    os.setpgid(0, 0)
    faulthandler.enable()
    with contextlib.suppress(EOFError, BrokenPipeError):
        while True:
            item, failure = connection.recv(), ""
            try:
                for message in task(item):
                    connection.send((False, message))
            except Exception:
                failure = traceback.format_exc(limit=-6)
            connection.send((True, failure))


class Log:
    """The record of each finished item, as lines of JSON in a file. A campaign that is started again skips those."""

    def __init__(self, path: Path | None) -> None:
        self.path, self.records = path, {}
        for line in path.read_text().splitlines() if path and path.exists() else ():
            with contextlib.suppress(json.JSONDecodeError):  # The campaign was killed while it wrote this line.
                item, record = json.loads(line)
                self.records[item] = record

    def add(self, item: int | str, record: Any) -> None:
        self.records[item] = json.loads(json.dumps(record))
        if self.path:
            with self.path.open("a") as file:
                file.write(f"\n{json.dumps([item, record])}")
