"""Builds a job's functions in parallel, and bundles the executables with the figures that the compiler promises."""

import logging
from collections.abc import Iterable, Mapping
from concurrent.futures import Future
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from meshcut.backends.accelerator.reordering import is_doubled
from meshcut.backends.bounds import memory_figures, slot_bytes
from meshcut.backends.executable import SHAPES, Bundle, Executable, is_evaluation
from meshcut.backends.interface import BuildingBackend
from meshcut.backends.xla_options import UNPIPELINED
from meshcut.compiler import allowance
from meshcut.compiler.auxiliary import plan_auxiliary
from meshcut.compiler.frontier import FIRST_BUDGET
from meshcut.compiler.model_flops import model_flops
from meshcut.compiler.planned_function import Candidate, PlannedFunction, defines_run, main_name
from meshcut.compiler.variant import Variant
from meshcut.frontend.function import TracedFunction
from meshcut.hardware.target import Target
from meshcut.ir.fingerprint import fingerprint
from meshcut.passes import PipelineStages
from meshcut.spmd.traffic import traffic
from meshcut.support.units import describe_bytes
from meshcut.support.watchers import announce_build

logger = logging.getLogger(__name__)

TRANSFER_EFFORT = 4
"""Packing, masking and unpacking one array of a collective is about as much code as this many other instructions."""
MOST_EFFORT = 10_000
"""The limit on each sequence of last resorts, in the units of `build_effort`. It is a minute or so."""
SPARE_EFFORT = 2 / 3 * MOST_EFFORT
"""The effort after which a search tries nothing that seldom helps."""
NATIVE_UNSEEN_BYTES, NATIVE_ERROR = 1 << 24, 0.02
"""The native engine's scratch and message buffers do not grow with the arrays, so a large plan's estimate is close."""


class Built(NamedTuple):
    """A job's planned functions, and the bundle that was built from them."""

    functions: dict[str, PlannedFunction]
    bundle: Bundle

    @property
    def main(self) -> PlannedFunction:
        return self.functions[main_name(self.functions)]

    @property
    def constant_bytes(self) -> int:
        """The size of the large arrays that the functions close over."""
        constants = (each for code in self.bundle.functions.values() for each in code.constants)
        return sum({each.identity: each.data.nbytes for each in constants}.values())


@dataclass
class Builder:
    """Builds one job's functions as often as the search asks, and never compiles the same program twice."""

    traced: Mapping[str, TracedFunction]
    engine: str
    backend: BuildingBackend
    numerics: dict[str, str]
    cap_bytes: int | None
    room_bytes: float | None = None
    """The memory that the auxiliary functions are planned for, if that is limited."""
    beside: Bundle | None = None
    """The bundle that a step for other shapes is to join. The figures are then those of both together."""
    _builds: dict[tuple[str, str], list[tuple[PlannedFunction, Future[Executable]]]] = field(default_factory=dict)
    """The builds so far, by the function's name and the numerics. Two candidates usually have the same `init`."""

    @property
    def has_effort_to_spare(self) -> bool:
        """Whether the builds so far have been few or small. That depends on the cap, so no quoted size rests on it."""
        return sum(build_effort(each) for builds in self._builds.values() for each, _ in builds) < SPARE_EFFORT

    def first_budget_bytes(self, cap_bytes: int, root: Variant) -> float:
        """Returns the estimate to aim for under a cap, before any build has shown how far out the estimates are."""
        is_close = self.engine == "native" and not root.target.needs_overlap(root.mesh)  # Overlap holds more copies.
        close_bytes = (1 - NATIVE_ERROR) * cap_bytes - NATIVE_UNSEEN_BYTES if is_close else 0
        state_bytes = sum(leaf.type.bytes for leaf in root.graph.params[: root.boundary.carried]) / root.mesh.size
        doubled_bytes = state_bytes if is_doubled(state_bytes, root.target, root.mesh.size) else 0
        return max(FIRST_BUDGET * cap_bytes - doubled_bytes, close_bytes)

    def build(self, candidate: Candidate) -> Built:
        """Builds a candidate for the main function, and the auxiliary functions to match."""
        logger.info("Compiling the plan with XLA, to certify its memory")
        built = self.build_planned({main_name(self.traced): candidate.lower()})
        rate = allowance.BUILT_FOR_ACCELERATOR if candidate.target.accelerator else allowance.BUILT
        allowance.charge(rate * build_effort(built.main))
        sizes = map(describe_bytes, (candidate.estimated_bytes, built.bundle.peak_bytes))
        logger.debug("Built a plan with %d rewrites: estimated at %s, needs %s", len(candidate.rewrites), *sizes)
        logger.debug("The compilation has cost %d operations so far", allowance.spent())
        return built

    def build_without_overlap(self, candidate: Candidate) -> Built:
        """Builds a candidate whose transfers run beside no arithmetic, which saves their extra copies."""
        plain = replace(candidate, overlaps=False) if candidate.overlaps else candidate
        return self.without_pipelining(candidate.target).build(plain)

    def without_pipelining(self, target: Target) -> "Builder":
        """Returns a builder that does not let XLA pipeline collectives. It does so on GPUs, and that takes memory."""
        return replace(self, numerics=self.numerics | UNPIPELINED) if target.platform == "cuda" else self

    def with_room(self, room_bytes: float | None) -> "Builder":
        """Returns a builder whose auxiliary functions are planned for this much memory, whatever the cap is.

        Saving memory in one can cost message buffers, which all functions share, and so raise the step's peak.
        """
        return replace(self, room_bytes=room_bytes)

    def build_planned(self, planned: Mapping[str, PlannedFunction]) -> Built:
        """Builds the given functions, and plans and builds any auxiliary function that is missing among them."""
        main = planned[main_name(planned)]
        self.start(main_name(planned), main)  # It takes longest, so all else is done while XLA compiles it.
        announce_build(main, self.cap_bytes)
        functions, building = {}, {}
        for name in dict.fromkeys([*planned, *self.traced]):
            functions[name] = (
                planned.get(name) or plan_auxiliary(name, self.traced[name], main, self.room_bytes).lower()
            )
            building[name] = self.start(name, functions[name])
        mesh, target = main.problem.mesh, main.target
        sent = traffic(main.program, target, skips_idle=self.engine == "native")
        rewrites = tuple(main.describe_rewrites())
        flops = model_flops(main.function.graph).total
        executables = {name: future.result() for name, future in building.items()}
        counted = executables[main_name(planned)]
        loaded = self.beside.functions | {"step" + SHAPES: counted} if self.beside else executables
        bounds = memory_figures(self.backend, loaded, mesh, target, self.cap_bytes)
        bundle = Bundle(
            plan_hash=plan_hash(functions),
            program_hash=_joined(each.function.fingerprint for each in _deciding(functions)),
            evaluate_hash="".join(each.hash for name, each in functions.items() if is_evaluation(name)),
            engine=self.engine,
            mesh=mesh,
            target=target,
            numerics=_as_built(self.numerics, executables),
            functions=executables,
            peak_bytes=bounds.peak_bytes,
            process_bytes=bounds.process_bytes,
            loaded_process_bytes=bounds.loaded_process_bytes,
            slot_bytes=slot_bytes(loaded, target, bounds.peak_bytes, self.cap_bytes),
            sent_bytes=sent.sent_bytes if counted.sent_bytes is None else counted.sent_bytes,
            machine_sent_bytes=(sent if counted.sent_bytes is None else counted).machine_sent_bytes,
            collectives=sent.collectives,
            predicted_step_s=max(main.timeline.seconds, sum(counted.replayed.values())),
            timeline_step_s=main.timeline.seconds,
            model_flops=flops,
            optimality_gap=main.optimality_gap,
            rewrites=rewrites,
            has_stages=any(isinstance(each, PipelineStages) for each in main.rewrites),
            cap_bytes=self.cap_bytes,
            effects={name: each.function.effects for name, each in functions.items() if each.function.effects},
        )
        return Built(functions, bundle)

    def start(self, name: str, planned_function: PlannedFunction) -> Future[Executable]:
        """Starts building a function in the background, unless the same program has been started already."""
        builds = self._builds.setdefault((name, repr(self.numerics)), [])
        for earlier, build in builds:
            if earlier.hash == planned_function.hash:
                return build
        build = self.backend.build(planned_function.device_function, self.numerics)
        builds.append((planned_function, build))
        return build


def build_effort(planned: PlannedFunction) -> int:
    """Returns a count that XLA's time for a function is roughly proportional to, at some 5 ms each."""
    instructions = planned.program.main.walk()
    return sum(1 + TRANSFER_EFFORT * len(getattr(each, "transfers", ())) for each in instructions)


def plan_hash(functions: Mapping[str, PlannedFunction]) -> str:
    """Hashes the per-device programs, and which devices share a machine, which decides the order of reductions."""
    main = functions[main_name(functions)]
    return _joined([main.target.inside_sub_axes(main.problem.mesh), *(each.hash for each in _deciding(functions))])


def _deciding(functions: Mapping[str, PlannedFunction]) -> list[PlannedFunction]:
    """Returns the functions that decide the state's bits, apart from the weights that it starts from."""
    return [functions[name] for name in sorted(functions) if defines_run(name)]


def _as_built(pinned: Mapping[str, str], executables: Mapping[str, Executable]) -> dict[str, str]:
    """Adds to the pinned numerics whether float16 arithmetic was fused, which depends on the processor.

    For GPUs it adds which functions have their collectives pipelined, which depends on whether XLA accepted that,
    and which kernels they call. A run that is compiled again on another machine then notices if this has changed.
    """
    numerics = {key: value for key, value in pinned.items() if key not in ("f16", "pipelined", "gpu kernels")}
    if any(executable.fuses_f16 for name, executable in executables.items() if defines_run(name)):
        numerics["f16"] = "fused"
    if pipelined := sorted(name for name, each in executables.items() if each.overlaps and defines_run(name)):
        numerics["pipelined"] = " and ".join(pipelined)
    if kernels := {trial.kernel for name, each in executables.items() if defines_run(name) for trial in each.trials}:
        numerics["gpu kernels"] = " and ".join(sorted(kernels))
    return numerics


def _joined(parts: Iterable[object]) -> str:
    return fingerprint(*parts).digest[:16]
