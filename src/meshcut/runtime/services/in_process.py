"""Runs a `LoneMesh` on the event loop of a `LocalPool`, and is its caller too. Each bundle gets a new one."""

import asyncio
import contextlib
import itertools
import os
import secrets
import time
from collections.abc import AsyncIterator, Callable, Sequence
from typing import Any, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from meshcut import rpc
from meshcut.backends.executable import Bundle
from meshcut.errors import MeshcutError
from meshcut.runtime.config import ChildSetup, JobSource, Program
from meshcut.runtime.loader.parcels import Answer, Parcel, Parcels, order_header
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.alone import FOREVER_S, PROGRAM, LoneMesh
from meshcut.runtime.protocol.calls import Order, OrderArrived, SendResults
from meshcut.runtime.services.children import Children
from meshcut.runtime.services.event_loop import EventLoop
from meshcut.system import processes

T = TypeVar("T")

MOST_INLINE_BYTES = 1 << 24
EXPLANATION_WAIT_S = 0.3
"""A broken link is often only a consequence, so its cause gets this long to be reported."""
OWN_PAUSE_S = 2.0
"""A fault that follows so long a pause of this thread, as by Ctrl-Z, is not the workers'. The call is made again."""


class InProcessMesh(EventLoop):
    """The asynchronous side of a `LocalPool`. It must be made and used on one running loop."""

    def __init__(self, engine: str, reuses_workers: bool) -> None:
        super().__init__(self._handle_in_mesh)
        processes.allow_many_files()
        self._keeps_workers = reuses_workers and engine == "native"
        self._program_file, self._order_file = processes.MemoryFile("program"), processes.MemoryFile("orders")
        paths: dict[str, Any] = {"program_path": self._program_file.path, "orders_path": self._order_file.path}
        self._setup = ChildSetup(secrets.token_hex(8), rpc.Secret.generate(), engine, 0, **paths)
        self._children: Children | None = None
        self._numbers = itertools.count(1)
        """The source of the numbers of processes, generations and calls."""
        self._processes: dict[int, int] = {}
        """For each of the mesh's children, its number at the fork server, which outlives the mesh."""
        self._kept: list[int] = []
        self._leaving: set[int] = set()
        """The kept processes that have yet to leave the generation of an earlier mesh."""
        self.pids: dict[int, int] = {}
        """The process id of each rank."""
        self._mesh: LoneMesh | None = None
        self._loaded: tuple[Bundle, Parcels] | None = None
        self._connected, self._answered = 0, 0
        self._awake_at, self._woke_at = time.monotonic(), float("-inf")
        self._lock, self._changed = asyncio.Lock(), asyncio.Event()
        self.spawn(self._tick())

    async def load(self, bundle: Bundle) -> None:
        """Starts workers for a bundle, and connects them."""
        async with self._turn():
            await self._load(bundle)

    async def call(self, bundle: Bundle, function: str, arrays: Sequence[np.ndarray]) -> Answer:
        """Calls a function on whole arrays, after loading its bundle if need be."""
        async with self._turn():
            fault = self._mesh.fault if self._mesh else None
            if fault and fault.cause in (m.Cause.HANG, m.Cause.COORDINATOR):  # A pause between calls spoils nothing.
                self._end_mesh()
            while True:
                if not self._loaded or self._loaded[0] is not bundle:
                    await self._load(bundle)
                if answer := await self._call(function, arrays):
                    return answer

    async def close(self) -> None:
        """Ends every process, once the calls that have been begun are over."""
        async with self._lock:
            self._mesh = None
            if self._children:
                self._children.close()
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)
            self._program_file.close()
            self._order_file.close()

    def perform(self, effect: s.Effect) -> None:
        """Carries out one effect."""
        match effect:
            case s.Spawn(child) if self._children and self._kept:
                self._processes[child] = process = self._kept.pop()
                self.feed(s.ChildStarted(process, self._children.forks.pids[process]))
            case s.Spawn(child) | s.ToChild(child) | s.Probe(child) | s.HangUp(child) | s.Kill(child) if self._children:
                process = self._processes.get(child) or self._processes.setdefault(child, next(self._numbers))
                self._children.perform(replace(effect, child=process))
            case s.Record("worker_started", fields):
                self.pids[fields["rank"]] = fields["pid"]
            case SendResults(order):
                self._answered = order.call
            case s.Quit(error=str(error)):
                self._fail(error)

    def _handle_in_mesh(self, now: float, event: s.Event) -> list[s.Effect]:
        """Passes an event to the mesh, unless it is about a process that is not one of its children."""
        self._woke_at, self._awake_at = now if now - self._awake_at > OWN_PAUSE_S else self._woke_at, now
        self._changed.set()
        match event:
            case s.ChildSaid(process, m.Ready()) if process in self._leaving:
                self._leaving.remove(process)
                return []
            case s.ChildExited(process) if process in self._kept:
                self._kept.remove(process)
        if isinstance(event, s.ChildStarted | s.ChildSaid | s.ChildExited | s.Probed):
            if (child := next((own for own, each in self._processes.items() if each == event.child), None)) is None:
                return []
            self._connected += isinstance(event, s.ChildSaid) and isinstance(event.message, m.HasState)
            event = replace(event, child=child)
        return self._mesh.handle(now, event) if self._mesh else []

    @contextlib.asynccontextmanager
    async def _turn(self) -> AsyncIterator[None]:
        """Locks the workers for a block. If that fails or is cancelled, their state is unknown, so they are ended."""
        async with self._lock:
            try:
                yield
            except BaseException:
                self._end_mesh()
                raise

    async def _load(self, bundle: Bundle) -> None:
        self._end_mesh(keeps_workers=self._keeps_workers)
        # A kept worker holds what other bundles have left behind, so its bound is not enforced.
        shipped = replace(bundle, loaded_process_bytes=0) if self._keeps_workers else bundle
        program = Program(PROGRAM, shipped, JobSource("", {}, {}), 0, b"", FOREVER_S, is_stateless=True)
        self._program_file.replace(msgspec.msgpack.encode(program))
        while not self._loaded:
            is_server_old, size = self._children is not None, bundle.mesh.size
            self._children = self._children or Children(self._setup, self, self._lose_server)
            self._mesh = LoneMesh(time.monotonic(), next(self._numbers), size, bool(bundle.target.accelerator))
            self.feed(s.Tick())
            try:
                if await self._until(lambda: self._connected == bundle.mesh.size):
                    self._loaded = bundle, Parcels(lambda _: bundle, is_stateless=True)
            except MeshcutError:
                if self._children or not is_server_old:
                    raise
                self._end_mesh()  # The fork server was already dying, perhaps of what failed the last call.

    async def _call(self, function: str, arrays: Sequence[np.ndarray]) -> Answer | None:
        assert self._loaded and self._mesh
        (bundle, parcels), file = self._loaded, self._order_file
        order = Order(self._mesh.generation, 0, next(self._numbers), function)
        parcel = parcels.of(order, tuple(range(bundle.mesh.size)))
        file.replace(order_header(order))
        await _copying(parcel.arguments.size_bytes, _write_arguments, os.dup(file.fd), parcel, arrays)
        self.feed(OrderArrived(order))
        if not await self._until(lambda: self._answered == order.call):
            return None
        results = memoryview(processes.map_file(file.path))[parcel.results_at :]
        file.replace(b"")
        return await _copying(len(results), parcels.assemble, order, {parcel.ranks: results})

    async def _until(self, is_done: Callable[[], bool]) -> bool:
        """Waits for a condition, or raises the mesh's fault. Returns False if the work is to begin again instead."""
        mesh = self._mesh
        assert mesh
        while not (mesh.fault or is_done()):
            self._changed.clear()
            await self._changed.wait()
        if not mesh.fault:
            return True
        if mesh.fault.cause <= m.Cause.HANG and time.monotonic() - self._woke_at < self._setup.timing.silence_s:
            self._end_mesh()
            return False
        await asyncio.sleep(EXPLANATION_WAIT_S if mesh.fault.cause is m.Cause.LINK else 0.0)
        raise MeshcutError(f"{mesh.fault.reason[0].upper()}{mesh.fault.reason[1:].removesuffix('.')}.")

    def _end_mesh(self, keeps_workers: bool = False) -> None:
        mesh, children = self._mesh, self._children
        for process in self._processes.values():
            if children and keeps_workers and mesh and not mesh.fault and process in children.forks.pids:
                children.perform(s.ToChild(process, m.Abort(mesh.generation, m.Fault(m.Cause.MOVE, "another bundle"))))
                self._kept.append(process)
                self._leaving.add(process)
            elif children:
                children.perform(s.Kill(process))
        self._mesh, self._loaded, self._processes, self._connected = None, None, {}, 0

    def _lose_server(self, _: bool) -> None:
        assert self._children
        self._children.close()
        self._children, self._kept = None, []
        self._fail("Workers have died with the process that started them")

    def _finished(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            self._fail(f"The thread that serves the workers has failed: {error!r}")

    def _fail(self, reason: str) -> None:
        if self._mesh:
            self._mesh.fault = m.root_cause(self._mesh.fault, m.Fault(m.Cause.CRASH, reason))
            self._changed.set()


async def _copying(size_bytes: int, work: Callable[..., T], *arguments: Any) -> T:
    """Does a large copy on a thread, so that the mesh's ticks go on."""
    return await asyncio.to_thread(work, *arguments) if size_bytes > MOST_INLINE_BYTES else work(*arguments)


def _write_arguments(own_file: int, parcel: Parcel, arrays: Sequence[np.ndarray]) -> None:
    """It has a descriptor of its own, because it may outlast a call that is interrupted."""
    try:
        parcel.arguments.write_in_order(own_file, parcel.arguments_at, arrays)
    finally:
        os.close(own_file)
