"""Serves the batches of a job that has no file, such as one defined in a notebook.

A batch loader cannot build such a job for itself. So the process that called `train` runs a small server on
loopback, and the loader asks it for each batch through `RemoteJob`. The caller's own thread makes the batch (see
errands.py).
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import cast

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
from meshcut.job.frontend import Frontend
from meshcut.job.hashing import corpora_of
from meshcut.job.target_devices import on_host
from meshcut.job.user_code import user_code
from meshcut.runtime.loader import unseen_errors
from meshcut.runtime.loader.errands import Errands

PART_BYTES = 1 << 24
"""A batch may be larger than a frame, so it is sent in parts of this size."""
BATCH_TIMEOUT_S = 24 * 3600.0
"""This is longer than any batch, because the agent is what judges a slow one."""
HELD_S = 0.25
"""A loader is told this often that its batch waits for the caller, who is in an observer or in a loop of their own."""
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
    is_trained_on: bool = False
    """Whether workers will take a step on the batch, as they do not on a recheck's."""
    settles: bool = False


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
    """Whether it only says that the request waits for the caller. The true reply follows."""


class RemoteJob:
    """Stands in for the job in a batch loader. Its batches are flat dictionaries, keyed by leaf name."""

    frontend = Frontend()

    def __init__(self, address: rpc.Address, secret: rpc.Secret) -> None:
        self._channel = rpc.connect_blocking(address, secret, Reply | bytes, BATCH_TIMEOUT_S)
        self.feeds_workers = False
        """Whether the caller has to confirm the step of each batch (`Frontend.confirm_step`)."""
        self._held_at = -math.inf

    @property
    def is_held(self) -> bool:
        """Whether its batch is waiting for the caller."""
        return time.monotonic() < self._held_at + 2 * HELD_S

    def batch(self, step: int) -> dict[str, np.ndarray]:
        """Fetches a training batch."""
        return self._fetch(Request("batch", step, is_trained_on=self.feeds_workers))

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
        if block:
            request = msgspec.structs.replace(request, reading=(block.reading, block.cursor), settles=block.settles)
        reply = self._ask(request)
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

    def __init__(self, job: Job, errands: Errands, has_loop: bool) -> None:
        self._job, self._batch, self._errands, self._has_loop = with_checked_batches(job), job.batch, errands, has_loop
        self._readings = Readings(self._job.batch)
        self._errors: dict[str, tuple[int, Reply]] = {}
        """For each function, the number at which it has raised. That may have left its caches half updated, so the
        error answers for that number and all later ones. Earlier ones are compared with the hashes that they had."""

    async def answer(self, channel: rpc.Channel) -> None:
        """Serves one loader, which sends nothing while it waits for a reply, unless it hangs up."""
        following = asyncio.ensure_future(anext(channel, None))
        while request := await following:
            following = asyncio.ensure_future(anext(channel, None))
            making = self._errands.submit(partial(self._unless_failed, request, lambda: not channel.closed))
            made = asyncio.wrap_future(making)
            with contextlib.suppress(rpc.ChannelClosed):
                read = self._readings.records_read
                while not (await asyncio.wait([made], timeout=HELD_S))[0]:
                    if self._readings.records_read > read:
                        read = self._readings.records_read
                        channel.send(Reply({}, is_catching_up=True))
                    if not self._errands.is_running:
                        channel.send(Reply({}, is_held=True))
                if made.cancelled():  # The process that asked is replaced, and asks again.
                    return channel.close()
                await _send(channel, made.result())

    def _unless_failed(self, request: Request, is_wanted: Callable[[], bool]) -> Reply:
        failed_at, failure = self._errors.get(request.function, (math.inf, Reply({})))
        if request.step >= failed_at or not is_wanted():
            return failure
        number = request.step if request.function == "batch" else 0
        try:
            if request.function == "corpora":
                return _hash_corpora(self._job)
            return _make(self._job, request, self._readings)
        except BaseException as error:
            is_leaving = self._has_loop and isinstance(error.__cause__, SystemExit)  # A loop takes SIGTERM that way.
            if not isinstance(error, MeshcutError) or is_leaving:
                unseen_errors.note(self._batch, number, f"{request.function}({request.step}) was interrupted.")
                raise error.__cause__ if error.__cause__ and is_leaving else error from None
            text = str(error) if request.function == "corpora" else f"{error}\n{NOT_AGAIN}"
            reply = Reply({}, text, is_data_fault=isinstance(error, DataFault))
            self._errors[request.function] = request.step, reply
            unseen_errors.note(self._batch, number, str(error))
            return reply


@contextlib.contextmanager
def serve_batches(job: Job, secret: rpc.Secret, errands: Errands, has_loop: bool) -> Iterator[rpc.Address]:
    """Takes requests for the job's batches for as long as the context lasts, and yields the address."""
    with rpc.serving_on_a_thread(secret, Request, _Maker(job, errands, has_loop).answer, "meshcut-batches") as address:
        try:
            yield address
        except MeshcutError as error:
            unseen_errors.drop_shown(job.batch, error)
            raise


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
    with on_host(), user_code("reading the corpus", remedy=""):
        with recording_sources() as sources, for_shapes():
            for leaf in named_leaves(job.batch(0)).values():
                if isinstance(leaf, Rows):
                    np.asarray(leaf[:1])
        return Reply({}, corpora=set() if feed_of(job.batch) else corpora_of(job, sources))


def _make(job: Job, request: Request, readings: Readings) -> Reply:
    make = job.eval_batch if request.function == "eval_batch" and job.eval_batch else job.batch
    if request.function.startswith(SET_PREFIX):
        make = partial(job.batch_of_set, request.function.removeprefix(SET_PREFIX))
    reading = request.reading and readings.of(*request.reading)
    placing = reading.batch(request.step, request.settles) if reading else contextlib.nullcontext()
    with on_host(), user_code(f"running {request.function}({request.step})", remedy=""), placing as made:
        arrays = {name: np.asarray(to_stored(leaf)) for name, leaf in named_leaves(make(request.step)).items()}
        if request.is_trained_on and request.reading:
            job.frontend.confirm_step(request.step)
    leaves = {name: (array.dtype.name, array.shape, array.tobytes()) for name, array in arrays.items()}
    return Reply(leaves, reached=made.reached() if made else Reached())
