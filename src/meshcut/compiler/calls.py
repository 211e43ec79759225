"""Adds a caller's functions of the state to a compiled job, each certified under the job's cap beside the others.

A worker holds the constants and message buffers of all the functions that it has loaded. So the bundle has only the
latest few, and fewer if the newest needs the room. The others are kept here, and cost no second compilation.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from meshcut.backends.accelerator.stand_in import with_stand_ins
from meshcut.backends.executable import Bundle, Executable
from meshcut.backends.registry import backend_for
from meshcut.compiler import cache
from meshcut.compiler.auxiliary import BUDGET_FRACTION, plan_auxiliary
from meshcut.compiler.building import memory_figures
from meshcut.compiler.compiled import Compiled
from meshcut.compiler.planned_function import PlannedFunction
from meshcut.compiler.refusal import refusal_of_call
from meshcut.frontend.function import TracedFunction
from meshcut.ir.settings import own_settings
from meshcut.passes.base import sharing_work
from meshcut.system.garbage import without_garbage_collection

MOST_LOADED = 16
MOST_KEPT = 256
SHARES_OF_THE_CAP = (1.0, 0.5, 0.25, 1 / 16)
"""The memory that successive plans aim for, until one is certified."""


class CallableBundle:
    """A job's bundle, and the functions that have been added to it."""

    def __init__(self, compiled: Compiled, has_stand_ins: bool = False) -> None:
        self._compiled, self._has_stand_ins = compiled, has_stand_ins
        self._backend = backend_for(compiled.bundle.engine, compiled.bundle.target)
        self._certified: dict[str, Executable] = {}
        """The functions by name, in the order in which they were last used."""
        self._planned: dict[str, PlannedFunction] = {}
        """Their per-device programs, which only stand-ins need."""
        self._count = 0

    def __contains__(self, name: str) -> bool:
        return name in self._certified

    @without_garbage_collection()
    def certify(self, function: TracedFunction, title: str) -> str:
        """Returns the name of a function, after compiling it if it is new. Raises DoesNotFit if it is over the cap."""
        own, self._count = self._compiled.bundle, self._count + 1
        request = own.plan_hash, own.engine, own.target, own.numerics, own.cap_bytes, own.peak_bytes
        with own_settings():
            key = cache.key_for({"call": function}, self._backend.platform.compiler_identity(), request)
        name = f"call/{key or self._count}"
        if name not in self._certified:
            entry = cache.load(key) if key and not self._has_stand_ins else None
            alone = entry.bundle if entry else self._compile(name, function, title)
            if key and not entry:
                cache.store(cache.Entry(key, replace(alone, functions={name: alone.functions[name]}), b""))
            self._certified[name] = alone.functions[name]
        for oldest in list(self._certified)[:-MOST_KEPT]:
            del self._certified[oldest]
            self._planned.pop(oldest, None)
        return name

    def note_use(self, name: str) -> None:
        """Notes that a function has been called, which makes it the last to be unloaded."""
        self._certified[name] = self._certified.pop(name)

    def with_latest(self) -> Bundle:
        """Returns the bundle with as many of the latest functions as fit together."""
        names = list(self._certified)[-MOST_LOADED:]
        while not self._fits(bundle := self._with({name: self._certified[name] for name in names})):
            del names[0]
        if not self._has_stand_ins:
            return bundle
        planned = {**self._compiled.functions, **self._planned}
        return with_stand_ins(bundle, {name: planned[name].device_function for name in bundle.functions})

    def _compile(self, name: str, function: TracedFunction, title: str) -> Bundle:
        """Returns the job's bundle with this function alone."""
        own, step, tried = self._compiled.bundle, self._compiled.main, dict[str, tuple[Bundle, PlannedFunction]]()
        self._backend.platform.warm_up(own.numerics, 1)
        with own_settings(function.settings), sharing_work():
            for share in SHARES_OF_THE_CAP:
                room_bytes = own.cap_bytes and share * own.cap_bytes / BUDGET_FRACTION
                planned = plan_auxiliary(name, function, step, room_bytes).lower()
                if planned.hash in tried:
                    continue
                bundle = self._with({name: self._backend.build(planned.device_function, own.numerics).result()})
                if self._fits(bundle):
                    self._planned |= {name: planned} if self._has_stand_ins else {}
                    return bundle
                tried[planned.hash] = bundle, planned
            raise refusal_of_call(title, *min(tried.values(), key=lambda each: each[0].peak_bytes))

    def _with(self, more: Mapping[str, Executable]) -> Bundle:
        own = self._compiled.bundle
        functions = {**own.functions, **more}
        figures = memory_figures(self._backend, functions, own.mesh, own.target, own.cap_bytes)
        return replace(own, functions=functions, **figures._asdict())

    @staticmethod
    def _fits(bundle: Bundle) -> bool:
        return bundle.cap_bytes is None or bundle.peak_bytes <= bundle.cap_bytes
