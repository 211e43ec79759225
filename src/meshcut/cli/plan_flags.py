"""Every flag that shapes a plan.

`plan`, `check` and `train` all take these from here, so the same flags give the same `plan_hash` in all three.
To add a flag, add a field to `PlanFlags` and pass it on in `option_fields`.
"""

from dataclasses import dataclass, replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from meshcut.cli.options import parse_mesh, parse_settings, read_file, read_links
from meshcut.errors import BadInput
from meshcut.target import Target
from meshcut.units import parse_cap

if TYPE_CHECKING:
    from meshcut.compiler import Options
    from meshcut.frontend import Job, JobSpec


def _flag(name: str, help: str, **more: Any) -> Any:
    return typer.Option(name, help=help, rich_help_panel="The job and its plan", **more)


@dataclass(frozen=True)
class PlanFlags:
    """The flags as they were typed. The methods parse them, and import the compiler only if they must."""

    job: Annotated[Path, typer.Argument(metavar="JOB", help="A Python file with build(mesh, **settings).")]
    mesh: Annotated[str | None, _flag("--mesh", "Axis sizes, such as data=64,model=8.")] = None
    devices: Annotated[int | None, _flag("--devices", "Let Meshcut choose a mesh of this size.")] = None
    settings: Annotated[list[str] | None, _flag("--set", "A setting for build().", metavar="KEY=VALUE")] = None
    memory: Annotated[str, _flag("--memory", "The cap on each device: 32GB, 256MiB, none, or the job's own.")] = "job"
    workers_per_machine: Annotated[
        int | None, _flag("--workers-per-machine", "Tells the planner how many workers share a machine.")
    ] = None
    links: Annotated[Path | None, _flag("--links", "A JSON file that describes the machines' links.")] = None
    engine: Annotated[str, _flag("--engine", "native or jax.")] = "native"
    replay: Annotated[Path | None, _flag("--plan", "Replay a plan from `meshcut plan --save`.")] = None

    def option_fields(self) -> dict[str, Any]:
        """Returns the fields of the compiler's options, apart from the engine."""
        return {"memory": parse_cap(self.memory), "target": self._links(), "replay": read_file(self.replay, "--plan")}

    def options(self) -> "Options":
        """Returns the compiler's options."""
        from meshcut.compiler import Options

        return Options(engine=self.engine, **self.option_fields())

    def mesh_sizes(self) -> dict[str, int]:
        """Returns the mesh that --mesh gives, or searches for the best one with --devices."""
        if (self.mesh is None) == (self.devices is None):
            raise BadInput("Say where to run with one of --mesh data=4,model=2 and --devices 8.")
        if self.devices is None:
            return parse_mesh(self.mesh or "")
        from meshcut.compiler import choose_mesh

        return choose_mesh(self._job_spec(), self.devices, replace(self.options(), replay=None))

    def load_job(self, mesh: dict[str, int] | None = None) -> "Job":
        """Builds the job, by default for the mesh that the flags give."""
        from meshcut.frontend import load_job

        return load_job(self._job_spec(), mesh or self.mesh_sizes())

    def _job_spec(self) -> "JobSpec":
        from meshcut.frontend import JobSpec

        return JobSpec(str(self.job.absolute()), parse_settings(self.settings))

    def _links(self) -> Target:
        per_machine = self.workers_per_machine
        if per_machine is None:
            return read_links(self.links)
        if per_machine < 1:
            raise BadInput(f"--workers-per-machine is {per_machine}. It must be at least 1.")
        if self.links is None:
            return Target.for_machines(per_machine)
        return replace(read_links(self.links), devices_per_machine=per_machine)
