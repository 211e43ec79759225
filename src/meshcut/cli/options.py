"""The flags that several commands share."""

from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from meshcut.errors import BadInput
from meshcut.layout import Links, Mesh
from meshcut.layout.units import parse_cap

if TYPE_CHECKING:
    from meshcut.compiler import Options
    from meshcut.job import JobSpec

JobFile = Annotated[Path, typer.Argument(metavar="JOB", help="A Python file with build(mesh, **settings).")]
MeshOption = Annotated[str | None, typer.Option("--mesh", help="Axis sizes, such as data=64,model=8.")]
DevicesOption = Annotated[int | None, typer.Option("--devices", help="Let Meshcut choose a mesh of this size.")]
SetOption = Annotated[list[str] | None, typer.Option("--set", metavar="KEY=VALUE", help="A setting for build().")]
MemoryOption = Annotated[str, typer.Option(help="The cap on each device: 32GB, 256MiB, none, or the job's own.")]
LinksOption = Annotated[Path | None, typer.Option("--links", help="A JSON file that describes the machines' links.")]
EngineOption = Annotated[str, typer.Option("--engine", help="native or jax.")]
PlanOption = Annotated[Path | None, typer.Option("--plan", help="Replay a plan from `meshcut plan --save`.")]
JsonOption = Annotated[bool, typer.Option("--json", help="End standard output with one JSON object.")]


def parse_mesh(text: str) -> dict[str, int]:
    sizes: dict[str, int] = {}
    for axis in text.split(","):
        name, _, size = (word.strip() for word in axis.partition("="))
        if not name or not size.isdecimal():
            raise BadInput(f'--mesh has "{axis}", which is not an axis and its size. Write it like data=64,model=8.')
        if name in sizes:
            raise BadInput(f'--mesh names the axis "{name}" twice. Give each axis once.')
        sizes[name] = int(size)
    return Mesh.of(sizes).sizes


def parse_settings(settings: list[str] | None) -> dict[str, str]:
    if bad := next((setting for setting in settings or [] if "=" not in setting[1:]), None):
        raise BadInput(f'--set has "{bad}", which is not a setting. Write it like --set size=full.')
    return {key: value for key, _, value in (setting.partition("=") for setting in settings or [])}


def read_links(path: Path | None) -> Links:
    try:
        given = msgspec.json.decode(read_file(path, "--links") or b"{}", type=dict[str, Any])
        _refuse_unknown_fields(given, msgspec.to_builtins(Links()))
        return msgspec.convert(given, Links)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise BadInput(f"{path} does not describe links: {error}. docs/planner.md has an example.") from None


def _refuse_unknown_fields(given: dict[str, Any], known: dict[str, Any]) -> None:
    for name, value in given.items():
        if name not in known:
            raise ValueError(f'"{name}" is not one of {", ".join(known)}')
        if isinstance(value, dict) and isinstance(known[name], dict):
            _refuse_unknown_fields(value, known[name])


def read_file(path: Path | None, flag: str) -> bytes | None:
    try:
        return path.read_bytes() if path else None
    except OSError as error:
        raise BadInput(f"{flag} {path} cannot be read: {error.strerror}. Check the path.") from None


def compiler_options(memory: str, links: Path | None, engine: str = "native", plan: Path | None = None) -> "Options":
    from meshcut.compiler import Options

    return Options(parse_cap(memory), read_links(links), engine, replay=read_file(plan, "--plan"))


def job_and_mesh(
    job: Path, settings: list[str] | None, mesh: str | None, devices: int | None, options: "Options"
) -> tuple["JobSpec", dict[str, int]]:
    from meshcut.compiler import choose_mesh
    from meshcut.job import JobSpec

    spec = JobSpec(str(job.absolute()), parse_settings(settings))
    if mesh is not None and devices is None:
        return spec, parse_mesh(mesh)
    if devices is not None and mesh is None:
        return spec, choose_mesh(spec, devices, replace(options, replay=None))
    raise BadInput("Say where to run with one of --mesh data=4,model=2 and --devices 8.")
