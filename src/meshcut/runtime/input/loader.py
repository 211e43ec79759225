"""Makes a machine's batches ahead of its workers. Of an agent's processes, only this one runs the job's code."""

import contextlib
import itertools
import os
import queue
import signal
import socket
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import jax
import msgspec
import numpy as np

from meshcut.backends.executable import Leaf
from meshcut.data import Rows
from meshcut.errors import BadInput, MeshcutError
from meshcut.frontend import JobSpec, load_job, named_leaves, user_code
from meshcut.frontend.retracing import with_checked_batches
from meshcut.ir.keys import to_stored
from meshcut.rpc import BlockingChannel, ChannelClosed
from meshcut.runtime.config import ChildSetup, JobSource, Program
from meshcut.runtime.input.data_sample import sample_first_batch, samples_differ
from meshcut.runtime.input.job_code import JobCode
from meshcut.runtime.input.remote_job import RemoteJob
from meshcut.runtime.input.ring import BatchRing, eval_leaves
from meshcut.runtime.os import processes
from meshcut.runtime.protocol.messages import BatchesReady, CannotLoad, Heartbeat, Load, MakeBatches, ToLoader


class BatchLoader:
    def __init__(self, channel: BlockingChannel, setup: ChildSetup) -> None:
        self._channel = channel
        self._setup = setup
        self._requests: queue.SimpleQueue[ToLoader] = queue.SimpleQueue()
        self._newest_generation = 0
        self._failed_generation = 0
        self._file = os.open(setup.batches_path, os.O_RDWR)
        self._job: Any = None
        self._is_data_checked = False
        self._ring: tuple[tuple[int, ...], BatchRing] | None = None

    def run(self) -> None:
        processes.start_helper("beat", self._beat)
        processes.start_helper("listen", self._listen)
        # A replacement feeder finds the program there already, and so never imports the files on disk.
        early = self._setup.likely_job if not os.path.getsize(self._setup.program_path) else None
        early_code = self._build_early(early) if early else None
        first = self._requests.get()
        assert isinstance(first, Load)
        program = msgspec.msgpack.decode(Path(self._setup.program_path).read_bytes(), type=Program)
        if early and not (self._job and early == program.job and _is_same_code(early_code, program.code)):
            os._exit(0)  # Imports cannot be undone, so the job is built in a new process.
        try:
            self._job = self._job or self._build(program.job, program.code)
        except MeshcutError as error:
            self._channel.send(CannotLoad(f"This machine cannot build the job: {error}", exit_code=2))
            signal.pause()
        while isinstance(request := self._requests.get(), MakeBatches):
            self._feed(program, request)

    def _beat(self) -> None:
        """Loading data may block for as long as it likes, so the feeder only has to show that it is not paused."""
        with contextlib.suppress(ChannelClosed):
            for pulse in itertools.count():
                self._channel.send(Heartbeat(pulse, time.monotonic()))
                time.sleep(self._setup.timing.heartbeat_s)

    def _listen(self) -> None:
        with contextlib.suppress(ChannelClosed):
            while True:
                request = self._channel.receive()
                if isinstance(request, MakeBatches):
                    self._newest_generation = request.generation
                self._requests.put(request)
        os._exit(0)

    def _build_early(self, source: JobSource) -> JobCode | None:
        """Builds the job from the files on disk while the compiler is at work, and returns the code that it used."""
        with contextlib.suppress(Exception):  # The command builds the same job, and explains what is wrong.
            self._job = self._build(source, None)
            return None if source.served_at else JobCode.capture(source.path)
        return None

    def _build(self, source: JobSource, code: JobCode | None) -> Any:
        if source.served_at:
            return RemoteJob(source.served_at, self._setup.secret)
        if code:
            code.install()
        spec = JobSpec(source.path, source.settings, code.job_file.text if code else None)
        return with_checked_batches(load_job(spec, source.mesh))

    def _check_data(self, program: Program) -> None:
        """Refuses, before this process makes its first batch, data that is not what the command saw."""
        if self._is_data_checked:
            return
        dtypes = {leaf.name: leaf.dtype for leaf in program.bundle.batch}
        if samples_differ(program.data_sample, sample_first_batch(self._job), dtypes):
            raise BadInput(
                "batch(0) has other values than when the command started. "
                "A batch must depend on nothing but its step, and its files must stay the same on every machine."
            )
        self._is_data_checked = True

    def _feed(self, program: Program, feed: MakeBatches) -> None:
        if self._ring is None or self._ring[0] != feed.ranks:
            self._ring = feed.ranks, BatchRing(self._file, program.bundle, feed.ranks, self._setup.slots)
        for step in range(feed.first, feed.last + 1):
            if feed.generation < self._newest_generation or feed.generation == self._failed_generation:
                return
            try:
                self._check_data(program)
                self._write_batches(program, self._ring[1], step)
            except MeshcutError as error:
                self._failed_generation = feed.generation
                self._channel.send(
                    BatchesReady(feed.generation, step - 1, f"cannot make the batch of step {step}: {error}")
                )
                return
            self._channel.send(
                BatchesReady(feed.generation, step)
            )  # At once, because the next batch may block or crash.

    def _write_batches(self, program: Program, ring: BatchRing, step: int) -> None:
        """Copies each batch into the ring before the job's code runs again, because loaders reuse their buffers."""
        job = self._job
        with user_code(f"running batch({step - 1})", remedy=""):
            ring.write(step, "step", _arrays(job.batch(step - 1), program.bundle.batch))
        if program.evaluates_after(step):
            with user_code(f"running eval_batch({step})", remedy=""):
                ring.write(step, "evaluate", _arrays(job.eval_batch(step), eval_leaves(program.bundle)))


def _is_same_code(built: JobCode | None, wanted: JobCode | None) -> bool:
    return wanted is None or (built is not None and built.agrees_with(wanted))


def _arrays(batch: Any, leaves: Sequence[Leaf]) -> dict[str, Any]:
    arrays = {name: to_stored(leaf) for name, leaf in named_leaves(batch).items()}
    arrays = {name: array if isinstance(array, Rows) else np.asarray(array) for name, array in arrays.items()}
    advice = "Every batch must have the leaves, shapes and dtypes of the first; pad the last one if it is short."
    if arrays.keys() != {leaf.name for leaf in leaves}:
        raise BadInput(f"it has the leaves {list(arrays)}, not {[leaf.name for leaf in leaves]}. {advice}")
    for leaf in leaves:
        array = arrays[leaf.name]
        if array.shape != leaf.shape or leaf.dtype not in (array.dtype, jax.dtypes.canonicalize_dtype(array.dtype)):
            found, wanted = f"{array.dtype}{list(array.shape)}", f"{leaf.dtype}{list(leaf.shape)}"
            raise BadInput(f"its leaf {leaf.name!r} is {found}, not {wanted}. {advice}")
    return arrays


def main(sock: socket.socket, setup: ChildSetup) -> None:
    # A data loader's own processes should get signals as usual, so they are caught here, not blocked.
    for number in processes.STOP_SIGNALS:
        signal.signal(number, lambda *_: None)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, processes.STOP_SIGNALS)
    with contextlib.suppress(ChannelClosed):
        BatchLoader(BlockingChannel(sock, ToLoader), setup).run()
