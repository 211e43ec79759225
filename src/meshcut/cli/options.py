"""Parses the values of flags, and defines the single flags that several commands share. See also plan_flags.py."""

import json
import signal
import sys
from pathlib import Path
from typing import Annotated

import typer

from meshcut.errors import BadInput
from meshcut.sharding import Mesh
from meshcut.storage import carried

EngineOption = Annotated[str | None, typer.Option("--engine", help="native, the default on CPUs, or jax.")]
JsonOption = Annotated[bool, typer.Option("--json", help="End standard output with one JSON object.")]


def parse_mesh(text: str) -> dict[str, int]:
    """Parses the value of --mesh, such as "data=64,model=8", into axis sizes."""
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
    """Parses the values of --set, such as "size=full", into the keyword arguments of a job's `build`."""
    if bad := next((setting for setting in settings or [] if "=" not in setting[1:]), None):
        raise BadInput(f'--set has "{bad}", which is not a setting. Write it like --set size=full.')
    return {key: value for key, _, value in (setting.partition("=") for setting in settings or [])}


def parse_xla_options(given: list[str] | None) -> dict[str, bool | int | float | str]:
    """Parses the values of --xla-option, which are spelled as in XLA_FLAGS. A name alone means true."""
    options: dict[str, bool | int | float | str] = {}
    for name, equals, text in (each.removeprefix("--").partition("=") for each in given or []):
        try:
            value = json.loads(text.lower()) if equals else True
        except ValueError:
            value = text
        options[name] = value if isinstance(value, int | float) else text
    return options


def read_file(path: Path | None, flag: str) -> bytes | None:
    """Returns the contents of the file that a flag names, or None if the flag was not given."""
    if path is None:
        return None
    try:
        return carried.read_named(path)
    except OSError as error:
        raise BadInput(f"{flag} {path} cannot be read: {error.strerror}. Check the path.") from None


def exit_by_exception_on_signals() -> None:
    """Makes SIGTERM and SIGHUP raise SystemExit, which lets a command delete what it has half written."""
    for number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(number) is signal.SIG_DFL:
            signal.signal(number, lambda received, _: sys.exit(128 + received))
