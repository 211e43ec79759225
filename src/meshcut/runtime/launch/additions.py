"""The command's part in additions: it traces and compiles them, and serves them to its coordinator.

The command has the job and the compiler already, so a new shape costs one trace and one plan for the whole run.
"""

import asyncio
import contextlib
import dataclasses
import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import msgspec
from msgspec.structs import replace

from meshcut import compiler, rpc
from meshcut.backends.additions import (
    Addition,
    beside,
    fits,
    name_with_shapes,
    other_shapes,
    with_additions,
    worst_bounds,
)
from meshcut.backends.executable import BOUNDS, SET_PREFIX, SHAPES, Bundle, own_name
from meshcut.compiler import additions
from meshcut.compiler.additions import compile_addition
from meshcut.compiler.plan_file import PlanFile
from meshcut.errors import BadInput, DoesNotFit, MeshcutError
from meshcut.frontend.function import TracedFunction
from meshcut.frontend.reshaping import Reshaper
from meshcut.job import Job, as_target
from meshcut.job.saved_leaves import going_on_from
from meshcut.job.target_devices import on_host
from meshcut.runtime.config import FetchAddition
from meshcut.runtime.launch.shape_records import Hashes, Where, first_changed, graph_hash
from meshcut.runtime.loader.additions import Refusal
from meshcut.runtime.loader.errands import Errands
from meshcut.runtime.loader.sets import require_weights
from meshcut.runtime.other_plans import Certified, OtherPlans
from meshcut.runtime.protocol.plans import worst
from meshcut.runtime.services.additions import send_addition
from meshcut.runtime.services.plan_keeper import read_records
from meshcut.sharding import Mesh

MOST_ENCODED_BYTES = 1 << 30
"""The code of older additions is dropped beyond this. It comes from the compiler's cache if it is needed again."""

Announce = Callable[..., None]
"""Takes the fields of a `shapes_compiled` event."""


class PlanAdditions:
    """The additions to one of a run's plans. Only the thread that may run the job's code may make one."""

    def __init__(
        self, job: Job, bundle: Bundle, plan_file: bytes, options: compiler.Options, announce: Announce, part: Where
    ) -> None:
        """`part` says which of the run's steps this plan is for."""
        self._part = part
        self.bundle, self._plan_file, self._announce = bundle, plan_file, announce
        self.bounds: dict[str, int] = {name: getattr(bundle, name) for name in BOUNDS}
        """The worst figures that a worker can have with the additions so far."""
        self.job, self.options = job, options
        self.metric_shapes: dict[str, Any] = {}
        """For the step in each of its shapes, the pytree of its metrics."""
        self.reshaper = Reshaper(job, options.ignore_constraints, bundle.target.platform)
        self.recorded: dict[str, str] = {}
        """The `DataRecord.steps` that the run goes on from."""
        self._described: dict[str, Addition] = {}
        """Each addition without its code."""
        self._encoded: dict[str, bytes] = {}

    def bundle_with(self, name: str) -> Bundle:
        """Returns the bundle with the description of a function. Any thread may call this."""
        return self.bundle if name in self.bundle.functions else beside(self.bundle, [self._described[name]])

    def encoded(self, name: str) -> bytes | None:
        """Returns an addition as it travels, if its code is at hand. Any thread may call this."""
        return self._encoded.get(name)

    def is_known(self, name: str) -> bool:
        """Returns whether a function has been certified."""
        return name in self.bundle.functions or name in self._described

    def add_shapes(self, name: str) -> bytes:
        """Compiles one of the job's functions for the shapes in a name, and returns it as it travels."""
        if encoded := self.encoded(name):
            return encoded
        function, listed, began_at = own_name(name), other_shapes(self.bundle, name), time.monotonic()
        try:
            if function.startswith(SET_PREFIX):
                require_weights(self.bundle, name, self.job.evaluations[function.removeprefix(SET_PREFIX)])
            traced = self._trace(name)
            if self._earlier(name).graph not in ("", graph_hash(traced)):
                raise BadInput(
                    "The step is not what it was for these shapes. Undo that, or add --allow-change program."
                )
            self._require_as_at_start(function)
            self.add(name, traced, f"`{function}`")
            self.metric_shapes[name] = traced.result_shapes[1] if function == "step" else traced.result_shapes
        except MeshcutError as error:
            error.args = (f"With {listed}: {error}",)
            raise
        self._announce(function=function, shapes=listed, seconds=round(time.monotonic() - began_at, 3), **self.bounds)
        return self._encoded[name]

    def _trace(self, name: str) -> TracedFunction:
        with self.tracing():
            return self.reshaper.trace(name)

    def _earlier(self, name: str) -> Hashes:
        """Returns what the step was when it last had these shapes, in this command or an earlier one."""
        return Hashes.parse((self.recorded | self.to_record(name)).get(self._key(name), ""))

    def _key(self, name: str) -> str:
        return self._part._replace(name=name).key

    def _require_as_at_start(self, function: str) -> None:
        """Refuses a function that reads something which has changed since the run began. PyTorch's has its tape."""
        if self.job.frontend.dialect or self.options.saved:
            return
        first = name_with_shapes(function, [leaf.shape for leaf in self.bundle.batch_of(function)])
        now, stored = self._trace(first).fingerprint, PlanFile.decode(self._plan_file).functions.get(function)
        if stored and now.is_exact and now.digest != stored.fingerprint:
            raise BadInput(
                f"`{function}` no longer computes what was compiled for the first shapes. A file or a variable that it "
                "reads has changed since then. Read that once, in `build`, or put it in the batch."
            )

    def to_record(self, name: str) -> dict[str, str]:
        """Returns the `BatchHashes.steps` of a step that this function takes."""
        return self._described[name].record if name in self._described else {}

    def add(self, name: str, traced: TracedFunction, title: str) -> None:
        """Compiles a function of the state under a name. It raises DoesNotFit if the cap has no room for that."""
        with on_host():
            (addition, figures, _), cap = self._as_first_planned(name, traced, title)
        if own_name(name) == "step":
            hashes = Hashes(graph_hash(traced), self.bundle.plan_hash[:8], addition.program_hash[:12], cap)
            if hashes.has_other_plan_than(self._earlier(name)):
                raise BadInput(
                    "The step gets another plan than it had for these shapes, and may round differently. "
                    "Resume with the release of Meshcut that began the run, or add --allow-change plan."
                )
            addition = replace(addition, record={self._key(name): hashes.text})
        self._encoded[name] = msgspec.msgpack.encode(addition)
        while sum(map(len, self._encoded.values())) > MOST_ENCODED_BYTES and len(self._encoded) > 1:
            del self._encoded[next(iter(self._encoded))]
        self._described[name] = _without_code(addition, self.bundle)
        peak_bytes, process_bytes = worst_bounds(self.bundle, self._described.values())
        found = {name: getattr(figures, name) for name in ("sent_bytes", "machine_sent_bytes", "collectives")}
        self.bounds = worst(self.bounds, found | {"peak_bytes": peak_bytes, "process_bytes": process_bytes})

    def _as_first_planned(self, name: str, traced: TracedFunction, title: str) -> tuple[additions.Certified, str]:
        """Plans for the cap that the function has had, or else for that of the run's plan, unless nothing fits that.

        It also returns the `Hashes.cap`.
        """

        def under(cap_bytes: int | None) -> additions.Certified:
            options = dataclasses.replace(self.options, memory=cap_bytes)
            return compile_addition(name, traced, replace(self.bundle, cap_bytes=cap_bytes), options, title)

        earlier, cap_bytes = self._earlier(name).cap, self.bundle.cap_bytes
        first_bytes = (int(earlier) or None) if earlier else self.options.cap_bytes()
        if first_bytes == cap_bytes:
            return under(cap_bytes), earlier
        try:
            found = under(first_bytes)
        except DoesNotFit:
            return under(cap_bytes), str(cap_bytes or 0)
        if not fits(with_additions(self.bundle, [found.addition])):
            raise DoesNotFit(f"The run's plan for {title} is over this cap. Raise it, or add --allow-change plan.")
        return found, earlier

    def forget(self, name: str) -> None:
        """Drops a caller's function that no worker can still hold."""
        del self._described[name]
        self._encoded.pop(name, None)

    @contextlib.contextmanager
    def tracing(self) -> Iterator[None]:
        """Returns the context in which the job's code sees what it saw when the bundle was compiled."""
        state = (leaf.name for leaf in self.bundle.state)
        with on_host(), as_target(self.bundle.target.accelerator), going_on_from(state):
            yield


def _without_code(addition: Addition, bundle: Bundle) -> Addition:
    """Returns what describes an addition. It shares the leaves of the state with the bundle."""
    each, state = addition.executable, bundle.state
    outputs = (*state[: each.donated], *each.outputs[each.donated :])
    return replace(
        addition, executable=replace(each, code=b"", inputs=(*state, *each.inputs[len(state) :]), outputs=outputs)
    )


class Additions:
    """The additions to all of a run's plans."""

    def __init__(self, job: Job, bundle: Bundle, options: compiler.Options, compiled: compiler.Compiled) -> None:
        """`compiled` is the run's own plan."""
        self._job, self._options, results = job, options, compiled.result_shapes
        self.announce: Announce = lambda **_: None
        self.own = PlanAdditions(job, bundle, compiled.plan_file, options, self._announce, Where(""))
        self.own.reshaper.note_results(results["init"], results["step"][0])
        self.own.metric_shapes["step"] = results["step"][1]
        self._by_plan = {"": self.own}

    @property
    def bounds(self) -> dict[str, int]:
        """The worst figures of all additions so far."""
        return worst(*(each.bounds for each in list(self._by_plan.values())))

    def find_change(self) -> str | None:
        """Traces the step for all the shapes that are recorded, and describes the first for which it differs."""
        with self.own.tracing():
            name = first_changed(self.own.recorded, self.own.reshaper)
        return name and f"the step is not that of the run for a batch with {other_shapes(self.own.bundle, name)}"

    @contextlib.contextmanager
    def served(self, plans: OtherPlans, secret: rpc.Secret, errands: Errands) -> Iterator[rpc.Address]:
        """Answers requests for as long as the context lasts, and yields the address on loopback."""

        def make(request: FetchAddition) -> bytes:
            try:
                if SHAPES not in request.name:
                    raise BadInput("The function of an earlier call is no longer known.")
                return self._of_plan(request.plan, plans).add_shapes(request.name)
            except MeshcutError as refusal:
                is_smaller = bool(request.plan) and all(x.plan and x.plan.name != request.plan for x in plans.scheduled)
                is_for_mesh = is_smaller and isinstance(refusal, DoesNotFit)
                return msgspec.msgpack.encode(Refusal(str(refusal), is_for_mesh))
            except Exception as error:  # The run must still commit its steps, and end.
                return msgspec.msgpack.encode(Refusal(f"Meshcut failed to compile {request.name}: {error!r}"))

        async def answer(request: FetchAddition) -> bytes:
            encoded = self._by_plan[request.plan].encoded(request.name) if request.plan in self._by_plan else None
            if encoded:
                return encoded
            return await asyncio.wrap_future(errands.submit(partial(make, request), is_dispensable=True))

        async def serve(channel: rpc.Channel) -> None:
            async for request in channel:
                await send_addition(channel, answer(request))

        with rpc.serving_on_a_thread(secret, FetchAddition, serve, "meshcut-additions") as address:
            yield address

    def _announce(self, **fields: object) -> None:
        self.announce(**fields)

    def _of_plan(self, name: str, plans: OtherPlans) -> PlanAdditions:
        if name not in self._by_plan:
            with open(plans.results_path, "rb") as file:
                known = [*plans.scheduled, *read_records(file, Certified)]
            plan, encoded = next((each.plan, each.bundle) for each in known if each.plan and each.plan.name == name)
            bundle = msgspec.msgpack.decode(encoded, type=Bundle)
            first = max(number for number in (0, *self._job.shape_changes) if number <= plan.after)
            with self.own.tracing():
                job = (part := Where("", first, plan.mesh)).of(self._job)
                assert plan.stored
                if not compiler.is_plan_for(plan.stored.plan_file, job, self._options.ignore_constraints):
                    raise DoesNotFit(
                        f"On {Mesh.of(plan.mesh)} a new shape cannot be compiled, since the step reads the mesh."
                    )
            added = PlanAdditions(job, bundle, plan.stored.plan_file, self._options, self._announce, part)
            added.recorded, self._by_plan[name] = self.own.recorded, added
        return self._by_plan[name]
