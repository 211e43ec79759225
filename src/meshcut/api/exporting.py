"""`meshcut.export` writes out a committed step, as the command of the same name does."""

import contextlib
import warnings
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

from meshcut import commits
from meshcut.commits.descriptions import describe_again, describe_commit
from meshcut.commits.failures import Retired
from meshcut.commits.run_dir import OpenCommit
from meshcut.deploy.ssh.services import HostedRun
from meshcut.errors import BadInput
from meshcut.job.model_folder import ModelFolder
from meshcut.job.weights import Patterns, Renamings
from meshcut.storage.kinds import bucket_url
from meshcut.support.plain_numbers import as_annotated
from meshcut.weights.bases import find_replaced_base
from meshcut.weights.export import export_destination, export_safetensors
from meshcut.weights.huggingface import export_huggingface
from meshcut.weights.old_adapters import find_change_of_base
from meshcut.weights.orbax import export_orbax
from meshcut.weights.selection import FLOAT_DTYPES, Selection

if TYPE_CHECKING:
    from meshcut.weights.uploads import Upload

TRIES, TRIES_AMONG_OLDER = 3, 100
"""How often an export of the latest commit begins, if the run retires the one that it is reading.

Where the run keeps older commits, about 50 tries reach one that lasts for a thousand more.
"""


def export(
    run_dir: str | Path,
    out: str | Path,
    step: int | None = None,
    *,
    orbax: bool = False,
    huggingface: bool = False,
    # It gives a folder to a job that patches its model. It is off because that folder opens as another model. Turn it
    # on if you apply the same patch wherever you open the folder (journal/proving-exports.md).
    unproved: bool = False,
    dtype: str | None = None,
    only: Patterns = (),
    rename: Renamings = (),
    **access: Any,
) -> int:
    """Writes a committed step as whole arrays, named by leaf, and returns the step's number.

    Args:
        run_dir: The run's directory or URL.
        out: The safetensors file to write, or the directory if `orbax` or `huggingface` is set. It may be a URL.
        step: The step to export. By default it is the latest that is committed.
        orbax: Whether to write an Orbax checkpoint.
        huggingface: Whether to write a PyTorch job's model, with no optimizer, as a folder for `from_pretrained`.
        unproved: Whether to write that folder even if it would open as another model than the trained one.
        dtype: The dtype to which floats are rounded, such as "bfloat16". By default each keeps its own.
        only: Regular expressions. If any is given, a leaf is written only if its name matches one.
        rename: Regular expressions and their replacements, which are applied in turn to the names that are written.
        access: Further arguments of `commits.read_saved`, for a run whose shards are on several machines' disks.
    """
    step = as_annotated("step", step, int | None)
    run_dir, url = bucket_url(run_dir) or run_dir, bucket_url(out)
    if huggingface and (orbax or only or rename):
        raise BadInput(
            "--huggingface writes the whole model, so --orbax, --only and --rename do not apply. Leave one out."
        )
    if unproved and not huggingface:
        raise BadInput("--unproved applies only to a folder for from_pretrained. Add --huggingface, or leave it out.")
    if dtype and dtype not in FLOAT_DTYPES:
        raise BadInput(f"An export cannot round floats to {dtype}. Give --dtype one of {', '.join(FLOAT_DTYPES)}.")
    destination = _upload_to(url) if url else _Files(export_destination(Path(out)))

    def attempt(after: int | None) -> int:
        with contextlib.ExitStack() as stack:
            reach = access
            if hosted := None if access.get("servers") else HostedRun.find(run_dir):
                reach = stack.enter_context(hosted.reached())
            reader = stack.enter_context(commits.read_saved(run_dir, step, after=after, **reach))
            for doubt in filter(None, (reader.loss, reader.doubt_about_data())):
                warnings.warn(doubt, stacklevel=2)
            if huggingface:
                destination.huggingface(reader, _proved_folder(reader, unproved), dtype)
            else:
                (destination.orbax if orbax else destination.safetensors)(Selection(reader, only, rename, dtype))
        return reader.commit.step

    after = None
    for tries in range(1, TRIES_AMONG_OLDER if step is None else 0):
        try:
            return attempt(after)
        except Retired as retired:
            if (after := retired.outlived_step) is None and tries >= TRIES:
                raise
    return attempt(after)


def _proved_folder(reader: OpenCommit, accepts_unproved: bool) -> ModelFolder:
    """Refuses a folder that is known to open as another model, and warns of what else its reader should know."""
    run, step, again = reader.run, reader.commit.step, describe_again(reader.storage, reader.commit.step)
    find_change, find_replaced = partial(find_change_of_base, reader, run), partial(find_replaced_base, run)
    folder = describe_commit(reader.storage, reader.log, run, step, find_change, lambda own: bool(find_replaced(own)))
    if folder.difference and not accepts_unproved:
        raise BadInput(folder.refusal)
    notes = list(folder.notes)
    if base := find_replaced(folder):
        notes.append(f"The adapter opens on {base}, which is no longer the base that it was trained on.")
        if not accepts_unproved:
            raise BadInput(
                f"{notes[-1]} Put that base back, or run the same `meshcut train` again, after which the export has "
                "its own base. A finished run trains no further."
            )
    for unseen in sorted(folder.base_configs.keys() - folder.named_bases):
        notes.append(
            f"The adapter opens on {unseen}, which this machine does not have, so that base could not be checked. "
            "Export where it is to have that done."
        )
    if folder.difference:
        notes.append(f"The folder opens as another model than the trained one: {folder.difference}.")
    if not folder.is_checked:
        notes.append(
            "The release that made this commit did not prove that the folder opens as the trained model. To have "
            "that done, run the same `meshcut train` again before you export. A finished run trains no further. "
            f"Has the job's config changed since? {again}"
        )
    for note in notes:
        warnings.warn(note, stacklevel=4)
    return folder


class _Files(NamedTuple):
    """An export to a file system, with the methods of an `Upload`."""

    path: Path

    def safetensors(self, selection: Selection) -> None:
        export_safetensors(selection, self.path)

    def orbax(self, selection: Selection) -> None:
        export_orbax(selection, self.path)

    def huggingface(self, reader: commits.Reader, folder: ModelFolder, dtype: str | None) -> None:
        export_huggingface(reader, folder, self.path, dtype)


def _upload_to(url: str) -> "Upload":
    from meshcut.weights.uploads import Upload  # It needs an extra.

    return Upload(url)
