"""Compiles an addition (backends/additions.py), and certifies it under the cap of the bundle that it joins.

The result depends on the function and the bundle alone, and never on which other additions there have been. So a
resumed run gets the same bits, in whatever order it meets its shapes.
"""

import contextlib
import dataclasses
from typing import NamedTuple

from msgspec.structs import replace

from meshcut.backends.accelerator.stand_in import with_stand_ins
from meshcut.backends.additions import Addition, fits, with_additions
from meshcut.backends.executable import Bundle, Executable, own_name
from meshcut.backends.registry import backend_for
from meshcut.compiler import cache
from meshcut.compiler.auxiliary import BUDGET_FRACTION, plan_quickly
from meshcut.compiler.building import Builder
from meshcut.compiler.options import Options
from meshcut.compiler.planned_function import PlannedFunction
from meshcut.compiler.refusal import refusal, refusal_of_addition
from meshcut.compiler.request import Request
from meshcut.compiler.search import search
from meshcut.compiler.variant import Variant
from meshcut.errors import BadInput, DoesNotFit
from meshcut.frontend.function import TracedFunction
from meshcut.ir.settings import own_settings
from meshcut.passes.base import sharing_work
from meshcut.passes.faults import with_steady_faults
from meshcut.planner.memory_budget import QUICK
from meshcut.system.garbage import without_garbage_collection

SHARES_OF_THE_CAP = (1.0, 0.5, 0.25, 1 / 16)
"""The memory that successive plans of a function other than the step aim for, until one is certified."""
_ADDED = "added"


class Certified(NamedTuple):
    """An addition, and the bundle's figures for it. Those of traffic and time are the step's, unless it is a step."""

    addition: Addition
    figures: Bundle
    planned: PlannedFunction | None
    """Its per-device program, unless it has come from the cache."""


@without_garbage_collection()
def compile_addition(name: str, function: TracedFunction, bundle: Bundle, options: Options, title: str) -> Certified:
    """Compiles a function whose first arguments are the bundle's state. Raises DoesNotFit if it is over the cap."""
    function, kind = _taking_state_of(bundle, function), own_name(name).partition("/")[0]
    options = dataclasses.replace(options, target=bundle.target, numerics=bundle.numerics, replay=None, loaded=())
    request = bundle.plan_hash, bundle.engine, bundle.cap_bytes, bundle.peak_bytes, options
    platform = backend_for(bundle.engine, bundle.target).platform
    with own_settings():
        is_cached = options.cache and not bundle.has_stand_ins
        key = cache.key_for({kind: function}, platform.compiler_identity(), request) if is_cached else None

    def plan() -> tuple[PlannedFunction, Executable, Bundle]:
        with own_settings(function.settings), sharing_work():
            if kind == "step":
                return _search_step(function, bundle, options)
            return *_plan_other(name, function, bundle, options, title), bundle

    if key and (entry := cache.load(key)):
        alone, planned = entry.bundle, None
    else:
        platform.warm_up(bundle.numerics, 1)
        (planned, executable, figures), is_clean = with_steady_faults(plan)
        alone = replace(figures, functions={_ADDED: executable}, effects={}, plan_hash=planned.hash)
        if bundle.has_stand_ins:
            alone = with_stand_ins(alone, {_ADDED: planned.device_function})
        if key and is_clean:
            cache.store(cache.Entry(key, alone, b""))
    addition = Addition(name, alone.functions[_ADDED], function.effects, alone.plan_hash)
    _require_no_more_groups(bundle, addition, title)
    return Certified(addition, replace(alone, functions={}), planned)


def _taking_state_of(bundle: Bundle, function: TracedFunction) -> TracedFunction:
    """Returns a function whose state is fixed to the shardings in which the workers hold it."""
    state = [
        leaf._replace(held=stored.sharding.dims[: leaf.type.rank])
        for leaf, stored in zip(function.inputs, bundle.state, strict=False)
    ]
    outputs = [*state[: function.carried], *function.outputs[function.carried :]]
    return dataclasses.replace(function, inputs=[*state, *function.inputs[len(state) :]], outputs=outputs)


def _search_step(
    function: TracedFunction, bundle: Bundle, options: Options
) -> tuple[PlannedFunction, Executable, Bundle]:
    """Gives a step the whole search. A batch that cannot be cut as the run's flags demand is planned without them."""
    backend = backend_for(bundle.engine, bundle.target)
    builder = Builder({"step": function}, bundle.engine, backend, bundle.numerics, bundle.cap_bytes, beside=bundle)
    request, built = Request(function, bundle.mesh, options, names_boundary=False, keeps_placement=True), None
    if options.microbatches or options.stages:
        with contextlib.suppress(BadInput):
            built = search(request, builder)
    if built is None:
        request = dataclasses.replace(request, options=dataclasses.replace(options, microbatches=None, stages=None))
        built = search(request, builder)
    if bundle.cap_bytes is not None and not fits(built.bundle):
        raise refusal(built, bundle.cap_bytes, request, builder)
    return built.main, built.bundle.functions["step"], built.bundle


def _plan_other(
    name: str, function: TracedFunction, bundle: Bundle, options: Options, title: str
) -> tuple[PlannedFunction, Executable]:
    """Gives an evaluation or a caller's function the quick search, for less and less memory until it fits."""
    backend, tried = backend_for(bundle.engine, bundle.target), dict[str, tuple[Bundle, PlannedFunction]]()
    for share in SHARES_OF_THE_CAP:
        room_bytes = bundle.cap_bytes and share * bundle.cap_bytes / BUDGET_FRACTION
        as_written = Variant.as_written(function, bundle.mesh, bundle.target, QUICK)
        planned = plan_quickly(as_written, not options.as_written, room_bytes).lower()
        if planned.hash not in tried:
            executable = backend.build(planned.device_function, bundle.numerics).result()
            wider = with_additions(bundle, [Addition(name, executable, function.effects, planned.hash)])
            if fits(wider):
                return planned, executable
            tried[planned.hash] = wider, planned
    raise refusal_of_addition(title, *min(tried.values(), key=lambda each: each[0].peak_bytes))


def _require_no_more_groups(bundle: Bundle, addition: Addition, title: str) -> None:
    """A GPU's pool keeps the size that it has at the start, so NCCL has no room for more than its reserve allows."""
    if bundle.target.accelerator and with_additions(bundle, [addition]).crowded_bytes > bundle.crowded_bytes:
        raise DoesNotFit(
            f"{title} exchanges arrays among more groups of GPUs than NCCL has room for beside the run's memory. "
            "Lower the cap with --memory, which leaves NCCL the rest."
        )
