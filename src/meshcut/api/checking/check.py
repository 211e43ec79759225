"""`meshcut.check`: does the partitioned job compute what one device would?"""

import contextlib
import math
import os
from collections.abc import Iterator, Mapping
from dataclasses import asdict, dataclass, replace
from typing import Any

import numpy as np

from meshcut.api.arguments import job_from
from meshcut.api.checking.comparison import Comparison
from meshcut.api.checking.lockstep import MeshCall, compare_run
from meshcut.backends.executable import Bundle
from meshcut.backends.xla.virtual import VirtualMesh, poison_padding, virtual_devices
from meshcut.compiler import Compiled, Options, compile_job
from meshcut.errors import BadInput
from meshcut.frontend import Job
from meshcut.runtime import LocalPool
from meshcut.target import Target
from meshcut.units import parse_cap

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
                "docs/tolerances.md says what is allowed, and how to find the cause.",
            ]
        return "\n".join([*lines, *self._notes()])

    def _notes(self) -> Iterator[str]:
        """Yields what limits the verdict."""
        passed = [each for each in self.comparisons if each.passed]
        if noisy := [each for each in passed if each.noise and not each.inconclusive]:
            yield f"Note: {_some(noisy)} missed the tolerance, but rounding alone moves them as far on one device."
        judged = {each.leaf for each in self.comparisons if each.stage != "init" and not each.inconclusive}
        if inconclusive := [each for each in passed if each.inconclusive and each.leaf not in judged]:
            yield f"Note: {_some(inconclusive)} changed by no more than rounding, so a fault in them would not be seen."
        if spoilt := next((each for each in self.comparisons if each.not_finite), None):
            yield f'Note: "{spoilt.leaf}" holds NaN or infinity after {spoilt.stage}, on one device too.'

    @property
    def figures(self) -> dict[str, Any]:
        """What `--json` prints. JSON has no infinity, so such an error is null."""
        leaves = [
            asdict(each)
            | {"error": each.error if math.isfinite(each.error) else None}
            | {"allowed": each.allowed, "passed": each.passed}
            for each in self.comparisons
        ]
        return self.bundle.figures | {"passed": self.passed, "leaves": leaves}


def _some(comparisons: list[Comparison]) -> str:
    first, *others = dict.fromkeys(each.leaf for each in comparisons)
    return f'"{first}"' + (f" and {len(others)} more" if others else "")


def check(
    job: Any,
    mesh: Mapping[str, int] | None = None,
    *,
    steps: int = 1,
    seed: int = 0,
    devices: int | None = None,
    settings: Mapping[str, str] | None = None,
    memory: int | str | None = "job",
    target: Target = Target(),
    engine: str = "native",
    virtual: bool = False,
) -> CheckResult:
    """Runs init, `steps` steps and any evaluation, on worker processes or on `virtual` devices in this process.

    The job and its mesh are given as for `meshcut.plan`.
    """
    options = Options(parse_cap(memory), target, engine)
    return check_job(job_from(job, mesh, devices, settings, options), steps, seed, options, virtual)


def check_job(job: Job, steps: int, seed: int, options: Options, virtual: bool) -> CheckResult:
    """Compiles a job that is built already, and compares it with one device."""
    if steps < 0:
        raise BadInput(f"A check cannot take {steps} steps. Ask for 0 or more.")
    if virtual:
        virtual_devices(math.prod(job.mesh.values()))
        options = replace(options, cache=False)  # The cache keeps executables, and these run programs.
    compiled = compile_job(job, options)
    _require_room(compiled.bundle)
    with (_on_virtual_devices if virtual else _on_workers)(compiled) as call:
        return CheckResult(compiled.bundle, compare_run(job, compiled.bundle, call, steps, seed))


@contextlib.contextmanager
def _on_workers(compiled: Compiled) -> Iterator[MeshCall]:
    with LocalPool(compiled.bundle.engine) as workers:
        workers.load(compiled.bundle)
        yield workers.call


@contextlib.contextmanager
def _on_virtual_devices(compiled: Compiled) -> Iterator[MeshCall]:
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
