"""meshcut plan"""

import json
from pathlib import Path
from typing import Annotated

import typer

from meshcut.cli import options as flags
from meshcut.errors import BadInput


def plan(
    job: flags.JobFile,
    mesh: flags.MeshOption = None,
    devices: flags.DevicesOption = None,
    settings: flags.SetOption = None,
    memory: flags.MemoryOption = "job",
    links: flags.LinksOption = None,
    engine: flags.EngineOption = "native",
    replay: flags.PlanOption = None,
    save: Annotated[Path | None, typer.Option(help="Write the plan here, for --plan.")] = None,
    html: Annotated[Path | None, typer.Option(help="Write a self-contained page about the plan here.")] = None,
    stablehlo: Annotated[Path | None, typer.Option(help="Write the per-device program here, for accelerators.")] = None,
    why: Annotated[list[str] | None, typer.Option(metavar="LEAF|FILE:LINE", help="Explain a layout.")] = None,
    against: Annotated[str | None, typer.Option(metavar="MESH", help="Compare with the plan on this mesh.")] = None,
    program: Annotated[bool, typer.Option("--program", help="Print the per-device program.")] = False,
    as_json: flags.JsonOption = False,
) -> None:
    """Compile a job without running it, and say whether it fits and what it sends."""
    from meshcut.compiler import compile_job
    from meshcut.job import load_job
    from meshcut.report.plan import Plan

    for path in filter(None, (save, html, stablehlo)):
        if not path.parent.is_dir() or path.is_dir():
            raise BadInput(f"{path} cannot be written. Name a file in a folder that exists.")
    options = flags.compiler_options(memory, links, engine, replay)
    spec, sizes = flags.job_and_mesh(job, settings, mesh, devices, options)
    found = Plan(compile_job(load_job(spec, sizes), options), job.name)
    answers = [found.why(array) for array in why or []]
    if against:
        answers.append(found.compare(Plan(compile_job(load_job(spec, flags.parse_mesh(against)), options), job.name)))
    if program:
        answers.append(found.text())
    print("\n\n".join(answers) or found)
    if save:
        found.save(save)
    if html:
        html.write_text(found.html())
    if stablehlo:
        stablehlo.write_text(found.stablehlo())
    if as_json:
        print(json.dumps(found.compiled.bundle.figures | {"warnings": found.warnings}))
