"""The command `meshcut profile`, which traces the next steps of a run that is going."""

import sys
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from meshcut.cli.options import exit_by_exception_on_signals
from meshcut.commits import storage_of
from meshcut.report.trace import tracing_to
from meshcut.runtime.history.profiles import ask_for_timeline


def profile(
    run_dir: Annotated[str, typer.Argument(metavar="DIR", help="The directory or URL of a run that is going.")],
    out: Annotated[Path, typer.Argument(help="The timeline to write, for Perfetto.")] = Path("trace.json.gz"),
    steps: Annotated[int | None, typer.Option(min=1, help="How many. By default 20, or fewer on a large mesh.")] = None,
) -> None:
    """Write a timeline of a running job's next steps, and name its slowest worker. The run does not pause."""
    exit_by_exception_on_signals()
    tracing = tracing_to(out, None, print)
    with (storage := storage_of(run_dir)).reading():
        tracing.deliver(ask_for_timeline(storage, steps, partial(print, file=sys.stderr)))
