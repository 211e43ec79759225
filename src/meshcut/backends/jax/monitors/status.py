"""The status that a running module reports to its worker. xla/reports.py says when it does, and why."""

from typing import Any, NamedTuple

import jax
import jax.numpy as jnp

from meshcut import _progress
from meshcut.backends.interface import DeviceFault, FaultKind

REPORT_CALL = "meshcut_report"
TRAIL_CALL = "meshcut_trail"

for _platform, _handlers in (("cpu", _progress.cpu_handlers()), ("CUDA", _progress.cuda_handlers())):
    for _name, _handler in _handlers.items():
        jax.ffi.register_ffi_target(_name, _handler, platform=_platform)


def add_to_trail(words: jax.Array, given: jax.Array, received: jax.Array) -> jax.Array:
    """Traces the call that adds a collective's two checksums to a CPU's trail. A status's words pass through it."""
    return jax.ffi.ffi_call(TRAIL_CALL, words, input_output_aliases={0: 0})(words, given, received)


class Status(NamedTuple):
    """Five 32-bit words, which are traced scalars in the module and integers in the worker."""

    reports: Any
    """How many reports the current call has made."""
    is_computing: Any
    """Whether the device is sure not to be waiting in a collective. Only a CPU, which overlaps none, can tell."""
    diverged: Any
    damaged: Any
    may_overrun: Any = False
    """Whether an operation that is long, or hard to predict, comes before the next report."""

    @property
    def may_be_in_long_operation(self) -> bool:
        """Whether the report says so, or the call has made none yet."""
        return bool(self.may_overrun or not self.reports)

    @staticmethod
    def latest() -> "Status":
        """Returns the latest report of this process's device. It never waits for the device."""
        return Status(*_progress.latest())

    @staticmethod
    def waited_s() -> float:
        """Returns the time that this process's CPU device has spent inside collectives, by its reports."""
        return _progress.waited_s()

    @staticmethod
    def forget() -> None:
        """Clears the latest report, before a new call."""
        _progress.clear()

    def posted(self) -> jax.Array:
        """Traces the call that counts and posts a report of this status, and returns the report's words."""
        words = jnp.stack([jnp.asarray(word, jnp.uint32) for word in self._replace(reports=self.reports + 1)])
        return jax.ffi.ffi_call(REPORT_CALL, words, input_output_aliases={0: 0})(words)

    def fault(self, function: str) -> DeviceFault | None:
        """Returns the fault that the devices have found in a call of `function`, if any."""
        if self.diverged:
            reason = f"the workers did not all issue the same collectives in {function!r}"
            return DeviceFault(FaultKind.DIVERGENCE, reason)
        if self.damaged:
            reason = f"a message between workers was damaged on the way in {function!r}: its checksum does not match"
            return DeviceFault(FaultKind.LINK, reason)
        return None
