"""Draws the cases of a seed and runs them. A case is one model, compiled under one cap and one set of flags.

The cases of a seed share their model, reference, mesh, target and cache. That makes them cheaper, warms the cache as a
user who tries several caps would, and lets one case's plan prove that another's refusal was false.
"""

import contextlib
import enum
import functools
import math
import os
import re
import tempfile
import traceback
import warnings
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from random import Random
from typing import Any
from unittest import mock

import jax
import jax.numpy as jnp
import numpy as np

import meshcut
from meshcut.compiler.proposals.stages import in_waves, with_stages
from meshcut.errors import BadInput, DoesNotFit
from meshcut.hardware.target import Link, Target
from meshcut.job.definition import leaf_name, named_leaves
from meshcut.report.plan import Plan
from meshcut.support.units import parse_bytes
from tests.fuzz.cases import precision
from tests.fuzz.models.model import Model, draw_model, with_late_features
from tests.fuzz.models.reference import Sample, draw_samples, rounding_spreads
from tests.support import native
from tests.support.partitioned import QUICK_COMPILE

MESHES = (
    *({"data": size} for size in (2, 2, 3, 4, 4, 8)),
    *({"data": data, "model": model} for data, model in ((2, 2), (2, 2), (2, 3), (3, 2), (4, 2), (1, 2))),
)
ACCELERATORS = ("h100", "tpu-v4")
FIRST_LATE_SEED = 1_000_000
"""The seeds from here on draw every feature. The earlier ones keep their models, which tests and journals cite."""
PROBED_SHARE = 1 / 3
"""The fraction of the seeds with a refusal that also try caps near the smallest, which are slow to decide."""
WORKER_BYTES = 6_000_000
"""About what a worker needs for any step. A cap takes its share only from the rest."""
UNFORCED = {"microbatches": 1, "stages": 1}
"""What `as_written` takes these flags to be, unless they are given."""


class Kind(enum.StrEnum):
    """What can become of a case."""

    COMPILING = "compiling"
    RUNNING = "running"
    """These two only announce what is about to happen, so that a hang can be blamed on the right one."""
    CLEAN = "clean"
    WRONG = "wrong"
    ILL_CONDITIONED = "ill-conditioned"
    """The results missed the tolerance, but random rounding errors move the reference itself about as far."""
    OVER_THE_CAP = "over the cap"
    ERROR = "error"
    REFUSED = "refused"
    FALSELY_REFUSED = "falsely refused"
    RUNAWAY = "runaway compile"
    FLAG_DECLINED = "flag declined"
    """Meshcut said that the step cannot run in the microbatches or stages that were asked for."""
    NO_REFERENCE = "no reference"


@dataclass(frozen=True)
class Setup:
    """Where the cases of a seed run."""

    mesh: dict[str, int]
    target: Target | str
    engine: str | None
    """The engine of real workers, which run a `meshcut.Job`. None means `meshcut.jit` on this process's devices."""
    is_optimized: bool
    """Whether XLA optimizes the machine code as it does for users, which takes several times as long."""
    weights_axis: str | None
    """The mesh axis over which an annotation splits the layers' matrices."""

    def smaller(self) -> Iterator["Setup"]:
        """Yields setups that are simpler than this one in one respect."""
        others = [replace(self, engine=None), replace(self, weights_axis=None), replace(self, is_optimized=False)]
        for size in (1, 2) if self.mesh != {"data": 1} else ():
            others.append(replace(self, mesh={"data": size}, weights_axis=None))
        yield from (each for each in others if each != self)


@dataclass(frozen=True)
class Case:
    """The options of one compilation."""

    cap_share: float | None = None
    """The cap, as a fraction of what the step needed in the latest case that had none."""
    flags: dict[str, Any] = field(default_factory=dict)
    disturbance: int = 0
    """If not 0, the seed with which every copy of a rounded float gets other last bits (backends/disturb.py)."""
    suggested_share: float | None = None
    """If given, the cap is this fraction of what the seed's latest refusal suggested."""
    in_waves: bool = False
    """Whether a forced pipeline gets waves if it allows them. The search would take them only under a tight cap."""


@dataclass(frozen=True)
class Outcome:
    """What became of a case."""

    kind: Kind
    case: Case
    detail: str = ""
    passes: tuple[str, ...] = ()
    plan_hash: str = ""
    cap_bytes: int | None = None
    peak_bytes: int | None = None
    suggested_bytes: int | None = None


def draw(seed: int) -> tuple[Model, Setup, list[Case]]:
    """Returns all that a seed decides."""
    rng = Random(seed)
    model = draw_model(rng)
    if seed >= FIRST_LATE_SEED:
        model = with_late_features(model, Random(f"late {seed}"))
    engine = rng.choices([None, "native", "jax"], [97, 2, 1])[0]
    mesh = rng.choice(MESHES) if engine or rng.random() < 0.45 else {"data": 1}
    if engine:  # The activations must be large beside a worker's buffers, or no cap would call for a rewrite.
        model = replace(model, length=4 * model.length + 1)
    flops_per_s, latency_s = rng.choice([1e7, 1e9, 1e11]), rng.choice([0, 5e-6])
    links = Link(1e9, latency_s), Link(rng.choice([1e7, 1e9]), latency_s)
    target: Target | str = Target(rng.choice([1, 2, 4]), *links, flops_per_s, flops_per_s * rng.choice([0.2, 5]))
    if not engine and rng.random() < 0.2:
        target = rng.choice(ACCELERATORS)
    setup = Setup(mesh, target, engine, bool(engine) or rng.random() < 0.04, rng.choice([None, None, *mesh]))

    def cap(low: float, high: float) -> float:
        return round(rng.uniform(low, high), 2)

    def whole_batch() -> dict[str, int]:
        """Forbids microbatches in most cases, since the search would seldom recompute anything otherwise."""
        return {"microbatches": 1} if rng.random() < 0.6 else {}

    options: list[tuple[float | None, dict[str, Any]]] = [
        (None, {"as_written": True} if rng.random() < 0.3 else {}),
        (cap(0.7, 1) if model.checkpoint == "none" else cap(0.7, 2), whole_batch()),
        (cap(0.4, 0.75), {"as_written": True} if rng.random() < 0.1 else whole_batch()),
    ]
    first, second = ({"microbatches": count} for count in rng.sample([2, 3, model.examples], 2))
    options += [(None, first), (cap(0.75, 1), first), (None, second)]
    if counts := [count for count in (2, 3, 4) if math.prod(mesh.values()) % count == 0 and count <= model.depth]:
        staged = {"stages": rng.choice(counts)} | rng.choice([{}, first])
        options += [(None, staged), (cap(0.7, 1), staged)]
    cases = [Case(share, flags, rng.randint(1, 999) * (rng.random() < 0.5)) for share, flags in options]
    if counts and (waves := model.examples // counts[0]) > 1:
        flags = {"stages": counts[0], "microbatches": counts[0] * rng.randint(2, waves)}
        cases.append(Case(None, flags, cases[-1].disturbance, in_waves=True))
    return model, setup, cases


def run_cases(model: Model, setup: Setup, cases: list[Case], seed: int) -> Iterator[Outcome]:
    """Yields the outcome of each case, after announcing its stages. Refusals come last, when they can be judged."""
    with precision(model.dtype == "float64"):
        samples = draw_samples(model, seed)
    if not samples:
        if model.dtype == "float64":
            yield Outcome(Kind.NO_REFERENCE, cases[0])
        else:  # The model takes so many decisions that some are always near a tie. In float64 none is.
            yield from run_cases(replace(model, dtype="float64"), setup, cases, seed)
        return
    with _own_cache(), precision(model.dtype == "float64"):
        warnings.filterwarnings("ignore", ".*does not divide|Some donated buffers")
        finished: list[Outcome] = []
        judge = functools.partial(_judge, samples, functools.cache(lambda: rounding_spreads(model, samples)))

        def run(case: Case, cap_bytes: int | None) -> Iterator[Outcome]:
            for outcome in _run_case(model, setup, case, cap_bytes, samples, judge):
                if outcome.kind != Kind.REFUSED:
                    yield outcome
            finished.append(outcome)

        uncapped_bytes, fixed = None, WORKER_BYTES if setup.engine else 0
        for case in cases:
            if case.cap_share and not uncapped_bytes:
                continue
            cap_bytes = fixed + int(case.cap_share * (uncapped_bytes - fixed)) if case.cap_share else None
            yield from run(case, cap_bytes)
            uncapped_bytes = uncapped_bytes if case.cap_share else finished[-1].peak_bytes
        if refusal := next((each for each in reversed(finished) if each.suggested_bytes), None):
            for case in _probes(refusal.case, model, Random(seed)):
                yield from run(case, fixed + int(case.suggested_share * (refusal.suggested_bytes - fixed)))
        yield from (judge_refusal(each, finished) for each in finished if each.kind == Kind.REFUSED)


def _probes(refused: Case, model: Model, rng: Random) -> list[Case]:
    """Returns the cases that follow a refusal. One takes its advice, and some try caps and flags just below that."""
    advised = replace(refused, cap_share=None, suggested_share=1)
    if rng.random() > PROBED_SHARE:
        return [advised]
    near = replace(advised, suggested_share=round(rng.uniform(0.93, 0.99), 3))
    smaller = replace(near, suggested_share=round(rng.uniform(0.85, near.suggested_share), 3))
    forced = replace(near, flags={"microbatches": rng.choice([1, 2, 3, model.examples])} | near.flags)
    return [advised, near, smaller] + [forced] * (forced != near and "stages" not in near.flags)


def judge_refusal(refusal: Outcome, others: list[Outcome]) -> Outcome:
    """A refusal is false if an earlier one suggested its cap, or if another case found a plan under that cap.

    That case may have any cap, and any flags whose plans the refused one's would have allowed.
    """
    if refusal.case.suggested_share == 1:
        return replace(refusal, kind=Kind.FALSELY_REFUSED, detail=f"This cap was suggested. {refusal.detail}")
    for other in others:
        is_allowed = refusal.case.flags.items() <= other.case.flags.items() and not other.case.in_waves
        is_allowed &= bool(refusal.case.disturbance) == bool(other.case.disturbance)  # Disturbing takes memory.
        if "stages" in other.case.flags and refusal.case.flags:  # `microbatches` then means the pipeline's.
            is_allowed &= "stages" in refusal.case.flags
        if refusal.case.flags.get("as_written"):  # It forbids every rewrite that no flag of its own asks for.
            is_allowed &= UNFORCED | refusal.case.flags == UNFORCED | other.case.flags
        if is_allowed and other.peak_bytes and other.peak_bytes <= refusal.cap_bytes:
            return replace(refusal, kind=Kind.FALSELY_REFUSED, detail=f"{other.case} needs {other.peak_bytes} bytes")
    return refusal


def _judge(samples: list[Sample], spreads: Callable[[], Any], results: list[Any]) -> tuple[Kind, list[str]]:
    """Returns the verdict on the results for all the samples, and a line for each mismatch."""

    def mismatches(spreads: list[Any]) -> list[str]:
        each = zip(samples, results, spreads, strict=True)
        return [line for sample, got, spread in each for line in sample.mismatches(got, spread)]

    if not (missed := mismatches([None] * len(samples))):
        return Kind.CLEAN, []
    return (Kind.WRONG, wrong) if (wrong := mismatches(spreads())) else (Kind.ILL_CONDITIONED, missed)


def _run_case(
    model: Model, setup: Setup, case: Case, cap: int | None, samples: list[Sample], judge: Callable[..., Any]
) -> Iterator[Outcome]:
    outcome = Outcome(Kind.COMPILING, case, cap_bytes=cap)
    yield outcome
    try:
        options = {"memory": cap, "target": setup.target, **case.flags}
        with _disturbed(case), _with_waves(case):
            plan, call = (_on_workers if setup.engine else _on_devices)(model, setup, samples[0].arguments, options)
        passes = tuple(sorted({type(each).__name__ for each in plan.compiled.main.rewrites}))
        passes += ("waves",) if any(getattr(each, "waves", 1) > 1 for each in plan.compiled.main.rewrites) else ()
        outcome = replace(
            outcome, kind=Kind.RUNNING, passes=passes, plan_hash=plan.plan_hash, peak_bytes=plan.peak_bytes
        )
        yield outcome
        kind, lines = judge([list(map(np.array, call(*sample.arguments))) for sample in samples])
        if kind != Kind.WRONG and cap and plan.peak_bytes > cap:
            kind = Kind.OVER_THE_CAP
        yield replace(
            outcome, kind=kind, detail="\n".join([*lines[:8], *plan.compiled.bundle.rewrites]) if lines else ""
        )
    except Exception as error:
        if isinstance(error, DoesNotFit) and cap:
            advice = re.search(r"raise the cap to (.*) with", str(error))
            suggested_bytes = parse_bytes(advice[1]) if advice else None
            yield replace(
                outcome, kind=Kind.REFUSED, detail=str(error).splitlines()[0], suggested_bytes=suggested_bytes
            )
        elif isinstance(error, BadInput) and str(error).startswith("The step cannot run"):
            yield replace(outcome, kind=Kind.FLAG_DECLINED, detail=str(error).splitlines()[0])
        else:
            yield replace(outcome, kind=Kind.ERROR, detail=traceback.format_exc(limit=-6))


Call = Callable[[Any, Any], list[Any]]


def _on_devices(model: Model, setup: Setup, arguments: Any, options: Any) -> tuple[Plan, Call]:
    devices = np.reshape(jax.devices()[: math.prod(setup.mesh.values())], list(setup.mesh.values()))
    rules = _state_rules(setup, arguments[0])
    state_specs = jax.tree.map_with_path(lambda path, _: rules.get(f"^{leaf_name(path)}$"), arguments[0])
    function = meshcut.jit(
        model.step,
        jax.sharding.Mesh(devices, tuple(setup.mesh)),
        (state_specs, jax.P("data")),
        donate_argnums=0,
        compiler_options=None if setup.is_optimized else QUICK_COMPILE,
        **options,
    )
    compiled = function.lower(*arguments).compile()
    return compiled.plan, lambda *arguments: jax.tree.leaves(compiled(*jax.tree.map(np.copy, arguments)))


def _on_workers(model: Model, setup: Setup, arguments: Any, options: Any) -> tuple[Plan, Call]:
    """Plans the job twice, and runs the second plan, which comes from the cache."""
    state, batch = arguments

    def plan(model: Model) -> Plan:
        def init(key: jax.Array) -> Any:
            return jax.tree.map(jnp.zeros_like, state)

        job = meshcut.Job(
            setup.mesh, init, lambda _: batch, model.step, _state_rules(setup, state), {".": jax.P("data")}
        )
        return meshcut.plan(job, engine=setup.engine, **options)

    def call(*arguments: Any) -> list[Any]:
        workers = native.shared_workers(setup.engine)
        workers.load(cached.compiled.bundle)
        return workers.call(jax.tree.leaves(arguments), "step")

    if options["memory"] is None and options.keys() <= {"memory", "target", "as_written"}:
        plan(replace(model, residual_scale=0.25))  # The cache must not mistake this model for ours.
    fresh, cached = plan(model), plan(model)
    assert fresh.plan_hash == cached.plan_hash
    return cached, call


def _state_rules(setup: Setup, state: Any) -> dict[str, jax.P]:
    """Splits the last dimension of the layers' matrices. The compiler decides everything else."""
    matrices = {name: leaf for name, leaf in named_leaves(state).items() if name.startswith("params/layers")}
    return {
        f"^{name}$": jax.P(*[None] * (leaf.ndim - 1), setup.weights_axis)
        for name, leaf in matrices.items()
        if setup.weights_axis and leaf.ndim > 1
    }


def _disturbed(case: Case) -> Any:
    return mock.patch.dict(os.environ, {"MESHCUT_DISTURB": str(case.disturbance)} if case.disturbance else {})


def _with_waves(case: Case) -> Any:
    def staged(*arguments: Any) -> Any:
        return in_waves(plain := with_stages(*arguments)) or plain

    return mock.patch("meshcut.compiler.proposals.with_stages", staged) if case.in_waves else contextlib.nullcontext()


@contextlib.contextmanager
def _own_cache() -> Iterator[None]:
    """Starts each seed from an empty cache, so that a failure can be repeated from its seed alone."""
    with tempfile.TemporaryDirectory() as folder, mock.patch.dict(os.environ, XDG_CACHE_HOME=folder):
        yield
