"""Runs compiled functions on worker processes of this machine, for `meshcut.jit` and `meshcut check`.

Its workers come from the same fork server as a training run's, and use the same engines. It needs no agent, leases
or commit log, because a call that fails simply raises.
"""

import asyncio
import itertools
import secrets
import threading
import time
from collections.abc import Coroutine, Mapping, Sequence
from typing import Any, TypeVar

import msgspec
import numpy as np

from meshcut import rpc
from meshcut.backends import blocks
from meshcut.backends.executable import Bundle, Leaf
from meshcut.errors import BadInput, MeshcutError
from meshcut.runtime.config import ChildSetup
from meshcut.runtime.input.ring import block_of
from meshcut.runtime.os import processes
from meshcut.runtime.os.fork_client import Exited, ForkServer, Notice
from meshcut.runtime.protocol.messages import Timing
from meshcut.runtime.worker.call_loop import Call, Listening, LoadBundle, Raised, Reply, Request, Returned

T = TypeVar("T")


class LocalPool:
    """A pool of workers. It grows as bundles need, and keeps its processes for the next bundle, whatever the mesh.

        with LocalPool() as workers:
            workers.load(bundle)
            outputs = workers.call([x, w])      # whole NumPy arrays in, whole NumPy arrays out

    If a worker fails, all of them are ended and the call raises MeshcutError. The next call starts new ones.
    """

    def __init__(self, engine: str = "native") -> None:
        self.sent_bytes = 0
        """The most that any worker sent during the last call."""
        self.process_bytes = 0
        """The highest resident memory that any worker has had so far."""
        self._bundle: Bundle | None = None
        processes.open_standard_streams()
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="meshcut-workers", daemon=True)
        self._thread.start()
        self._pool = self._run(_Pool.start(engine))

    def __enter__(self) -> "LocalPool":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def load(self, bundle: Bundle) -> None:
        """Loads a bundle on as many workers as its mesh has devices, and connects them."""
        self._bundle = bundle
        self._run(self._pool.load(bundle))

    def call(self, inputs: Sequence[Any], function: str = "call") -> list[np.ndarray]:
        """Calls a function of the loaded bundle on whole arrays, in the order of its leaves, and returns its outputs.

        It raises if two replicas of an output differ.
        """
        if self._bundle is None:
            raise BadInput("No bundle is loaded. Call LocalPool.load first.")
        executable, ranks = self._bundle.functions[function], range(self._bundle.mesh.size)
        arrays = [_checked(leaf, value) for leaf, value in zip(executable.inputs, inputs, strict=True)]
        pairs = list(zip(arrays, executable.inputs, strict=True))
        calls = [Call(function, [block_of(array, leaf, rank).tobytes() for array, leaf in pairs]) for rank in ranks]
        replies = self._run(self._pool.call(self._bundle, calls))
        self.sent_bytes = max(reply.sent_bytes for reply in replies)
        self.process_bytes = max(reply.process_bytes for reply in replies)
        outputs = enumerate(executable.outputs)
        return [_assemble(leaf, [reply.blocks[index] for reply in replies]) for index, leaf in outputs]

    def close(self) -> None:
        """Ends every worker. The pool cannot be used afterwards."""
        if not self._loop.is_closed():
            self._run(self._pool.close())
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    def _run(self, work: Coroutine[Any, Any, T]) -> T:
        future = asyncio.run_coroutine_threadsafe(work, self._loop)
        try:
            return future.result()
        finally:
            future.cancel()


class _Pool:
    """The asynchronous side of a LocalPool. It lives on its own thread, so callers need no event loop."""

    def __init__(self, engine: str) -> None:
        processes.allow_many_files()
        self._file = processes.MemoryFile("bundle")
        setup = ChildSetup(secrets.token_hex(8), rpc.Secret.generate(), engine, 0, program_path=self._file.path)
        self._forks = ForkServer(setup, self._on_notice)
        self._ids = itertools.count()
        self._generations = itertools.count(1)
        self._children: list[tuple[int, rpc.Channel]] = []
        self._listening: list[Listening] = []
        self._exits: dict[int, str] = {}
        self._loaded: Bundle | None = None

    @classmethod
    async def start(cls, engine: str) -> "_Pool":
        return cls(engine)

    async def load(self, bundle: Bundle) -> None:
        if not all(worker.can_reconnect for worker in self._listening):
            self._end_all()  # These workers cannot load a second bundle, so new ones replace them.
        size, had = bundle.mesh.size, len(self._children)
        for child in itertools.islice(self._ids, max(size - had, 0)):
            self._children.append((child, await rpc.adopt(self._forks.fork(child, "caller"), Reply)))
        # A new worker is sent no request, because it speaks first, to say where it listens.
        self._listening += await self._exchange(dict.fromkeys(range(had, size)))
        self._file.replace(msgspec.msgpack.encode(bundle))
        generation, endpoints = next(self._generations), tuple(worker.endpoint for worker in self._listening[:size])
        await self._exchange({rank: LoadBundle(generation, rank, endpoints) for rank in range(size)})
        self._loaded = bundle

    async def call(self, bundle: Bundle, calls: list[Call]) -> list[Returned]:
        if self._loaded is not bundle:
            await self.load(bundle)
        return await self._exchange(dict(enumerate(calls)))

    async def close(self) -> None:
        self._end_all()
        self._forks.close()
        self._file.close()
        await asyncio.sleep(0)

    async def _exchange(self, requests: Mapping[int, Request | None]) -> list[Any]:
        """Sends each rank its request, if it has one, and returns their replies. Any failure ends all workers."""
        tasks = [asyncio.create_task(self._ask(rank, request)) for rank, request in requests.items()]
        watching = asyncio.create_task(self._watch_for_pauses(list(requests)))
        replies = asyncio.gather(*tasks)
        try:
            await asyncio.wait([replies, watching], return_when=asyncio.FIRST_COMPLETED)
            return (replies if replies.done() else watching).result()
        except BaseException:
            self._end_all()
            raise
        finally:
            for task in (*tasks, watching):
                task.cancel()
            # Retrieve any exception, or asyncio would log that nobody did.
            replies.add_done_callback(lambda done: done.cancelled() or done.exception())

    async def _ask(self, rank: int, request: Request | None) -> Reply:
        child, channel = self._children[rank]
        if request is not None:
            channel.send(request)
        try:
            reply = await channel.receive()
        except rpc.ChannelClosed:
            await asyncio.sleep(0.1)  # The fork server is about to say how it ended.
            raise MeshcutError(f"Worker {rank} {self._exits.get(child, 'is gone')}.") from None
        if isinstance(reply, Raised):
            await asyncio.sleep(0.3 if reply.is_consequence else 0)  # Let the real cause be raised first.
            raise MeshcutError(f"Worker {rank} failed: {reply.reason}")
        return reply

    async def _watch_for_pauses(self, ranks: list[int]) -> list[Any]:
        """Raises once a worker has been paused, as by SIGSTOP, for as long as a training run would tolerate."""
        paused_since: dict[int, float] = {}
        while True:
            await asyncio.sleep(1.0)
            now = time.monotonic()
            pids = {rank: self._forks.pids.get(self._children[rank][0]) for rank in ranks}
            paused = [rank for rank, pid in pids.items() if pid and processes.is_paused(pid)]
            paused_since = {rank: paused_since.get(rank, now) for rank in paused}
            for rank, since in paused_since.items():
                if now - since >= Timing().silence_s:
                    raise MeshcutError(f"Worker {rank} has been paused for {now - since:.0f} s.")

    def _end_all(self) -> None:
        for child, channel in self._children:
            self._forks.kill(child)
            channel.close()
        self._children, self._listening, self._loaded = [], [], None

    def _on_notice(self, notice: Notice | None) -> None:
        if isinstance(notice, Exited):
            self._exits[notice.child] = notice.how


def _checked(leaf: Leaf, value: Any) -> np.ndarray:
    array = np.asarray(value)
    if array.shape != leaf.shape or array.dtype != leaf.dtype:
        found, wanted = f"{array.dtype}{list(array.shape)}", f"{leaf.dtype}{list(leaf.shape)}"
        raise BadInput(f"Input {leaf.name!r} is {found}, but the function was compiled for {wanted}. Compile it again.")
    return array


def _assemble(leaf: Leaf, replies: list[bytes]) -> np.ndarray:
    received = [np.frombuffer(data, leaf.dtype).reshape(leaf.block_shape) for data in replies]
    return blocks.join(received, leaf.shape, leaf.sharding)
