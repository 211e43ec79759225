"""`meshcut.export`: the command of the same name, from Python."""

from pathlib import Path
from typing import Any

from meshcut import checkpoint
from meshcut.checkpoint.formats.export import export_destination, export_safetensors
from meshcut.checkpoint.formats.orbax import export_orbax


def export(run_dir: str | Path, out: str | Path, step: int | None = None, *, orbax: bool = False, **access: Any) -> int:
    """Writes a committed step as whole arrays, by leaf name, and returns its number. By default it is the latest.

    `access` is for a run on several machines' own disks: the other arguments of `checkpoint.read_saved`.
    """
    path = export_destination(Path(out))
    with checkpoint.read_saved(run_dir, step, **access) as reader:
        (export_orbax if orbax else export_safetensors)(reader, path)
    return reader.commit.step
