"""Defines the command `meshcut check`, which compares a job on a mesh with the same job on one device."""

import json
import sys
from functools import partial
from typing import Annotated

import typer

from meshcut.cli import options as flags
from meshcut.cli.flag_groups import with_flag_group
from meshcut.cli.plan_flags import PlanFlags
from meshcut.errors import require_utf8


@with_flag_group(PlanFlags)
def check(
    given: PlanFlags,
    steps: Annotated[
        int | None,
        typer.Option(min=0, help="How many steps to compare, after init.", show_default="1, or 8 for PyTorch"),
    ] = None,
    seed: Annotated[int, typer.Option(help="The seed of the key that init gets.")] = 0,
    virtual: Annotated[
        bool, typer.Option("--virtual", help="Use virtual devices in this process, not workers.")
    ] = False,
    force_rewrites: Annotated[
        bool, typer.Option(help="Repeat the last step with each rewrite that the job could get at a larger size.")
    ] = True,
    every_leaf: Annotated[bool, typer.Option("--all", help="List every leaf, not only the worst.")] = False,
    as_json: flags.JsonOption = False,
) -> None:
    """Run a job on the mesh and on one device, and compare every leaf."""
    from meshcut.api.checking.check import check_job
    from meshcut.api.checking.table import print_check
    from meshcut.backends.jax.virtual import virtual_devices
    from meshcut.report.planning_progress import planning_progress
    from meshcut.sharding import Mesh

    require_utf8(str(given.job.resolve()))
    options = given.options()
    if virtual:  # JAX fixes its number of devices at first use, and importing the job's file may use it.
        virtual_devices(Mesh.of(flags.parse_mesh(given.mesh)).size if given.mesh else given.device_count() or 1)
    with planning_progress(say := partial(print, file=sys.stderr)):
        job, weights = given.load_job(), given.weights()
        result = check_job(job, steps, seed, options, virtual, force_rewrites, weights, say, given.load_job)
    print_check(result, every_leaf)
    if as_json:
        print(json.dumps(result.figures))
    raise typer.Exit(0 if result.passed else 1)
