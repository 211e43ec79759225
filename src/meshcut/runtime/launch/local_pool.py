"""Runs compiled functions on worker processes of this machine, for `meshcut.jit` and `meshcut check`.

The workers are a training run's, under the same agent and coordinator (see services/in_process.py). Those live on a
thread of their own, so callers need no event loop, and KeyboardInterrupt reaches them only as a cancellation.
"""

import asyncio
import contextlib
import os
import queue
import selectors
import threading
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

import numpy as np

from meshcut.backends.executable import Bundle, Leaf
from meshcut.errors import BadInput, MeshcutError
from meshcut.runtime.services.in_process import InProcessMesh
from meshcut.system import processes

T = TypeVar("T")
Chore = Callable[[], object]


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
        # A forked child would share an epoll instance, and unregister this process's sockets when it cleans up.
        self._loop = asyncio.SelectorEventLoop(selectors.PollSelector())
        self._submitting, self._is_closed = threading.RLock(), False
        self._thread = threading.Thread(target=self._serve, name="meshcut-workers", daemon=True)
        self._thread.start()

        async def make() -> InProcessMesh:
            return InProcessMesh(engine, reuses_workers)

        self._pool = self._wait_for(make)

    @property
    def pids(self) -> dict[int, int]:
        """The process id of each rank's worker."""
        return self._pool.pids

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

    def run(
        self, bundle: Bundle, inputs: Sequence[Any], function: str = "call", meanwhile: Chore = lambda: None
    ) -> list[np.ndarray]:
        """Calls a bundle's function on whole arrays, in the order of its leaves, and returns its outputs.

        It loads the bundle first if need be. It raises if two replicas of an output differ.
        This thread calls `meanwhile` while the workers are busy. If that raises, their call is cancelled.
        """
        arrays = [_checked(leaf, value) for leaf, value in zip(bundle.functions[function].inputs, inputs, strict=True)]
        answer = self._wait_for(lambda: self._pool.call(bundle, function, arrays), meanwhile)
        outputs, self.sent_bytes, self.process_bytes = answer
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

    def _wait_for(self, work: Callable[[], Coroutine[Any, Any, T]], meanwhile: Chore = lambda: None) -> T:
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
            meanwhile()
            return ended.get().result()
        except BaseException:
            with contextlib.suppress(RuntimeError):  # The loop may be closed.
                self._loop.call_soon_threadsafe(lambda: begun and begun[0].cancel())
            raise


def _checked(leaf: Leaf, value: Any) -> np.ndarray:
    array = np.asarray(value)
    if array.shape != leaf.shape or array.dtype != leaf.dtype:
        found, wanted = f"{array.dtype}{list(array.shape)}", f"{leaf.dtype}{list(leaf.shape)}"
        raise BadInput(f"Input {leaf.name!r} is {found}, but the function was compiled for {wanted}. Compile it again.")
    return array
