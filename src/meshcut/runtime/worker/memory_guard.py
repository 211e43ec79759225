"""Holds a worker to its memory bound, so that a miscount by the compiler ends the run and does not go unnoticed.

There are three lines of defence. The platform refuses a large allocation that would pass `process_bytes`, before it is
touched. The worker compares the kernel's high-water mark with that bound after all that it does, which finds what came
in small pieces or from other libraries. And RLIMIT_DATA stops those before they can harm the machine.
"""

import math
import os
import sys
import threading
from collections.abc import Callable
from typing import NoReturn

from msgspec.structs import replace

from meshcut.backends.executable import Bundle
from meshcut.backends.registry import backend_for
from meshcut.errors import MeshcutError
from meshcut.runtime.protocol.messages import Cause, Fault
from meshcut.support.units import describe_bytes
from meshcut.system import processes

BACKSTOP_SLACK_BYTES = 256 << 20
"""The kernel's limit on a worker's memory is this much looser, because it counts reserves that are never touched."""
RELOAD_MARGIN_BYTES = 8 << 20
"""Each new client leaves a worker about half a megabyte larger."""
_ALLOCATION_FAILURES = ("RESOURCE_EXHAUSTED", "std::bad_alloc")
"""XLA's errors say one of these if it could not allocate."""


class IdleMemoryTooLarge(MeshcutError):
    """A worker that holds no state yet already needs more memory than `process_bytes` allows for that."""


class MemoryGuard:
    """Watches the memory of a worker that runs one bundle. Its findings are messages for the user.

    If an allocation is refused, `on_refusal` gets the fault, and the thread that asked never goes on. With an
    accelerator only the host's high-water mark is watched, since XLA's pool enforces the bound on the device's memory.
    """

    def __init__(self, bundle: Bundle, on_refusal: Callable[[Fault], None]) -> None:
        self._bundle, self._on_refusal = bundle, on_refusal
        self._has_started = self._is_watching = self._has_limits = False
        self._backstop_bytes = math.inf

    def start(self) -> None:
        """Begins to watch, unless it has. Call it once the code is loaded and the threads of connecting exist."""
        bundle, self._has_started = self._bundle, True
        if self._has_limits or not bundle.loaded_process_bytes or _is_a_guess(bundle):
            return
        if not self._is_watching:
            self._check_idle_memory()
        growth_bytes = max(bundle.peak_bytes * 5 // 4 + BACKSTOP_SLACK_BYTES, self._room_bytes() * 5 // 4)
        self._set_limits(processes.memory_bytes("VmData") + growth_bytes)
        self._is_watching = self._has_limits = True

    def allow_reload(self) -> bool:
        """Returns whether the bound has room for loading the code again, now that the worker has a snapshot too.

        If so, the kernel's limit is lifted until the next `start`, since it would count the new threads' stacks.
        """
        bundle, functions = self._bundle, self._bundle.functions.values()
        constants_bytes = bundle.loaded_process_bytes - (bundle.process_bytes - bundle.peak_bytes)
        code_bytes = sum(each.loaded_bytes for each in functions) + max(each.loading_bytes for each in functions)
        loading_bytes = processes.memory_bytes("VmRSS") + max(constants_bytes, 0) + code_bytes
        if max(loading_bytes, processes.memory_bytes("VmHWM")) + RELOAD_MARGIN_BYTES > bundle.process_bytes:
            return False
        self._has_limits = False
        processes.limit_data_segment(sys.maxsize)
        return True

    def widen(self, bundle: Bundle) -> None:
        """Takes the bounds of the bundle with some additions. They never shrink, as the high-water mark does not."""
        own = self._bundle
        if bundle.process_bytes > own.process_bytes:
            self._bundle = replace(
                own, peak_bytes=max(bundle.peak_bytes, own.peak_bytes), process_bytes=bundle.process_bytes
            )
            if self._is_watching:
                self._set_limits(self._backstop_bytes + (bundle.process_bytes - own.process_bytes) * 5 // 4)

    def _set_limits(self, backstop_bytes: float) -> None:
        bundle = self._bundle
        if backend_for(bundle.engine, bundle.target).platform.limit_memory(bundle.process_bytes, self._refuse):
            # Without the platform's help XLA would abort at this limit, which nobody could tell from any other crash.
            self._backstop_bytes = backstop_bytes
            processes.limit_data_segment(int(backstop_bytes))

    def overrun(self, held_bytes: int) -> str | None:
        """Returns a message if the most that the worker has held, by the kernel's count, is over the bound."""
        if not self._is_watching or held_bytes <= self._bundle.process_bytes:
            return None
        return self._explain(f"has held {describe_bytes(held_bytes)} of memory", held_bytes)

    def failed_allocation(self, error: Exception) -> Fault | None:
        """Returns a fault if the error means that an allocation has failed."""
        is_xlas = any(words in str(error) for words in _ALLOCATION_FAILURES)
        if not (self._has_started and (is_xlas or isinstance(error, MemoryError))):
            return None
        if self._bundle.target.accelerator:
            reason = (
                f"A worker ran out of memory, with a plan that needs {describe_bytes(self._bundle.peak_bytes)} on each "
                f"device: {error!r}\nPlease report this with the job. A lower --memory leaves more room."
            )
            return Fault(Cause.MEMORY, reason)
        held_bytes = processes.memory_bytes("VmHWM")
        what = f"has held {describe_bytes(held_bytes)} of memory and was refused more ({error!r})"
        return self._blame(what, held_bytes)

    def _refuse(self, requested_bytes: int, held_bytes: int) -> NoReturn:
        what = f"holds {describe_bytes(held_bytes)} of memory and was refused {describe_bytes(requested_bytes)} more"
        self._on_refusal(self._blame(what, held_bytes + requested_bytes))
        while True:
            threading.Event().wait()

    def _blame(self, what: str, needed_bytes: int) -> Fault:
        """Tells a miscount from a machine that is short of memory. That is like a kill for memory, and is survived."""
        if needed_bytes > self._bundle.process_bytes or not self._is_machine_short():
            return Fault(Cause.MEMORY, self._explain(what, needed_bytes))
        reason = (
            f"A worker {what}, although it was within its bound of {describe_bytes(self._bundle.process_bytes)}. "
            "Check its machine's free memory, `ulimit -v`, `ulimit -d` and vm.overcommit_memory."
        )
        return Fault(Cause.CRASH, reason)

    def _is_machine_short(self) -> bool:
        """Returns whether the system refuses memory that both the bound and the backstop allow."""
        allowed_bytes = self._room_bytes()
        is_under_backstop = processes.memory_bytes("VmData") + allowed_bytes < self._backstop_bytes - (1 << 20)
        return allowed_bytes > 0 and is_under_backstop and not processes.can_allocate(allowed_bytes)

    def _room_bytes(self) -> int:
        return self._bundle.process_bytes - processes.memory_bytes("VmRSS")

    def _explain(self, what: str, needed_bytes: int) -> str:
        excess_mib = max(needed_bytes - self._bundle.process_bytes, 0) >> 20
        return (
            f"A worker {what}, and its bound is {describe_bytes(self._bundle.process_bytes)}.\n"
            "Meshcut has miscounted, so please report this with the job. If the machines have room, raise "
            f"MESHCUT_IDLE_MIB (by default {self._usual_idle_mib()}) by at least {excess_mib + 16} to go on."
        )

    def _usual_idle_mib(self) -> str:
        return "8192 with an accelerator" if self._bundle.target.accelerator else "136, or 160 from JAX 0.11 on"

    def _check_idle_memory(self) -> None:
        """Raises if this worker, which has loaded the bundle and holds no state, has no room left for `peak_bytes`.

        The idle part of `process_bytes` is an estimate, which another Python, jaxlib or C library can make too low.
        """
        bundle, resident_bytes = self._bundle, processes.memory_bytes("VmRSS")
        excess_bytes = max(
            resident_bytes - bundle.loaded_process_bytes, processes.memory_bytes("VmHWM") - bundle.process_bytes
        )
        if excess_bytes > 0:
            raise IdleMemoryTooLarge(
                f"A worker holds {describe_bytes(resident_bytes)} before its first step, "
                f"{describe_bytes(excess_bytes)} more than was estimated, so it could exceed its bound of "
                f"{describe_bytes(bundle.process_bytes)}.\n"
                f"Meshcut assumes that Python and JAX take MESHCUT_IDLE_MIB (by default {self._usual_idle_mib()}). "
                f"Raise that variable by at least {(excess_bytes >> 20) + 16} and run the command again."
            )


def _is_a_guess(bundle: Bundle) -> bool:
    """Returns whether `process_bytes` rests on the default for a real accelerator, which must not end a run.

    That has never been measured, and what NCCL pins on the host depends on how the machines are wired.
    """
    # So the check of a GPU worker's host memory is off. It would end a run that leaks before the kernel kills it; that
    # gain was not measured. Turn it on by setting the variable, once a short run has shown the usual figure
    # (journal/bugs/gpu_workers_host_memory_is_not_checked.md).
    return bool(bundle.target.accelerator) and not bundle.has_stand_ins and "MESHCUT_IDLE_MIB" not in os.environ
