"""Runs compiled functions on worker processes of this machine, for `meshcut.jit` and `meshcut check`.

Its workers come from the same fork server as a training run's, and use the same engines. It needs no agent, leases
or commit log, because a call that fails simply raises.
"""

import asyncio
import contextlib
import itertools
import os
import queue
import secrets
import selectors
import threading
from collections.abc import AsyncIterator, Callable, Coroutine, Mapping, Sequence
from typing import Any, TypeVar

import msgspec
import numpy as np

from meshcut import rpc
from meshcut.backends import blocks
from meshcut.backends.executable import Bundle, Leaf
from meshcut.errors import BadInput, MeshcutError
from meshcut.runtime.config import ChildSetup
from meshcut.runtime.input.block_files import block_of, read_block, write_block
from meshcut.runtime.launch.pool_hangs import HangDetector
from meshcut.runtime.os import processes
from meshcut.runtime.os.fork_client import Exited, ForkServer, Notice
from meshcut.runtime.protocol.messages import Heartbeat
from meshcut.runtime.worker.call_loop import Call, Listening, LoadBundle, Raised, Reply, Request, Returned
from meshcut.sharding import Box

T = TypeVar("T")


class PoolClosed(MeshcutError):
    """A pool was closed before it began the work that it was asked for."""


class LocalPool:
    """A pool of workers, which runs one call at a time for any number of threads.

        with LocalPool() as workers:
            workers.load(bundle)
            outputs = workers.call([x, w])      # whole NumPy arrays in, whole NumPy arrays out

    If a worker fails or hangs, or a call is interrupted, all workers are ended and the call raises. The next starts new
    ones. Each bundle gets new workers too, because its memory bound has no room for what another has left behind. With
    `reuses_workers` they are kept if the engine allows it, which is faster, and no bound is enforced.
    """

    def __init__(self, engine: str = "native", reuses_workers: bool = False) -> None:
        self.sent_bytes = 0
        """The most that any worker sent during the last call."""
        self.process_bytes = 0
        """The highest resident memory that any worker has had so far."""
        self._bundle: Bundle | None = None
        self._pid = os.getpid()
        processes.open_standard_streams()
        self._pool = _Pool(engine, reuses_workers)
        # A forked child would share an epoll instance, and unregister this process's sockets when it cleans up.
        self._loop = asyncio.SelectorEventLoop(selectors.PollSelector())
        self._submitting, self._is_closed = threading.RLock(), False
        self._thread = threading.Thread(target=self._serve, name="meshcut-workers", daemon=True)
        self._thread.start()

    def __enter__(self) -> "LocalPool":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def load(self, bundle: Bundle) -> None:
        """Loads a bundle on as many workers as its mesh has devices, and connects them. `call` then uses it."""
        self._bundle = bundle
        self._wait_for(lambda: self._pool.load(bundle))

    def call(self, inputs: Sequence[Any], function: str = "call") -> list[np.ndarray]:
        """Does what `run` does, with the bundle that was last given to `load`."""
        if self._bundle is None:
            raise BadInput("No bundle is loaded. Call LocalPool.load first.")
        return self.run(self._bundle, inputs, function)

    def run(self, bundle: Bundle, inputs: Sequence[Any], function: str = "call") -> list[np.ndarray]:
        """Calls a bundle's function on whole arrays, in the order of its leaves, and returns its outputs.

        It loads the bundle first if need be. It raises if two replicas of an output differ.
        """
        arrays = [_checked(leaf, value) for leaf, value in zip(bundle.functions[function].inputs, inputs, strict=True)]
        outputs, replies = self._wait_for(lambda: self._pool.call(bundle, function, arrays))
        self.sent_bytes = max(reply.sent_bytes for reply in replies)
        self.process_bytes = max(reply.process_bytes for reply in replies)
        return outputs

    def close(self) -> None:
        """Ends every worker, once the calls that other threads have begun are over. The pool cannot be used again."""
        if os.getpid() != self._pid:
            return  # A forked child has a copy of this object, but the workers are its parent's.
        with self._submitting:
            if not self._is_closed:
                self._is_closed = True
                asyncio.run_coroutine_threadsafe(self._shut_down(), self._loop)
        if threading.current_thread() is not self._thread:  # The garbage collector may call this on any thread.
            self._thread.join()

    def _serve(self) -> None:
        with contextlib.closing(self._loop):
            self._loop.run_forever()

    async def _shut_down(self) -> None:
        try:
            await self._pool.close()
        finally:
            self._loop.stop()

    def _wait_for(self, work: Callable[[], Coroutine[Any, Any, T]]) -> T:
        """Runs work on the pool's thread, and cancels it if this thread is interrupted, at whatever statement.

        A `concurrent.futures.Future` would not do, because an interrupt can leave its lock held.
        """
        begun: list[asyncio.Task[T]] = []
        ended = queue.SimpleQueue[asyncio.Task[T]]()

        def begin() -> None:
            begun.append(self._loop.create_task(work()))
            begun[0].add_done_callback(ended.put)

        try:
            with self._submitting:
                if self._is_closed:
                    raise PoolClosed("The workers have been closed. Start a new LocalPool.")
                self._loop.call_soon_threadsafe(begin)
            return ended.get().result()
        except BaseException:
            with contextlib.suppress(RuntimeError):  # The loop may be closed.
                self._loop.call_soon_threadsafe(lambda: begun and begun[0].cancel())
            raise


class _Pool:
    """The asynchronous side of a LocalPool.

    It lives on its own thread, so callers need no event loop, and KeyboardInterrupt reaches it only as a cancellation.
    """

    def __init__(self, engine: str, reuses_workers: bool) -> None:
        processes.allow_many_files()
        self._reuses_workers = reuses_workers
        self._bundle_file, self._block_file = processes.MemoryFile("bundle"), processes.MemoryFile("blocks")
        paths: dict[str, Any] = {"program_path": self._bundle_file.path, "batches_path": self._block_file.path}
        self._setup = ChildSetup(secrets.token_hex(8), rpc.Secret.generate(), engine, 0, **paths)
        self._forks: ForkServer | None = None
        self._lock = asyncio.Lock()
        self._ids = itertools.count()
        self._generations = itertools.count(1)
        self._children: list[tuple[int, rpc.Channel]] = []
        self._listening: list[Listening] = []
        self._exits: dict[int, str] = {}
        self._loaded: Bundle | None = None

    async def load(self, bundle: Bundle) -> None:
        async with self._turn():
            await self._load(bundle)

    async def call(
        self, bundle: Bundle, function: str, arrays: Sequence[np.ndarray]
    ) -> tuple[list[np.ndarray], list[Returned]]:
        async with self._turn():
            if self._loaded is not bundle:
                await self._load(bundle)
            file, leaves = self._block_file.fd, bundle.functions[function].outputs
            calls = _write_arguments(file, bundle, function, arrays)
            replies = await self._exchange(dict(enumerate(calls)))
            offsets = zip(*(call.outputs for call in calls), strict=True)
            outputs = [_read_result(file, leaf, each) for leaf, each in zip(leaves, offsets, strict=True)]
            os.ftruncate(file, 0)
            return outputs, replies

    async def close(self) -> None:
        async with self._lock:
            self._end_all()
            if self._forks:
                self._forks.close()
            self._bundle_file.close()
            self._block_file.close()
            await asyncio.sleep(0)

    @contextlib.asynccontextmanager
    async def _turn(self) -> AsyncIterator[None]:
        """Locks the workers for a block. If that fails or is cancelled, their state is unknown, so they are ended."""
        async with self._lock:
            try:
                yield
            except BaseException:
                self._end_all()
                raise

    @property
    def _keeps_workers(self) -> bool:
        return self._reuses_workers and all(worker.can_reconnect for worker in self._listening)

    async def _load(self, bundle: Bundle) -> None:
        if not self._keeps_workers:
            self._end_all()
        size, had_fork_server = bundle.mesh.size, self._forks is not None
        try:
            await self._start_workers(size)
        except MeshcutError:
            if self._forks or not had_fork_server:
                raise
            self._end_all()  # The fork server was already dying, perhaps of what failed the last call.
            await self._start_workers(size)
        self._bundle_file.replace(msgspec.msgpack.encode(bundle))
        generation, endpoints = next(self._generations), tuple(worker.endpoint for worker in self._listening[:size])
        is_only_bundle = not self._keeps_workers
        await self._exchange({rank: LoadBundle(generation, rank, endpoints, is_only_bundle) for rank in range(size)})
        self._loaded = bundle

    async def _start_workers(self, size: int) -> None:
        forks = self._forks = self._forks or ForkServer(self._setup, self._on_notice)
        had = len(self._children)
        for child in itertools.islice(self._ids, max(size - had, 0)):
            self._children.append((child, await rpc.adopt(forks.fork(child, "caller"), Reply | Heartbeat)))
        # A new worker is sent no request, because it speaks first, to say where it listens.
        self._listening += await self._exchange(dict.fromkeys(range(had, size)))

    async def _exchange(self, requests: Mapping[int, Request | None]) -> list[Any]:
        """Sends each rank its request, if it has one, and returns their replies."""
        hangs = HangDetector(requests, self._setup.timing)
        tasks = [asyncio.create_task(self._ask(rank, request, hangs)) for rank, request in requests.items()]
        watching = asyncio.create_task(self._watch(hangs))
        replies = asyncio.gather(*tasks)
        try:
            await asyncio.wait([replies, watching], return_when=asyncio.FIRST_COMPLETED)
            return (replies if replies.done() else watching).result()
        finally:
            for task in (*tasks, watching):
                task.cancel()
            # Retrieve any exception, or asyncio would log that nobody did.
            replies.add_done_callback(lambda done: done.cancelled() or done.exception())

    async def _ask(self, rank: int, request: Request | None, hangs: HangDetector) -> Reply:
        child, channel = self._children[rank]
        if request is not None:
            channel.send(request)
        try:
            while isinstance(reply := await channel.receive(), Heartbeat):
                hangs.hear(rank, reply)
        except rpc.ChannelClosed:
            await asyncio.sleep(0.1)  # The fork server is about to say how it ended.
            raise MeshcutError(f"Worker {rank} {self._exits.get(child, 'is gone')}.") from None
        hangs.finish(rank)
        if isinstance(reply, Raised):
            await asyncio.sleep(0.3 if reply.is_consequence else 0)  # Let the real cause be raised first.
            raise MeshcutError(f"Worker {rank} failed: {reply.reason}")
        return reply

    async def _watch(self, hangs: HangDetector) -> list[Any]:
        """Raises once the workers hang."""
        while True:
            await asyncio.sleep(self._setup.timing.heartbeat_s)
            pids = self._forks.pids if self._forks else {}
            hangs.check({rank: pids[child] for rank, (child, _) in enumerate(self._children) if child in pids})

    def _end_all(self) -> None:
        for child, channel in self._children:
            if self._forks:
                self._forks.kill(child)
            channel.close()
        # The workers may take a moment to die, and must not write into the blocks of the next call.
        self._block_file.replace(b"")
        self._children, self._listening, self._loaded = [], [], None

    def _on_notice(self, notice: Notice | None) -> None:
        if isinstance(notice, Exited):
            self._exits[notice.child] = notice.how
        elif notice is None and self._forks:  # Its workers died with it, and the next load starts another.
            self._forks.close()
            self._forks = None


def _checked(leaf: Leaf, value: Any) -> np.ndarray:
    array = np.asarray(value)
    if array.shape != leaf.shape or array.dtype != leaf.dtype:
        found, wanted = f"{array.dtype}{list(array.shape)}", f"{leaf.dtype}{list(leaf.shape)}"
        raise BadInput(f"Input {leaf.name!r} is {found}, but the function was compiled for {wanted}. Compile it again.")
    return array


def _write_arguments(file: int, bundle: Bundle, function: str, arrays: Sequence[np.ndarray]) -> list[Call]:
    """Writes each distinct block of the arguments once, leaves room for every rank's results, and returns the calls."""
    executable, end = bundle.functions[function], 0
    calls = [Call(function, [], []) for _ in range(bundle.mesh.size)]
    for leaf, array in zip(executable.inputs, arrays, strict=True):
        offsets: dict[Box, int] = {}
        for rank, call in enumerate(calls):
            if (box := leaf.sharding.box(leaf.shape, rank)) not in offsets:
                write_block(file, end, block_of(array, leaf, rank))
                offsets[box], end = end, end + leaf.block_bytes
            call.inputs.append(offsets[box])
    for leaf, call in itertools.product(executable.outputs, calls):
        call.outputs.append(end)
        end += leaf.block_bytes
    return calls


def _read_result(file: int, leaf: Leaf, offsets: Sequence[int]) -> np.ndarray:
    stack = np.empty((len(offsets), *leaf.block_shape), leaf.dtype)
    for rank, offset in enumerate(offsets):
        read_block(file, offset, stack[rank, ...])
    return blocks.join(stack, leaf.shape, leaf.sharding)
