"""Serves the batches of a job that has no file, such as one defined in a notebook.

A batch loader cannot build such a job for itself. So the process that called `train` runs a small server on
loopback, and the loader asks it for each batch through `RemoteJob`.
"""

import asyncio
import contextlib
import math
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from functools import partial
from typing import Any, cast

import msgspec
import numpy as np

from meshcut import rpc
from meshcut.backends.executable import SET_PREFIX
from meshcut.data import Rows
from meshcut.data.cursor import Cursor, Reached
from meshcut.data.placing import calling_block, for_shapes, tell_progress
from meshcut.data.reading import Readings, feed_of
from meshcut.data.sources import recording_sources
from meshcut.errors import BadInput, DataFault, MeshcutError
from meshcut.frontend.jax.retracing import with_checked_batches
from meshcut.ir.keys import to_stored
from meshcut.job import Job, named_leaves
from meshcut.job.hashing import corpora_of
from meshcut.job.target_devices import on_host
from meshcut.job.user_code import user_code
from meshcut.runtime.input import unseen_errors
from meshcut.runtime.input.job_thread import JobThread
from meshcut.runtime.input.observing import of_observers
from meshcut.runtime.input.pauses import Pauses, of_caller

PART_BYTES = 1 << 24
"""A batch may be larger than a frame, so it is sent in parts of this size."""
BATCH_TIMEOUT_S = 24 * 3600.0
"""This is longer than any batch, because the agent is what judges a slow one."""
HELD_S = 0.25
"""A loader is told this often that its batch waits for an observer."""
NOT_AGAIN = (
    "A meshcut.Job gets no second try, since the error may have left its caches half filled. Build it anew before you "
    "resume, or name its file, which is tried again in a new process."
)


class Request(msgspec.Struct):
    """Asks for the result of "batch", "eval_batch" or a data set for a step, or for the hashes of the "corpora"."""

    function: str
    step: int
    reading: tuple[str, Cursor] | None = None
    """The key and the cursor of the reading for which the batch is asked for, if there is one."""


class Reply(msgspec.Struct):
    """The dtype, shape and bytes of each leaf by name, or the error that the job's code raised.

    The bytes that have no room in it follow in order, as messages of their own.
    """

    arrays: dict[str, tuple[str, tuple[int, ...], bytes]]
    error: str | None = None
    corpora: set[int] = msgspec.field(default_factory=set)
    reached: Reached = Reached()
    is_data_fault: bool = False
    is_catching_up: bool = False
    """Whether it only says that a stream is being read up to its place. The true reply follows."""
    is_held: bool = False
    """Whether it only says that the request waits for an observer. The true reply follows."""


class RemoteJob:
    """Stands in for the job in a batch loader. Its batches are flat dictionaries, keyed by leaf name."""

    def __init__(self, address: rpc.Address, secret: rpc.Secret) -> None:
        self._channel = rpc.connect_blocking(address, secret, Reply | bytes, BATCH_TIMEOUT_S)
        self._held_at = -math.inf

    @property
    def is_held(self) -> bool:
        """Whether its batch is waiting for one of the caller's observers."""
        return time.monotonic() < self._held_at + 2 * HELD_S

    def batch(self, step: int) -> dict[str, np.ndarray]:
        """Fetches a training batch."""
        return self._fetch(Request("batch", step))

    def eval_batch(self, step: int) -> dict[str, np.ndarray]:
        """Fetches an evaluation batch."""
        return self._fetch(Request("eval_batch", step))

    def batch_of_set(self, name: str, number: int) -> dict[str, np.ndarray]:
        """Fetches a batch of a named data set."""
        return self._fetch(Request(SET_PREFIX + name, number))

    def hash_corpora(self) -> set[int]:
        """Fetches the hashes of the sources that `batch(0)` calls."""
        return self._ask(Request("corpora", 0)).corpora

    def _fetch(self, request: Request) -> dict[str, np.ndarray]:
        block = calling_block()
        reply = self._ask(msgspec.structs.replace(request, reading=(block.reading, block.cursor) if block else None))
        if block:
            block.elsewhere.append(reply.reached)
        return {name: self._receive_array(*leaf) for name, leaf in reply.arrays.items()}

    def _receive_array(self, dtype: str, shape: tuple[int, ...], first_part: bytes) -> np.ndarray:
        size, data = np.dtype(dtype).itemsize * math.prod(shape), first_part or bytearray()
        while len(data) < size:
            data += self._channel.receive()
        return np.frombuffer(data, dtype).reshape(shape)

    def _ask(self, request: Request) -> Reply:
        self._channel.send(request)
        while (reply := self._channel.receive()).is_held or reply.is_catching_up:
            if reply.is_catching_up:
                tell_progress(True)
            else:
                self._held_at = time.monotonic()
        if reply.error:
            raise (DataFault if reply.is_data_fault else BadInput)(reply.error)
        return cast(Reply, reply)


class _Maker:
    """Answers one request at a time. It waits for a call that is stuck, since this process cannot be replaced."""

    def __init__(self, job: Job, pauses: Pauses) -> None:
        self.thread = JobThread(job.batch)
        self._job, self._pauses, self._observing = with_checked_batches(job), pauses, of_observers.get()
        self._batch, self._has_loop = job.batch, of_caller.get() is not None
        self._turn, self._readings = asyncio.Lock(), Readings(self._job.batch)
        self._errors: dict[str, tuple[int, Reply]] = {}
        """For each function, the number at which it has raised. That may have left its caches half updated, so the
        error answers for that number and all later ones. Earlier ones are compared with the hashes that they had."""

    async def answer(self, channel: rpc.Channel) -> None:
        """Serves one loader, which sends nothing while it waits for a reply, unless it hangs up."""
        following = asyncio.ensure_future(anext(channel, None))
        while request := await following:
            following = asyncio.ensure_future(anext(channel, None))
            telling = asyncio.ensure_future(self._tell_while_held(channel))
            async with self._turn:
                reply = await self._in_a_pause(request, lambda: not channel.closed)
            telling.cancel()
            with contextlib.suppress(rpc.ChannelClosed):
                await _send(channel, reply)

    async def _tell_while_held(self, channel: rpc.Channel) -> None:
        while not channel.closed:
            read = self._readings.records_read
            await asyncio.sleep(HELD_S)
            if self._readings.records_read > read:
                channel.send(Reply({}, is_catching_up=True))
            if self._observing and self._observing.holds_up_batches:
                channel.send(Reply({}, is_held=True))

    async def _in_a_pause(self, request: Request, is_wanted: Callable[[], bool]) -> Reply:
        loop, has_paused = asyncio.get_running_loop(), asyncio.Event()

        def wake() -> None:
            with contextlib.suppress(RuntimeError):  # The server has ended.
                loop.call_soon_threadsafe(has_paused.set)

        self._pauses.on_pause = wake
        while True:
            has_paused.clear()
            with self._pauses.attempt() as may_run:
                if may_run:
                    self._pauses.on_pause = lambda: None
                    return await asyncio.wrap_future(self.thread.submit(partial(self._in_its_turn, request, is_wanted)))
            await has_paused.wait()

    def _in_its_turn(self, request: Request, is_wanted: Callable[[], bool]) -> Reply:
        make = partial(self._unless_failed, request, is_wanted)
        if self._observing and self._has_loop:
            return self._observing.for_a_loop(make)
        with self._observing.batch(is_wanted) if self._observing else contextlib.nullcontext():
            return make()

    def _unless_failed(self, request: Request, is_wanted: Callable[[], bool]) -> Reply:
        failed_at, failure = self._errors.get(request.function, (math.inf, Reply({})))
        if request.step >= failed_at or not is_wanted():
            return failure
        reply = _hash_corpora(self._job) if request.function == "corpora" else _make(self._job, request, self._readings)
        if reply.error:
            self._errors[request.function] = request.step, reply
            number = request.step if request.function == "batch" else 0
            unseen_errors.note(self._batch, number, reply.error.removesuffix(f"\n{NOT_AGAIN}"))
        return reply


@contextlib.contextmanager
def serve_batches(job: Job, secret: rpc.Secret) -> Iterator[rpc.Address]:
    """Serves the job's batches from another thread for as long as the context lasts, and yields the address."""
    started: Future[tuple[rpc.Address, Any]] = Future()
    pauses = (callers := of_caller.get()) or Pauses()
    maker = _Maker(job, pauses)

    async def serve() -> None:
        stop, loop = asyncio.Event(), asyncio.get_running_loop()
        with contextlib.closing(await rpc.listen(rpc.Address(), secret, Request, maker.answer)) as server:
            started.set_result((server.address, lambda: loop.call_soon_threadsafe(stop.set)))
            await stop.wait()

    threading.Thread(target=lambda: asyncio.run(serve()), name="meshcut-batches", daemon=True).start()
    address, stop_serving = started.result(timeout=60)
    try:
        with contextlib.nullcontext() if callers else pauses.pause(is_patient=False):
            yield address
    except MeshcutError as error:
        unseen_errors.drop_shown(job.batch, error)
        raise
    finally:
        stop_serving()
        maker.thread.close()


async def _send(channel: rpc.Channel, reply: Reply) -> None:
    if sum(len(data) for *_, data in reply.arrays.values()) <= PART_BYTES:
        channel.send(reply)
        return
    empty = {name: (dtype, shape, b"") for name, (dtype, shape, _) in reply.arrays.items()}
    channel.send(msgspec.structs.replace(reply, arrays=empty))
    for *_, data in reply.arrays.values():
        for start in range(0, len(data), PART_BYTES):
            channel.send(memoryview(data)[start : start + PART_BYTES])
            await channel.drain()


def _hash_corpora(job: Job) -> Reply:
    """Finds the sources as `hashing.identify` does, which the command uses on a resume."""
    try:
        with on_host(), user_code("reading the corpus", remedy=""):
            with recording_sources() as sources, for_shapes():
                for leaf in named_leaves(job.batch(0)).values():
                    if isinstance(leaf, Rows):
                        np.asarray(leaf[:1])
            return Reply({}, corpora=set() if feed_of(job.batch) else corpora_of(job, sources))
    except MeshcutError as error:
        return Reply({}, str(error))


def _make(job: Job, request: Request, readings: Readings) -> Reply:
    make = job.eval_batch if request.function == "eval_batch" and job.eval_batch else job.batch
    if request.function.startswith(SET_PREFIX):
        make = partial(job.batch_of_set, request.function.removeprefix(SET_PREFIX))
    placing = readings.of(*request.reading).batch(request.step) if request.reading else contextlib.nullcontext()
    try:
        with on_host(), user_code(f"running {request.function}({request.step})", remedy=""), placing as made:
            arrays = {name: np.asarray(to_stored(leaf)) for name, leaf in named_leaves(make(request.step)).items()}
            if request.function == "batch" and request.reading and job.confirm_step:
                job.confirm_step(request.step)
    except MeshcutError as error:
        return Reply({}, f"{error}\n{NOT_AGAIN}", is_data_fault=isinstance(error, DataFault))
    leaves = {name: (array.dtype.name, array.shape, array.tobytes()) for name, array in arrays.items()}
    return Reply(leaves, reached=made.reached() if made else Reached())
