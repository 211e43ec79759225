"""`meshcut.export` writes out a committed step, as the command of the same name does."""

from pathlib import Path
from typing import Any

from meshcut import checkpoint
from meshcut.checkpoint.etcd_settings import remembered_etcd
from meshcut.checkpoint.formats.export import export_destination, export_safetensors
from meshcut.checkpoint.formats.huggingface import export_huggingface, read_model_folder
from meshcut.checkpoint.formats.orbax import export_orbax
from meshcut.checkpoint.formats.selection import FLOAT_DTYPES, Selection
from meshcut.errors import BadInput
from meshcut.storage import refuse_url
from meshcut.weights import Patterns, Renamings


def export(
    run_dir: str | Path,
    out: str | Path,
    step: int | None = None,
    *,
    orbax: bool = False,
    huggingface: bool = False,
    dtype: str | None = None,
    only: Patterns = (),
    rename: Renamings = (),
    **access: Any,
) -> int:
    """Writes a committed step as whole arrays, named by leaf, and returns the step's number.

    Args:
        run_dir: The run's directory.
        out: The safetensors file to write, or the directory if `orbax` or `huggingface` is set.
        step: The step to export. By default it is the latest that is committed.
        orbax: Whether to write an Orbax checkpoint.
        huggingface: Whether to write a PyTorch job's model, with no optimizer, as a folder for `from_pretrained`.
        dtype: The dtype to which floats are rounded, such as "bfloat16". By default each keeps its own.
        only: Regular expressions. If any is given, a leaf is written only if its name matches one.
        rename: Regular expressions and their replacements, which are applied in turn to the names that are written.
        access: Further arguments of `checkpoint.read_saved`, for a run whose shards are on several machines' disks.
    """
    refuse_url(run_dir)
    refuse_url(out)
    if huggingface and (orbax or only or rename):
        raise BadInput(
            "--huggingface writes the whole model, so --orbax, --only and --rename do not apply. Leave one out."
        )
    if dtype and dtype not in FLOAT_DTYPES:
        raise BadInput(f"An export cannot round floats to {dtype}. Give --dtype one of {', '.join(FLOAT_DTYPES)}.")
    path = export_destination(Path(out))
    with checkpoint.read_saved(run_dir, step, **access) as reader:
        if huggingface:
            etcd = access.get("etcd") or remembered_etcd(Path(run_dir))
            export_huggingface(reader, read_model_folder(Path(run_dir), etcd), path, dtype)
        else:
            (export_orbax if orbax else export_safetensors)(Selection(reader, only, rename, dtype), path)
    return reader.commit.step
