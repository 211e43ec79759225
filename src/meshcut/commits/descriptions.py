"""Keeps the descriptions of a run's Hugging Face model, from which `export --huggingface` writes a folder.

A description holds the tokenizer, and is too large for the commit log. So it is a file that is named for its hash, and
the run's record has that name. No command can then change what an earlier commit is exported with.
"""

import contextlib
import hashlib
import json
import re
from collections.abc import Callable
from pathlib import PurePosixPath

import msgspec

from meshcut.commits.log import upgrade
from meshcut.commits.log.reader import LogReader
from meshcut.commits.records import Run
from meshcut.commits.storages import Storage
from meshcut.errors import BadInput, MeshcutError
from meshcut.job.model_folder import ADAPTER_CONFIG, ModelFolder, is_in_base

_STORE_AGAIN = "Run `meshcut train` on it again with that job, which stores it."


def name_of(folder: ModelFolder | None) -> str:
    """Returns the name of a description's file, or "" for a job that has none."""
    return _name(msgspec.msgpack.encode(folder)) if folder else ""


def keep(storage: Storage, folder: ModelFolder) -> None:
    """Stores a description. It may raise OSError or LogUnavailable."""
    storage.write_file(_name(data := msgspec.msgpack.encode(folder)), data)


def describe_commit(
    storage: Storage, log: LogReader, run: Run, step: int, find_change: Callable[[ModelFolder], str] = lambda _: ""
) -> ModelFolder:
    """Returns the description for the commit of a step, which was made under the record `run`.

    If that record has none that can be used, a later command's serves, provided that it ran the same program.
    So it does if it has an adapter's base, since that command may have found the named base replaced, and if it is
    the first to have been checked against the library's loader.
    `find_change` says how the commit differs from the base that an earlier release's adapter names.
    """
    latest = log.run
    later = latest.invocation.model if latest and latest.has_program_of(run) else ""
    later = "" if later == run.invocation.model else later
    try:
        folder = read(storage, run.invocation.model)
        if run.invocation.model == upgrade.SHARED_DESCRIPTION:
            _require_last_writer(storage, log, run, step)
            lacking = left_out(run, folder)
            change = f"the weights of its base came from {min(lacking.values())}" if lacking else find_change(folder)
            if change:
                raise BadInput(
                    f"The release that committed step {step} described only the adapter, but {change}. "
                    f"{_describe_again(storage, step)}"
                )
        elif later and (folder.names_a_base or not folder.is_checked):
            with contextlib.suppress(MeshcutError):
                newer = read(storage, later)
                if not folder.is_checked or not newer.names_a_base:
                    return newer
        return folder
    except MeshcutError:
        if not later:
            raise
        return read(storage, later)


def read(storage: Storage, name: str) -> ModelFolder:
    """Returns the description of this name, or raises if no folder can be written from it."""
    run_dir = storage.run_dir
    try:
        if not re.fullmatch(r"model(-[0-9a-f]+)?\.msgpack", name):
            raise FileNotFoundError
        data = storage.read_file(name)
        if name not in (_name(data), upgrade.SHARED_DESCRIPTION):
            raise MeshcutError(f"{run_dir}/{name}, which describes the model, fails its checksum. {_STORE_AGAIN}")
        folder = msgspec.msgpack.decode(data, type=ModelFolder)
    except FileNotFoundError:
        raise BadInput(
            f"{run_dir} has no file that describes a Hugging Face model for this commit. Only a job from meshcut.torch "
            f"has one. Export any other without --huggingface. Was it a PyTorch job? {_STORE_AGAIN}"
        ) from None
    except (OSError, msgspec.DecodeError) as error:
        raise MeshcutError(f"Cannot read {run_dir}/{name}: {error}. {_STORE_AGAIN}") from None
    if folder.problem:
        raise BadInput(folder.problem)
    for path in (*folder.weights, *folder.files):
        if PurePosixPath(path).is_absolute() or ".." in PurePosixPath(path).parts:
            raise MeshcutError(f"{run_dir}/{name} names {path}, which is outside the export. {_STORE_AGAIN}")
    return folder


def left_out(run: Run, folder: ModelFolder) -> dict[str, str]:
    """Returns the file of each leaf that `--init-from` gave to a base, if an earlier release did not describe that."""
    is_old_adapter = run.invocation.model == upgrade.SHARED_DESCRIPTION and ADAPTER_CONFIG in folder.files
    if not is_old_adapter or not (weights := run.invocation.weights):
        return {}
    base, described = json.loads(folder.files[ADAPTER_CONFIG]).get("base_model_name_or_path") or "", folder.leaves
    files = {array.path for array in weights.arrays.values()}
    given = {file for file in files if any(PurePosixPath(file).is_relative_to(each.path) for each in weights.sources)}
    foreign = {file for file in given if not is_in_base(base, file)}
    return {leaf: each.path for leaf, each in weights.arrays.items() if each.path in foreign and leaf not in described}


def _require_last_writer(storage: Storage, log: LogReader, run: Run, step: int) -> None:
    """Refuses the one file that every command of an earlier release replaced, if it may be another program's."""
    if not all(each.has_program_of(run) for each in log.last_runs_until(upgrade.LAST_FORMAT_WITH_SHARED_DESCRIPTION)):
        raise BadInput(
            f"The release that committed step {step} kept only the latest command's config, and that command ran "
            f"another program. {_describe_again(storage, step)}"
        )


def _describe_again(storage: Storage, step: int) -> str:
    return (
        f"Run `meshcut train` with the job of step {step}, a new --run-dir, --steps {step} and "
        f"--fork-from {storage.run_dir}@{step}. That trains nothing, and you can export the fork."
    )


def _name(data: bytes) -> str:
    return f"model-{hashlib.blake2b(data, digest_size=16).hexdigest()}.msgpack"
