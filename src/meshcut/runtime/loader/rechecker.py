"""The rechecker: the process that makes a resumed run's earlier batches again on one machine, and hashes them.

It has its own build of the job, so it moves no iterator of the batch loader's, and a lower priority than the workers.
"""

import contextlib
import os
import socket
import time
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from meshcut.data.reading import Reading
from meshcut.data.sources import recording_sources
from meshcut.errors import BadInput, MeshcutError
from meshcut.job import as_target, hashing
from meshcut.job.hashes import find_change, hash_of_batch, totals_of
from meshcut.rpc import ChannelClosed
from meshcut.runtime.config import ChildSetup, Program
from meshcut.runtime.loader.batch_loader import build_job, die_at_stop_signals
from meshcut.runtime.loader.cpu_features import RestartingChannel
from meshcut.runtime.loader.program_file import read_program
from meshcut.runtime.os.request_queue import RequestQueue
from meshcut.runtime.protocol.messages import Load, MadeAgain, MakeAgain
from meshcut.system import orphans
from meshcut.system.streams import drop_unwritable_output

NICENESS = 5


class Rechecker:
    """Answers the orders of one recheck."""

    def __init__(self, setup: ChildSetup, program: Program) -> None:
        self._setup, self._program = setup, program
        self._job: Any = None
        self._reading: Reading | None = None

    def answer(self, order: MakeAgain) -> MadeAgain:
        """Returns the hashes of a range's batches, or why they cannot be made."""
        try:
            with as_target(self._program.job.accelerator):
                job = self._job = self._job or self._build(order)
                began_at, steps = time.monotonic(), range(order.first, order.last + 1)
                cursor = hashing.first_cursor(job, order.record)
                if not self._reading or self._reading.cursor != cursor:
                    self._reading = Reading(job.batch, cursor)
                totals = (hashing.batch_totals(job, step, self._reading, order.record.chain) for step in steps)
                batches = tuple(map(hash_of_batch, totals))
        except MeshcutError as error:
            return order.answer(self._setup.agent, error=f"On {self._setup.machine}: {error}")
        return order.answer(self._setup.agent, batches, time.monotonic() - began_at)

    def _build(self, order: MakeAgain) -> Any:
        """Builds the job, and refuses a machine that has another corpus, such as a spare that no step would run on."""
        source, code, secret = self._program.job, self._program.code, self._setup.secret
        with orphans.ended_with_this_process(), recording_sources() as sources:
            try:
                job = build_job(replace(source, mesh=order.mesh), code, secret, self._program.token_files)
            except BadInput:  # As in the command, a job that no longer takes the commit's mesh is compared as it is.
                if source.mesh == order.mesh:
                    raise
                job = build_job(source, code, secret, self._program.token_files)
        if change := find_change(order.record.identity, totals_of(hashing.identify(job, sources)), order.first):
            raise BadInput(change)
        return job


def main(sock: socket.socket, setup: ChildSetup) -> None:
    """Runs a rechecker in a process that the fork server has just made."""
    die_at_stop_signals()
    drop_unwritable_output()
    os.nice(NICENESS)
    with contextlib.suppress(OSError):  # If memory runs out, the kernel should end this process and not a worker.
        Path("/proc/self/oom_score_adj").write_text("1000")
    channel = RestartingChannel(sock, Load | MakeAgain, __name__, setup)
    with contextlib.suppress(ChannelClosed):
        load, orders = channel.receive(), RequestQueue[MakeAgain](channel)
        while not (program := read_program(setup, load)):  # The agent is still fetching the leader's.
            time.sleep(setup.timing.heartbeat_s)
        rechecker = Rechecker(setup, program)
        while True:
            channel.send(rechecker.answer(orders.next()))
