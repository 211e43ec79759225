"""`meshcut.check` compiles a job, starts its mesh on this machine, and compares it with one device."""

import contextlib
import math
import os
from collections.abc import Iterator, Mapping
from dataclasses import replace
from typing import Any, Unpack

import numpy as np

from meshcut.api.arguments import resolve_job
from meshcut.api.checking.lockstep import MeshCall, compare_run
from meshcut.api.checking.result import CheckResult
from meshcut.api.plan_options import PlanOptions, compiler_options
from meshcut.backends.accelerator.stand_in import with_stand_ins
from meshcut.backends.executable import Bundle
from meshcut.backends.xla.virtual import VirtualMesh, poison_padding, virtual_devices
from meshcut.compiler import Compiled, Options, compile_job
from meshcut.errors import BadInput
from meshcut.frontend import Job, as_target
from meshcut.planner.explain.advice import unsplit_warnings
from meshcut.runtime import LocalPool

STATE_COPIES = 4
"""A check holds the state at least this many times: once before a step, and then on one device, on the workers,
and assembled from the workers' shards."""


def check(
    job: Any,
    mesh: Mapping[str, int] | None = None,
    *,
    steps: int = 1,
    seed: int = 0,
    devices: int | None = None,
    settings: Mapping[str, str] | None = None,
    virtual: bool = False,
    **options: Unpack[PlanOptions],
) -> CheckResult:
    """Runs a job on the mesh and on one device, and compares every leaf. The result is true if they agree.

    `job`, `mesh`, `devices`, `settings` and `options` are as for `meshcut.plan`. If the target is an accelerator,
    CPUs stand in for it: they run its plan with its lowering, but not with its kernels.

    Args:
        steps: How many steps to compare. `init` is always compared, and so is `evaluate` if the job has one.
        seed: The seed of the key that `init` gets.
        virtual: Whether to run the mesh on JAX's virtual CPU devices in this process, in place of worker processes.
    """
    chosen = compiler_options(options)
    return check_job(resolve_job(job, mesh, devices, settings, chosen), steps, seed, chosen, virtual)


def check_job(job: Job, steps: int, seed: int, options: Options, virtual: bool) -> CheckResult:
    """Compiles a job that is built already, and compares it with one device."""
    if steps < 0:
        raise BadInput(f"A check cannot take {steps} steps. Ask for 0 or more.")
    if virtual:
        virtual_devices(math.prod(job.mesh.values()))
    if virtual or options.target.accelerator:
        options = replace(options, cache=False)  # These run the per-device programs, which are not cached.
    compiled = compile_job(job, options)
    _require_enough_memory(compiled.bundle)
    on_mesh = _on_virtual_devices if virtual else _on_workers
    with on_mesh(compiled) as call, as_target(compiled.bundle.target.accelerator):
        return CheckResult(compiled.bundle, compare_run(job, compiled.bundle, call, steps, seed), _warnings(compiled))


def _warnings(compiled: Compiled) -> list[str]:
    """Returns a sentence for each operation that passes only because the model is scaled down."""
    return unsplit_warnings(op for planned in compiled.functions.values() for op in planned.problem.unsplit)


@contextlib.contextmanager
def _on_workers(compiled: Compiled) -> Iterator[MeshCall]:
    bundle = compiled.bundle
    if bundle.target.accelerator:
        bundle = with_stand_ins(bundle, {name: each.device_function for name, each in compiled.functions.items()})
    with LocalPool(bundle.engine) as workers:
        workers.load(bundle)
        yield workers.call


@contextlib.contextmanager
def _on_virtual_devices(compiled: Compiled) -> Iterator[MeshCall]:
    """Runs the mesh in this process, with padding set to NaN so that a rule which reads it fails the check."""
    meshes = {
        name: VirtualMesh(planned.program, poison_padding, target=planned.target, settings=planned.function.settings)
        for name, planned in compiled.functions.items()
    }
    yield lambda inputs, function: meshes[function](*inputs)


def _require_enough_memory(bundle: Bundle) -> None:
    state_bytes = sum(math.prod(leaf.shape) * np.dtype(leaf.dtype).itemsize for leaf in bundle.state)
    needed = STATE_COPIES * state_bytes + bundle.mesh.size * bundle.functions["step"].peak_bytes
    if needed > (memory := os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")):
        raise BadInput(
            f"A check runs the reference and all {bundle.mesh.size} devices on this machine. That needs at least "
            f"{needed / 1e9:,.1f} GB, and it has {memory / 1e9:,.1f} GB.\nCheck a scaled-down model on the same mesh."
        )
