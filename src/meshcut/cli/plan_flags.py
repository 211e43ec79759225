"""Defines every flag that shapes a plan.

`plan`, `check` and `train` all take these from here, so the same flags give the same `plan_hash` in all three.
To add a flag, add a field to `PlanFlags` and pass it on to the Python API's `PlanOptions`.
"""

import re
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from meshcut.api.plan_options import PlanOptions, compiler_options, engine_of, option_fields
from meshcut.cli.options import parse_mesh, parse_settings, parse_xla_options, read_file
from meshcut.errors import BadInput
from meshcut.hardware.catalogue import TARGETS, find_target, read_target
from meshcut.job.weights import Weights, parse_sources

if TYPE_CHECKING:
    from meshcut.compiler import Options
    from meshcut.job import Job, JobSpec


def _flag(name: str, help: str, **more: Any) -> Any:
    return typer.Option(name, help=help, rich_help_panel="The job and its plan", **more)


def _weights(name: str, help: str, metavar: str) -> Any:
    return typer.Option(name, help=help, metavar=metavar, rich_help_panel="Initial weights (each may be repeated)")


@dataclass(frozen=True)
class PlanFlags:
    """The job and the flags that shape its plan, as they were typed. The methods parse them."""

    job: Annotated[Path, typer.Argument(metavar="JOB", help="A Python file with build(mesh, **settings).")]
    mesh: Annotated[str | None, _flag("--mesh", "Axis sizes, such as data=64,model=8.")] = None
    devices: Annotated[
        str | None, _flag("--devices", "Let Meshcut choose a mesh of this size. `plan` takes a list too.", metavar="N")
    ] = None
    settings: Annotated[list[str] | None, _flag("--set", "A setting for build().", metavar="KEY=VALUE")] = None
    memory: Annotated[str, _flag("--memory", "The cap on each device: 32GB, 256MiB, none, or the job's own.")] = "job"
    workers_per_machine: Annotated[
        int | None, _flag("--workers-per-machine", "Tells the planner how many workers share a machine.")
    ] = None
    target: Annotated[
        str | None, _flag("--target", f"The hardware: {', '.join(TARGETS)}, or a JSON file.", metavar="NAME|FILE")
    ] = None
    links: Annotated[Path | None, _flag("--links", "A JSON file that describes the machines' links.")] = None
    as_written: Annotated[bool, _flag("--as-written", "Never fuse, recompute, tile or pipeline.")] = False
    microbatches: Annotated[
        int | None, _flag("--microbatches", "Run the batch as this many microbatches, with the same result.")
    ] = None
    stages: Annotated[int | None, _flag("--stages", "Run the layers as a pipeline of this many stages.")] = None
    engine: Annotated[str | None, _flag("--engine", "native, which is the default on CPUs, or jax.")] = None
    ignore_constraints: Annotated[
        bool, _flag("--ignore-constraints", "Ignore the sharding constraints in the model's code.")
    ] = False
    xla_options: Annotated[
        list[str] | None, _flag("--xla-option", "An option for an accelerator's compiler.", metavar="NAME=VALUE")
    ] = None
    attention: Annotated[
        str | None, _flag("--attention", "The kernel on GPUs: auto, cudnn, exact or loop.", metavar="KERNEL")
    ] = None
    replay: Annotated[Path | None, _flag("--plan", "Replay a plan from `meshcut plan --save`.")] = None
    init_from: Annotated[
        list[str] | None, _weights("--init-from", "Start from safetensors or Orbax weights.", "[PREFIX=]PATH|none")
    ] = None
    rename: Annotated[list[str] | None, _weights("--rename", "Change the names in the weights.", "REGEX=TEXT")] = None
    ignore_weights: Annotated[
        list[str] | None, _weights("--ignore-weights", "Load no array whose name there matches.", "REGEX")
    ] = None

    def weights(self) -> tuple[Weights, ...]:
        """Returns the sources of weights that the flags give."""
        sources = [] if self.init_from == ["none"] else self.init_from
        return parse_sources(sources, self.rename or (), self.ignore_weights or ())

    def option_fields(self) -> dict[str, Any]:
        """Returns the compiler's options other than the engine, as a dict, without importing the compiler."""
        return option_fields(self._plan_options())

    def engine_name(self) -> str:
        """Returns the engine that the flags choose, without importing the compiler."""
        return engine_of(self._plan_options())

    def options(self) -> "Options":
        """Returns the compiler's options."""
        return compiler_options(self._plan_options())

    def device_counts(self) -> list[int]:
        """Returns the numbers that --devices gives, which are none if the mesh is given instead."""
        if (self.mesh is None) == (self.devices is None):
            raise BadInput("Say where to run with one of --mesh data=4,model=2 and --devices 8.")
        if self.devices is not None and not re.fullmatch(r" *-?\d{1,9} *(, *-?\d{1,9} *)*", self.devices):
            raise BadInput(f'--devices is "{self.devices}". Give a number such as 64, or to `plan` a list: 64,128,256.')
        return list(dict.fromkeys(map(int, self.devices.split(",")))) if self.devices else []

    def device_count(self) -> int | None:
        """Returns the one number that --devices gives."""
        counts = self.device_counts()
        if len(counts) > 1:
            raise BadInput(f"--devices is {self.devices}, but only `meshcut plan` compares several. Give one number.")
        return counts[0] if counts else None

    def mesh_sizes(self) -> dict[str, int]:
        """Returns the mesh that --mesh gives, or searches for the best one with --devices."""
        return parse_mesh(self.mesh or "") if self.device_count() is None else dict(self.load_job().mesh)

    def load_job(self, mesh: dict[str, int] | None = None) -> "Job":
        """Builds the job, by default for the mesh that the flags give."""
        from meshcut.compiler import job_on_best_mesh
        from meshcut.job import load_job

        devices = None if mesh else self.device_count()
        if devices is None:
            return load_job(self._job_spec(), mesh or self.mesh_sizes())
        return job_on_best_mesh(self._job_spec(), devices, replace(self.options(), replay=None))

    def _job_spec(self) -> "JobSpec":
        from meshcut.compiler import accelerator_of
        from meshcut.job import JobSpec

        accelerator = accelerator_of(self.options())
        return JobSpec(str(self.job.absolute()), parse_settings(self.settings), accelerator=accelerator)

    def _plan_options(self) -> PlanOptions:
        return PlanOptions(
            memory=self.memory,
            workers_per_machine=self.workers_per_machine,
            target=read_target(self.links, find_target(self.target or "cpu")) if self.links else self.target,
            as_written=self.as_written,
            microbatches=self.microbatches,
            stages=self.stages,
            engine=self.engine,
            ignore_constraints=self.ignore_constraints,
            compiler_options=parse_xla_options(self.xla_options),
            attention=self.attention,
            replay=read_file(self.replay, "--plan"),
        )
