"""meshcut plan"""

import json
from pathlib import Path
from typing import Annotated

import typer

from meshcut.cli import options as flags


def plan(
    job: flags.JobFile,
    mesh: flags.MeshOption = None,
    devices: flags.DevicesOption = None,
    settings: flags.SetOption = None,
    memory: flags.MemoryOption = None,
    links: flags.LinksOption = None,
    engine: flags.EngineOption = "native",
    replay: flags.PlanOption = None,
    save: Annotated[Path | None, typer.Option(help="Write the plan here, for --plan.")] = None,
    program: Annotated[bool, typer.Option("--program", help="Print the per-device program.")] = False,
    as_json: flags.JsonOption = False,
) -> None:
    """Compile a job without running it, and say whether it fits and what it sends."""
    from meshcut.compiler import compile_job
    from meshcut.job import load_job

    options = flags.compiler_options(memory, links, engine, replay)
    compiled = compile_job(load_job(*flags.job_and_mesh(job, settings, mesh, devices, options)), options)
    if save:
        save.write_bytes(compiled.plan_file)
    if program:
        print(compiled.text())
    if as_json:
        print(json.dumps(compiled.bundle.figures))
