"""Defines the command `meshcut plan`, which compiles a job and reports on its plan."""

import json
import sys
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from meshcut.cli import options as flags
from meshcut.cli.flag_groups import with_flag_group
from meshcut.cli.plan_flags import PlanFlags
from meshcut.errors import BadInput, DoesNotFit
from meshcut.report.planning_progress import planning_progress
from meshcut.storage.permissions import write_own_file

if TYPE_CHECKING:
    from meshcut.backends.executable import Bundle


@with_flag_group(PlanFlags)
def plan(
    given: PlanFlags,
    save: Annotated[Path | None, typer.Option(help="Write the plan here, for --plan.")] = None,
    html: Annotated[Path | None, typer.Option(help="Write a self-contained page about the plan here.")] = None,
    stablehlo: Annotated[Path | None, typer.Option(help="Write the StableHLO module here. See --target.")] = None,
    why: Annotated[list[str] | None, typer.Option(metavar="LEAF|FILE:LINE", help="Explain a sharding.")] = None,
    against: Annotated[str | None, typer.Option(metavar="MESH", help="Compare with the plan on this mesh.")] = None,
    program: Annotated[bool, typer.Option("--program", help="Print the per-device program.")] = False,
    dump: Annotated[Path | None, typer.Option(metavar="DIR", help="Write the graph after each pass here.")] = None,
    as_json: flags.JsonOption = False,
) -> None:
    """Compile a job without running it, and say whether it fits and what it sends."""
    for path in filter(None, (save, html, stablehlo)):
        if not path.parent.is_dir() or path.is_dir():
            raise BadInput(f"{path} cannot be written. Name a file in a folder that exists.")
    if len(given.device_counts()) > 1:
        if any((save, html, stablehlo, why, against, program, dump, given.replay)):
            raise BadInput("A list of --devices gives only a table. Give one number to look into a plan, or save it.")
        _compare_counts(given, as_json)
        return
    with planning_progress(is_prompt=True):
        from meshcut.api.arguments import plan_job
        from meshcut.compiler.dump import dump_stages
        from meshcut.report.plan import Plan, plan_with_advice

        options = given.options()
        found = plan_with_advice(lambda: plan_job(given.load_job(), options, given.weights()), given.job.name)
    answers = [found.why(array) for array in why or []]
    if against:
        other = plan_job(given.load_job(flags.parse_mesh(against)), options, given.weights())
        answers.append(found.compare(Plan(other, given.job.name)))
    if program:
        answers.append(found.text())
    print("\n\n".join(answers) or found)
    if save:
        found.save(save)
    if html:
        write_own_file(html, found.html().encode())
    if stablehlo:
        write_own_file(stablehlo, found.stablehlo().encode())
    if dump:
        dump_stages(found.compiled, dump)
    if as_json:
        print(json.dumps(found.compiled.figures | {"warnings": found.warnings}))


def _compare_counts(given: PlanFlags, as_json: bool) -> None:
    """Prints a row for each number of devices. The job is built for each, since it may depend on its mesh."""
    from meshcut.api.file_plan import FilePlan, Request
    from meshcut.api.in_child import JobFile
    from meshcut.report.device_counts import rows_for, table

    path, settings, file = str(given.job), flags.parse_settings(given.settings), JobFile.named(given.job)
    request = partial(Request, path, given.job.name, None, settings=settings, options=given.options())

    def bundle_for(devices: int) -> "Bundle":
        return FilePlan(request(devices=devices, weights=given.weights()), file).compiled.bundle

    rows = rows_for(given.device_counts(), bundle_for, partial(print, file=sys.stderr))
    if not any(row.bundle for row in rows):
        raise DoesNotFit("\n".join(f"On {row.devices:,} devices: {row.refusal}" for row in rows))
    print(table(rows))
    if as_json:
        print(json.dumps({"fits": True, "plans": [row.figures for row in rows]}))
