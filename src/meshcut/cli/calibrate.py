"""`meshcut calibrate`."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from meshcut.cli import agent as flags
from meshcut.cli.flag_groups import with_flag_group
from meshcut.cli.trial_flags import NEW_RUN_DIR, TrialFlags
from meshcut.deploy.roles import say
from meshcut.errors import BadInput
from meshcut.storage.permissions import write_own_file


@with_flag_group(TrialFlags)
def calibrate(
    where: TrialFlags,
    out: Annotated[Path, typer.Argument(metavar="OUT.json", help="Give it to --links when you plan or train.")],
    workers_per_machine: Annotated[int, typer.Option(min=1, help="As many as your jobs will run on each.")],
    machines: Annotated[int, typer.Option(min=1, help="On all but this one, start `meshcut agent`.")] = 1,
    run_dir: Annotated[Path | None, flags.flag(NEW_RUN_DIR, metavar="DIR")] = None,
) -> None:
    """Measure how fast the machines compute and communicate, for the planner."""
    from meshcut.diagnose import calibration

    where.check(machines, run_dir)
    if out.is_dir() or not out.parent.is_dir():
        raise BadInput(f"{out} cannot be written. Name a file in a folder that exists.")
    with where.place("calibrate", run_dir, workers_per_machine) as (directory, cluster):
        links = calibration.calibrate(machines, workers_per_machine, Path(directory), cluster, say)
    text = msgspec.json.format(msgspec.json.encode(links)).decode()
    write_own_file(out, f"{text}\n".encode())
    print(text)
