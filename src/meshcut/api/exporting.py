"""`meshcut.export` writes out a committed step, as the command of the same name does."""

from pathlib import Path
from typing import Any

from meshcut import checkpoint
from meshcut.checkpoint.formats.export import export_destination, export_safetensors
from meshcut.checkpoint.formats.orbax import export_orbax
from meshcut.storage import refuse_url


def export(run_dir: str | Path, out: str | Path, step: int | None = None, *, orbax: bool = False, **access: Any) -> int:
    """Writes a committed step as whole arrays, named by leaf, and returns the step's number.

    Args:
        run_dir: The run's directory.
        out: The safetensors file to write, or the directory if `orbax` is set.
        step: The step to export. By default it is the latest that is committed.
        orbax: Whether to write an Orbax checkpoint.
        access: Further arguments of `checkpoint.read_saved`, for a run whose shards are on several machines' disks.
    """
    refuse_url(run_dir)
    refuse_url(out)
    path = export_destination(Path(out))
    with checkpoint.read_saved(run_dir, step, **access) as reader:
        (export_orbax if orbax else export_safetensors)(reader, path)
    return reader.commit.step
