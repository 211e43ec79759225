"""Puts the `meshcut` command together from its subcommands, and turns their errors into exit codes.

Only the subcommand that is asked for is imported, and it imports JAX only when it needs it, so all start quickly.
"""

import functools
import gc
import importlib
import inspect
import json
import os
import sys
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any

import typer

from meshcut import __version__
from meshcut.cli.flag_groups import set_parameters
from meshcut.errors import DoesNotFit, IgnoredAnnotation, MeshcutError, naming_other_encodings
from meshcut.rpc import trust
from meshcut.storage.kinds import refuse_url, rehearse
from meshcut.support.logs import show_logs
from meshcut.system import orphans
from meshcut.system.processes import open_standard_streams
from meshcut.system.streams import drop_unwritable_output

COMMANDS = {
    "plan": "plan",
    "check": "check",
    "train": "train",
    "eval": "inspecting",
    "replay": "inspecting",
    "export": "export",
    "tokenize": "tokenize",
    "agent": "agent",
    "serve": "export",
    "etcd": "etcd",
    "restore": "storage",
    "init": "storage",
    "submit": "submit",
    "status": "status",
    "profile": "profile",
    "calibrate": "calibrate",
    "doctor": "doctor",
}
"""Maps each subcommand to the module of this package that defines a function of the same name."""


def _print_version(is_asked_for: bool) -> None:
    if is_asked_for:
        print(f"meshcut {__version__}")
        raise typer.Exit


def _meshcut(
    _: Annotated[bool, typer.Option("--version", callback=_print_version, help="Print the version.")] = False,
) -> None:
    """Run a single-device JAX training step across many machines."""


def _with_common_flags(command: Callable[..., Any]) -> Callable[..., Any]:
    """Returns the command with the flags that all commands take. It also refuses a URL in place of any path."""

    @functools.wraps(command)
    def run(verbose: bool, trust_network: bool, rehearsal: bool, **given: Any) -> Any:
        for path in (value for value in given.values() if isinstance(value, Path)):
            refuse_url(path)
        if verbose:
            show_logs()
        if trust_network:
            trust.trust_network()
        if rehearsal:
            rehearse()
        return command(**given)

    flags = {
        "verbose": typer.Option("--verbose", "-v", help="Log what Meshcut is doing to standard error."),
        "trust_network": typer.Option("--trust-network", help="Accept ports that obey anyone who can reach them."),
        "rehearsal": typer.Option("--rehearsal", help="Accept storage that would not survive, such as memory."),
    }
    common = [
        inspect.Parameter(name, inspect.Parameter.KEYWORD_ONLY, default=False, annotation=Annotated[bool, flag])
        for name, flag in flags.items()
    ]
    return set_parameters(run, [*inspect.signature(command).parameters.values(), *common])


def _shorten_own_warnings() -> None:
    """Shows Meshcut's own warnings without Python's file and line, because their text names the user's own line."""
    standard = warnings.formatwarning

    def format_warning(message: Any, category: type[Warning], *place: Any, **more: Any) -> str:
        is_own = issubclass(category, IgnoredAnnotation)
        return f"warning: {message}\n" if is_own else standard(message, category, *place, **more)

    warnings.formatwarning = format_warning


def run_command() -> None:
    """Runs the command line. A MeshcutError becomes its message and its exit code, with no traceback."""
    open_standard_streams()
    orphans.end_at_exit()
    # The compiler works from shapes alone. It must not claim an accelerator that a worker needs.
    os.environ["JAX_PLATFORMS"] = "cpu"
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # Otherwise importing NumPy spins a thread on every core.
    _shorten_own_warnings()
    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
    app.callback()(_meshcut)
    asked_for = [name for name in sys.argv[1:2] if name in COMMANDS]
    if asked_for and asked_for[0] in ("train", "agent", "etcd", "serve"):
        drop_unwritable_output()
    if asked_for == ["plan"]:
        gc.disable()  # It would scan a large model's graphs for seconds, just before the process ends.
    for name in asked_for or COMMANDS:
        module = importlib.import_module(f"meshcut.cli.{COMMANDS[name]}")
        app.command(name, context_settings=getattr(module, "CONTEXT_SETTINGS", None))(
            _with_common_flags(getattr(module, name))
        )
    try:
        with naming_other_encodings():
            app()
    except MeshcutError as error:
        print(error, file=sys.stderr)
        if isinstance(error, DoesNotFit) and "--json" in sys.argv:
            print(json.dumps({"fits": False}))
        sys.exit(error.exit_code)
    finally:
        gc.freeze()  # Otherwise Python spends a quarter of a second collecting JAX's objects as it exits.
