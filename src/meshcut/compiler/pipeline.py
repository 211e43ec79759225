"""The compiler on one page: trace, plan, partition, build, certify; and again if the result is over the cap."""

import hashlib
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

from meshcut.compiler import cache
from meshcut.compiler.compiled import Compiled
from meshcut.compiler.lowered import Lowered
from meshcut.compiler.meshes import placed
from meshcut.compiler.options import Options
from meshcut.compiler.plan_file import PlanFile
from meshcut.compiler.refusal import refusal
from meshcut.engines.bundle import Bundle, Executable
from meshcut.engines.engine import engine_named
from meshcut.job import Job
from meshcut.job.tracing import Function, trace_function, trace_job
from meshcut.layout import Layout, Links, Mesh
from meshcut.partition.printer import program_hash
from meshcut.partition.traffic import traffic
from meshcut.planner import Pin, Problem
from meshcut.planner.explanation import Explanation
from meshcut.planner.fitting import QUICK, Fitter
from meshcut.planner.search import Search, Solution

MOST_ATTEMPTS = 5
BATCHES_AHEAD = 2
SAVE_BUFFER_BYTES = 1 << 20
FIRST_BUDGET_SHARE = 0.85
"""Of the cap, for the planner's estimate. The rest is for what it cannot see: code, scratch, XLA's own choices."""


def compile_job(job: Job, options: Options = Options()) -> Compiled:
    return _compile(lambda: trace_job(job), Mesh.of(job.mesh), options.cap_bytes(job.memory_per_device), options, 2)


def compile_function(
    function: Callable[..., Any],
    arguments: Sequence[Any],
    mesh: Mapping[str, int],
    in_layouts: Any = None,
    out_layouts: Any = None,
    options: Options = Options(),
) -> Compiled:
    def trace() -> dict[str, Function]:
        return {"call": trace_function(function, arguments, mesh, in_layouts, out_layouts)}

    return _compile(trace, Mesh.of(mesh), options.cap_bytes(), options, 1)


def _compile(
    trace: Callable[[], dict[str, Function]], mesh: Mesh, cap_bytes: int | None, options: Options, builds: int
) -> Compiled:
    engine = engine_named(options.engine)
    numerics = options.numerics or engine.detect_numerics()
    functions = trace()
    compilation = _Compilation(functions, mesh, cap_bytes, options.engine, numerics)

    described = {name: (each.fingerprint, each.inputs, each.outputs) for name, each in functions.items()}
    key = cache.key_for(described, mesh, cap_bytes, replace(options, memory=None, numerics=numerics))
    if options.cache and (entry := cache.load(key)):
        plan_file = entry.plan_file
        return Compiled(entry.bundle, plan_file, cap_bytes, lambda: compilation.replayed(PlanFile.decode(plan_file)))

    engine.warm_up(numerics, builds)
    lowered, bundle = compilation.replay(options.replay) if options.replay else compilation.search(options.links)
    chosen = {name: (each.function.fingerprint, each.strategies) for name, each in lowered.items()}
    plan_file = PlanFile.of(mesh, bundle.links, chosen).encode()
    if options.cache:
        cache.store(cache.Entry(key, bundle, plan_file))
    return Compiled(bundle, plan_file, cap_bytes, lambda: lowered)


@dataclass
class _Compilation:
    functions: dict[str, Function]
    mesh: Mesh
    cap_bytes: int | None
    engine: str
    numerics: dict[str, str]

    @property
    def main(self) -> str:
        return "step" if "step" in self.functions else "call"

    def search(self, links: Links) -> tuple[dict[str, Lowered], Bundle]:
        problem = self.problem(self.main)
        fitter = Fitter(Search(problem, placed(problem, links)))
        budget_bytes = self.cap_bytes and FIRST_BUDGET_SHARE * self.cap_bytes
        tried: list[tuple[dict[str, Lowered], Bundle, Solution]] = []
        for _ in range(MOST_ATTEMPTS):
            solution = fitter.within(budget_bytes)
            if tried and solution.peak_bytes >= tried[-1][2].peak_bytes:
                break
            main = Lowered(
                self.functions[self.main], problem, fitter.search.strategies(solution.choice), fitter.search.links
            )
            lowered, bundle = self.build(main)
            if self.cap_bytes is None or bundle.peak_bytes <= self.cap_bytes:
                return lowered, bundle
            tried.append((lowered, bundle, solution))
            # The estimate was too low by about this much. Each attempt leaves more slack, and the last asks for the least.
            budget_bytes = solution.peak_bytes * self.cap_bytes / bundle.peak_bytes * (1 - 0.04 * len(tried) ** 2)
            budget_bytes = 0 if len(tried) == MOST_ATTEMPTS - 1 else budget_bytes
        lowered, bundle, _ = min(tried, key=lambda attempt: attempt[1].peak_bytes)
        raise refusal(lowered, bundle, self.cap_bytes)

    def replay(self, plan_file: bytes) -> tuple[dict[str, Lowered], Bundle]:
        known = self.replayed(PlanFile.decode(plan_file))
        lowered, bundle = self.build(known[self.main], known)
        if self.cap_bytes is not None and bundle.peak_bytes > self.cap_bytes:
            raise refusal(lowered, bundle, self.cap_bytes)
        return lowered, bundle

    def replayed(self, stored: PlanFile) -> dict[str, Lowered]:
        def lowered(name: str, state: Sequence[Layout]) -> Lowered:
            function, problem = self.functions[name], self.problem(name, state)
            return Lowered(function, problem, stored.strategies(name, function.fingerprint, problem), stored.links)

        main = lowered(self.main, ())
        # Evaluation does not touch the state, so it may be added or changed in the middle of a run.
        return {self.main: main} | ({"init": lowered("init", main.state_layouts)} if "init" in self.functions else {})

    def problem(self, name: str, state: Sequence[Layout] = ()) -> Problem:
        """The step chooses the state's layouts, and the other functions must make or take it so."""
        function = self.functions[name]
        boundary, pins = function.boundary(self.mesh), [Pin(layout.dims, "the state's layout") for layout in state]
        if name == "init":
            boundary = replace(boundary, outputs=pins)
        elif name == "evaluate":
            boundary = replace(boundary, inputs=[*pins, *boundary.inputs[len(pins) :]])
        return Problem(function.graph, boundary, self.mesh)

    def follower(self, name: str, main: Lowered) -> Lowered:
        problem = self.problem(name, main.state_layouts)
        search = Search(problem, main.links)
        solution = Fitter(search, QUICK).within(self.cap_bytes and self.cap_bytes / 2)
        return Lowered(self.functions[name], problem, search.strategies(solution.choice), main.links)

    def build(self, main: Lowered, known: Mapping[str, Lowered] = {}) -> tuple[dict[str, Lowered], Bundle]:
        engine = engine_named(self.engine)
        lowered, building = {self.main: main}, {self.main: main.start_build(engine, self.numerics)}
        for name in self.functions:
            if name != self.main:
                lowered[name] = known.get(name) or self.follower(name, main)
                building[name] = lowered[name].start_build(engine, self.numerics)
        deciding = [lowered[name] for name in (self.main, "init") if name in lowered]
        plan_hash = _joined(
            [repr(main.links.inside_parts(self.mesh)), *(program_hash(each.program) for each in deciding)]
        )
        sent = traffic(main.program, main.links)
        predicted_s = Explanation(main.problem, main.links, main.strategies, self.cap_bytes).predicted_s
        executables = {name: future.result() for name, future in building.items()}
        peak_bytes = engine.peak_bytes(executables, self.mesh, main.links) + _held_by_training(executables)
        return lowered, Bundle(
            plan_hash=plan_hash,
            program_hash=_joined([each.function.fingerprint for each in deciding]),
            engine=self.engine,
            mesh=self.mesh,
            links=main.links,
            numerics=self.numerics,
            functions=executables,
            peak_bytes=peak_bytes,
            process_bytes=engine.process_bytes(peak_bytes, executables),
            sent_bytes=sent.sent_bytes,
            collectives=sent.collectives,
            predicted_step_s=predicted_s,
        )


def _held_by_training(executables: Mapping[str, Executable]) -> int:
    """A snapshot of the state while it is saved, and batches that are made ahead."""
    if "step" not in executables:
        return 0
    state = executables["step"].donated
    leaves = [executables[name].inputs[state:] for name in ("step", "evaluate") if name in executables]
    batch_bytes = sum(leaf.block_bytes for batch in leaves for leaf in batch)
    return (
        sum(leaf.block_bytes for leaf in executables["init"].outputs) + BATCHES_AHEAD * batch_bytes + SAVE_BUFFER_BYTES
    )


def _joined(hashes: Sequence[str]) -> str:
    return hashlib.sha256(" ".join(hashes).encode()).hexdigest()[:16]
