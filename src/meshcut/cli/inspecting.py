"""The commands `meshcut eval` and `meshcut replay`, which look into a run and change nothing of it."""

import dataclasses
import json
import sys
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Annotated, Any

import typer

from meshcut.api.inspecting import choices_for, replay_here, show
from meshcut.api.plan_options import option_fields
from meshcut.cli import agent as machines
from meshcut.cli import options as flags
from meshcut.cli.flag_groups import with_flag_group
from meshcut.cli.plan_flags import PlanFlags
from meshcut.project.command import copy_for_good
from meshcut.report.planning_progress import planning_progress
from meshcut.rpc import Address
from meshcut.runtime.launch.inspecting.evaluating import evaluate
from meshcut.runtime.launch.inspecting.scratch import Subject


@dataclass(frozen=True)
class MachineFlags(machines.ThisMachine):
    """The flags with which other machines take part."""

    scratch_dir: Annotated[
        str | None, machines.flag("A new directory, which is the agents' --run-dir.", metavar="DIR")
    ] = None
    listen: Annotated[str, machines.flag("Where agents reach this command.", metavar="HOST:PORT")] = "127.0.0.1:0"
    secret_file: machines.SecretFile = None
    workers: Annotated[int | None, machines.flag("On this machine. By default, all.")] = None

    def subject(self, job: Path, run_dir: str | None, settings: list[str] | None, choices: dict[str, Any]) -> Subject:
        """Returns what is looked into, and where."""
        cluster = self.cluster(listen=Address.parse(self.listen), secret_file=self.secret_file, workers=self.workers)
        return Subject(job, run_dir, flags.parse_settings(settings), cluster, self.scratch_dir, choices)


@with_flag_group(MachineFlags)
@with_flag_group(PlanFlags)
def eval(
    given: PlanFlags,
    where: MachineFlags,
    run_dir: Annotated[str | None, typer.Option(metavar="DIR", help="The run. Without one, give --mesh.")] = None,
    step: Annotated[int | None, typer.Option(help="A kept commit. By default, the latest.")] = None,
    as_json: flags.JsonOption = False,
) -> None:
    """Run the job's evaluations on a commit, or on the weights of --init-from. Flags default to the run's."""
    copy_for_good(str(given.job))
    mesh = given.mesh_sizes() if given.mesh or given.devices else None
    choices = choices_for(given.option_fields(), given.engine_name(), mesh, given.weights())
    with planning_progress(partial(print, file=sys.stderr)):
        result = evaluate(where.subject(given.job, run_dir, given.settings, choices), step, show)
    lines = [f"Evaluation of step {result.step}:", *(f"  {name}  {_shown(x)}" for name, x in result.metrics.items())]
    print(json.dumps(dataclasses.asdict(result)) if as_json else "\n".join(lines))


def _shown(metric: Any) -> Any:
    """Only names a histogram, an image or a text, whose encoding may fill many screens."""
    return f"({next(iter(metric))}; see --json)" if isinstance(metric, dict) else metric


@with_flag_group(MachineFlags)
def replay(
    where: MachineFlags,
    job: Annotated[Path, typer.Argument(metavar="JOB", help="The run's Python file.")],
    run_dir: Annotated[str, typer.Option(metavar="DIR", help="The run's directory or URL.")],
    step: Annotated[int | None, typer.Option(help="By default, that of the NaN, or else the latest commit.")] = None,
    settings: Annotated[
        list[str] | None, typer.Option("--set", metavar="KEY=VALUE", help="A setting, besides the run's own.")
    ] = None,
    save: Annotated[
        list[str] | None, typer.Option(metavar="NAME|FILE:LINE", help="A value of the step to write to --out.")
    ] = None,
    out: Annotated[str | None, typer.Option(metavar="FILE", help="The safetensors file for --save.")] = None,
    memory: Annotated[str, typer.Option(help="The cap on each device.", show_default="the run's")] = "job",
    as_json: flags.JsonOption = False,
) -> None:
    """Run a step again from the commit before it, compare the bits, and trace a NaN to the line that made it."""
    copy_for_good(str(job))
    subject = where.subject(job, run_dir, settings, choices_for(option_fields({"memory": memory})))
    with planning_progress(partial(print, file=sys.stderr)):
        result = replay_here(subject, step, save or (), out, show)
    print(f"Saved {', '.join(save)} in {out}.\n{result.message}" if save else result.message)
    if as_json:
        print(json.dumps(dataclasses.asdict(result)))
    raise typer.Exit(0 if result.passed else 1)
