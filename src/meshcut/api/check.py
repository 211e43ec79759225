"""`meshcut.check`: does the partitioned job compute what one device would?"""

import contextlib
import math
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import asdict, dataclass, replace
from typing import Any

import jax
import numpy as np

from meshcut.api.arguments import job_from
from meshcut.api.comparison import Comparison, compare, default_rtol
from meshcut.api.reference import Reference
from meshcut.compiler import Compiled, Options, compile_job
from meshcut.engines.bundle import Bundle, Leaf
from meshcut.engines.jax.virtual import VirtualMesh, poison_padding, virtual_devices
from meshcut.errors import BadInput
from meshcut.ir.keys import to_stored
from meshcut.job import Job, named_leaves, user_code
from meshcut.layout import Links
from meshcut.layout.units import parse_cap
from meshcut.runtime import Workers

Call = Callable[[Sequence[np.ndarray], str], list[np.ndarray]]

STATE_COPIES = 4
"""The least that a check holds: the state before a step, and after it on one device, on the workers and assembled."""


@dataclass(frozen=True, repr=False)
class CheckResult:
    bundle: Bundle
    comparisons: list[Comparison]

    @property
    def failures(self) -> list[Comparison]:
        return [comparison for comparison in self.comparisons if not comparison.passed]

    @property
    def passed(self) -> bool:
        return not self.failures

    def __bool__(self) -> bool:
        return self.passed

    def __repr__(self) -> str:
        total, mesh = len(self.comparisons), self.bundle.mesh
        lines = [f"Passed: on {mesh}, all {total} comparisons agree with one device."]
        if not self.passed:
            lines = [
                f"Failed: on {mesh}, {len(self.failures)} of {total} comparisons disagree with one device.",
                "A leaf that is nearly zero, or that follows a comparison of floats, can magnify rounding.",
                "docs/tolerances.md says how to tell that from a fault, and when to raise the job's rtol.",
            ]
        if spoilt := next((each for each in self.comparisons if each.not_finite), None):
            lines.append(f'Note: "{spoilt.leaf}" holds NaN or infinity after {spoilt.stage}, on one device too.')
        return "\n".join(lines)

    @property
    def figures(self) -> dict[str, Any]:
        """What `--json` prints. JSON has no infinity, so such an error is null."""
        leaves = [
            asdict(each) | {"error": each.error if math.isfinite(each.error) else None, "passed": each.passed}
            for each in self.comparisons
        ]
        return self.bundle.figures | {"passed": self.passed, "leaves": leaves}


def check(
    job: Any,
    mesh: Mapping[str, int] | None = None,
    *,
    steps: int = 1,
    seed: int = 0,
    devices: int | None = None,
    settings: Mapping[str, str] | None = None,
    memory: int | str | None = "job",
    links: Links = Links(),
    engine: str = "native",
    virtual: bool = False,
) -> CheckResult:
    """Runs init, `steps` steps and any evaluation, on worker processes or on `virtual` devices in this process.

    The job and its mesh are given as for `meshcut.plan`.
    """
    options = Options(parse_cap(memory), links, engine)
    return check_job(job_from(job, mesh, devices, settings, options), steps, seed, options, virtual)


def check_job(job: Job, steps: int, seed: int, options: Options, virtual: bool) -> CheckResult:
    """Both sides start each step from the same state, so a tolerance is always for one step's error."""
    if steps < 0:
        raise BadInput(f"A check cannot take {steps} steps. Ask for 0 or more.")
    if virtual:
        virtual_devices(math.prod(job.mesh.values()))
        options = replace(options, cache=False)  # The cache keeps executables, and these run programs.
    compiled = compile_job(job, options)
    _require_room(compiled.bundle)
    with (_on_virtual_devices if virtual else _on_workers)(compiled) as call:
        return CheckResult(compiled.bundle, _compare_all(job, compiled.bundle, call, steps, seed))


def _compare_all(job: Job, bundle: Bundle, call: Call, steps: int, seed: int) -> list[Comparison]:
    reference, comparisons = Reference(job), []

    def run(stage: str, function: str, inputs: list[np.ndarray]) -> list[np.ndarray]:
        got, wanted = call(inputs, function), reference.call(inputs, function)
        for index, (leaf, one, other) in enumerate(zip(bundle.functions[function].outputs, got, wanted, strict=True)):
            is_state = function != "evaluate" and index < len(bundle.state)
            name = (leaf.name or "state") if is_state else f"metrics/{leaf.name}".rstrip("/")
            rtol = default_rtol({other.dtype, *reference.float_dtypes[function]}) if job.rtol is None else job.rtol
            comparisons.append(compare(stage, name, one, other, rtol))
        return got[: len(bundle.state)]

    state = run("init", "init", [np.asarray(jax.random.key_data(jax.random.key(seed)))])
    for step in range(1, steps + 1):
        state = run(f"step {step}", "step", state + _batch(job.batch, step - 1, bundle.batch))
    if job.evaluate and job.eval_batch:
        leaves = bundle.functions["evaluate"].inputs[len(state) :]
        run("evaluate", "evaluate", state + _batch(job.eval_batch, steps, leaves))
    return comparisons


def _batch(make_batch: Callable[[int], Any], step: int, leaves: Sequence[Leaf]) -> list[np.ndarray]:
    with user_code(f"making batch {step}"):
        arrays = {name: np.asarray(to_stored(leaf)) for name, leaf in named_leaves(make_batch(step)).items()}
    found = {name: (array.shape, jax.dtypes.canonicalize_dtype(array.dtype).name) for name, array in arrays.items()}
    if found != (expected := {leaf.name: (leaf.shape, leaf.dtype) for leaf in leaves}):
        raise BadInput(f"Batch {step} has {found}, but batch 0 has {expected}. Give every batch the same arrays.")
    return [arrays[leaf.name].astype(leaf.dtype, copy=False) for leaf in leaves]


@contextlib.contextmanager
def _on_workers(compiled: Compiled) -> Iterator[Call]:
    with Workers(compiled.bundle.engine) as workers:
        workers.load(compiled.bundle)
        yield workers.call


@contextlib.contextmanager
def _on_virtual_devices(compiled: Compiled) -> Iterator[Call]:
    meshes = {name: VirtualMesh(lowered.program, poison_padding) for name, lowered in compiled.functions.items()}
    yield lambda inputs, function: meshes[function](*inputs)


def _require_room(bundle: Bundle) -> None:
    state_bytes = sum(math.prod(leaf.shape) * np.dtype(leaf.dtype).itemsize for leaf in bundle.state)
    needed = STATE_COPIES * state_bytes + bundle.mesh.size * bundle.functions["step"].peak_bytes
    if needed > (memory := os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")):
        raise BadInput(
            f"A check runs the reference and all {bundle.mesh.size} devices on this machine. That needs at least "
            f"{needed / 1e9:,.1f} GB, and it has {memory / 1e9:,.1f} GB.\nCheck a scaled-down model on the same mesh."
        )
