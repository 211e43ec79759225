"""What every worker does with a program: join generations, connect, stay within its memory, and explain its faults."""

import contextlib
import logging
import time

import msgspec

from meshcut import commits
from meshcut.backends.executable import Bundle
from meshcut.backends.interface import Block, Device
from meshcut.errors import BadInput, BrokenRule
from meshcut.runtime.config import ChildSetup, Program
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.messages import Cause, Fault
from meshcut.runtime.worker.agent_link import AgentLink, GenerationOver
from meshcut.runtime.worker.device import fault_of
from meshcut.runtime.worker.functions import HeldFunctions
from meshcut.runtime.worker.memory_guard import IdleMemoryTooLarge, MemoryGuard
from meshcut.runtime.worker.orders import WorkerOrders
from meshcut.runtime.worker.slots import SlotLost
from meshcut.runtime.worker.views import Views
from meshcut.system.transfers import CalledOff

logger = logging.getLogger(__name__)


class Participant:
    """A worker that holds no state, and only makes a caller's calls. train_loop.py adds the state and the steps."""

    def __init__(self, agent_link: AgentLink, setup: ChildSetup, device: Device, program: Program) -> None:
        self._agent_link = agent_link
        self._setup = setup
        self._device = device
        self._program = program
        self._bundle = program.bundle
        self._rank: int | None = None
        self._state: list[Block] = []
        self._views = Views(device)
        self._orders: WorkerOrders | None = None
        device.load(program.bundle)
        self._memory = MemoryGuard(program.bundle, self._refused_memory)
        self._functions = HeldFunctions(program.bundle, device, agent_link.fetch, self._make_room)

    def serve(self) -> None:
        """Takes part in one generation after another. It returns only if it is told to load another program."""
        logger.info("A worker has loaded the program.")
        while True:
            self._agent_link.tell(m.Ready(self._device.endpoint))
            while isinstance(join := self._agent_link.next_request(), m.Expect):
                self._device.prepare(join.rank)
            if not isinstance(join, m.Join):
                return
            generation = join.lease.generation
            try:
                self._run_generation(generation, join)
            except (GenerationOver, CalledOff):
                pass
            except IdleMemoryTooLarge as error:
                self._agent_link.tell(m.CannotLoad(str(error), error.exit_code))
                self._agent_link.wait(lambda: None)  # This never returns.
            except Exception as error:
                if fault := self._memory.failed_allocation(error):
                    self._refused_memory(fault)
                    self._agent_link.wait(lambda: None)  # This never returns.
                self._agent_link.apply(m.Failed(generation, self._diagnose(join, error)))
            self._state = []
            self._views.forget()
            self._functions.reset()
            if reason := self._leave():
                logger.info("Worker %s asks to be replaced, because %s.", self._rank, reason)
                self._agent_link.tell(m.NeedsRestart())
                self._agent_link.wait(lambda: None)  # This never returns.

    def _leave(self) -> str | None:
        """Leaves an aborted generation. If this process cannot take part in the next, it returns why."""
        if self._device.survives_abort:
            return None
        if reason := self._device.leave():
            return reason
        if not self._memory.allow_reload():
            return "its memory bound has no room for loading the code again"
        return None if self._agent_link.stay() else "it was too slow to leave"

    def _run_generation(self, generation: int, join: m.Join) -> None:
        """Works until the generation is aborted, which raises GenerationOver or the device's own error."""
        link = self._agent_link
        self._connect(generation, join)
        link.tell(m.HasState(generation))
        while True:
            call = link.wait(lambda: link.lease.due_call(time.monotonic(), generation) or None, generation)
            self._make_call(m.Returned(generation, call))

    def _connect(self, generation: int, join: m.Join) -> None:
        """Takes a rank among the generation's workers."""
        self._rank, program, slot = join.rank, self._program, join.machine_ranks.index(join.rank)
        if program.caller_port or program.is_stateless:
            self._orders = WorkerOrders(
                self._setup.orders_path, self._functions, program.is_stateless, join, self._device, self._views
            )
        logger.info("Worker %d joins generation %d.", join.rank, generation)
        with self._agent_link.blocking_io() if self._device.connect_may_block else contextlib.nullcontext():
            self._device.connect(program.id, generation, join.rank, join.start.endpoints, slot)
        logger.info("Worker %d has connected in generation %d.", join.rank, generation)
        self._memory.start()

    def _make_call(self, report: m.Returned) -> None:
        assert self._orders
        self._check_memory(report.generation, self._orders.call(self._state))
        self._agent_link.apply(report)

    def _make_room(self, bundle: Bundle) -> None:
        self._memory.widen(bundle)

    def _check_memory(self, generation: int, held_bytes: int) -> None:
        """Reports an overrun. The worker goes on, so that the steps that have been granted can be committed."""
        if reason := self._memory.overrun(held_bytes):
            self._agent_link.tell(m.OverBound(generation, reason))

    def _refused_memory(self, fault: Fault) -> None:
        """Aborts the generation and asks to be replaced.

        The calling thread may be stuck inside XLA, and whatever filled this process would also stop the replay.
        """
        if lease := self._agent_link.lease.current:
            self._agent_link.apply(m.Failed(lease.generation, msgspec.structs.replace(fault, suspect=self._rank)))
        self._agent_link.tell(m.NeedsRestart())

    def _diagnose(self, join: m.Join, error: Exception) -> Fault:
        """Classifies an exception. If the device has seen a fault, the exception is only its consequence."""
        generation, rank = join.lease.generation, join.rank
        if isinstance(error, commits.Unreachable):
            # On a shared file system it is this machine that cannot read. With local disks it is some other one.
            suspect = None if join.start.placement and join.start.checkpoint else rank
            return Fault(Cause.MACHINE, str(error), suspect, awaits_shards=suspect is None)
        if isinstance(error, SlotLost):
            return Fault(Cause.SLOT, f"the slot of step {join.start.step} for worker {rank} {error}")
        if isinstance(error, BrokenRule):
            return Fault(Cause.RULE, str(error), rank)
        if isinstance(error, commits.Damaged | BadInput):
            return Fault(Cause.DAMAGE, str(error), rank)
        reason = f"worker {rank}: {type(error).__name__}: {error}"
        return fault_of(self._device, generation) or Fault(Cause.ERROR, reason, rank)
