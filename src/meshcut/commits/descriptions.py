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
from msgspec.structs import replace

from meshcut.commits.log import upgrade
from meshcut.commits.log.reader import LogReader
from meshcut.commits.records import Run
from meshcut.commits.storages import Storage
from meshcut.errors import BadInput, MeshcutError
from meshcut.job.model_folder import ADAPTER_CONFIG, ModelFolder, is_in_base

_HASHED_NAME = re.compile(r"model-[0-9a-f]+\.msgpack")
_STORE_AGAIN = "Run `meshcut train` on it again with that job, which stores it."


def name_of(folder: ModelFolder | None) -> str:
    """Returns the name of a description's file, or "" for a job that has none."""
    return _name(msgspec.msgpack.encode(folder)) if folder else ""


def keep(storage: Storage, folder: ModelFolder) -> None:
    """Stores a description. It may raise OSError or LogUnavailable."""
    storage.write_file(_name(data := msgspec.msgpack.encode(folder)), data)


def describe_commit(
    storage: Storage,
    log: LogReader,
    run: Run,
    step: int,
    find_change: Callable[[ModelFolder], str] = lambda _: "",
    is_on_other_base: Callable[[ModelFolder], bool] = lambda _: False,
) -> ModelFolder:
    """Returns the description for the commit of a step, which was made under the record `run`.

    Its config and tokenizer are always its own. A later command with the same program and the same files may add a
    proof, or a base that has been replaced since. Only one with the very same job may stand in for a missing one.
    `find_change` says how the commit differs from the base that an earlier release's adapter names.
    """
    latest = log.run
    later = (
        latest if latest and latest.has_program_of(run) and latest.invocation.model != run.invocation.model else None
    )
    try:
        folder = read(storage, run.invocation.model)
        if run.invocation.model == upgrade.SHARED_DESCRIPTION:
            _require_sound(storage, log, run, step, folder, find_change)
    except MeshcutError as problem:
        if not (later and later.invocation.model):
            raise
        if not _has_job_of(later, run):
            raise type(problem)(f"{problem}\nThe job has changed since. {describe_again(storage, step)}") from None
        return read(storage, later.invocation.model)
    if later and (not folder.is_checked or is_on_other_base(folder)):
        with contextlib.suppress(MeshcutError):
            return _with_proof_of(read(storage, later.invocation.model), folder)
    return folder


def _with_proof_of(later: ModelFolder, own: ModelFolder) -> ModelFolder:
    """Returns a commit's own description, with the later one's weights and proof if that has the same files."""
    if not later.has_settings_of(own):
        return replace(own, difference=own.difference or later.difference)  # The program is the same.
    added = {name for name in later.files.keys() - own.files.keys() if "base" not in PurePosixPath(name).parts[:-1]}
    return replace(later, files={name: data for name, data in later.files.items() if name not in added})


def _has_job_of(later: Run, run: Run) -> bool:
    """Releases hash a job's source in different ways. Within one, the same job would have given the same file."""
    old, new = run.invocation, later.invocation
    is_other_release = later.versions.get("meshcut") != run.versions.get("meshcut")
    is_same_source = is_other_release or (old.code_hash == new.code_hash and not _HASHED_NAME.fullmatch(old.model))
    return is_same_source and old.settings == new.settings and old.data_hash in ("", new.data_hash)


def _require_sound(
    storage: Storage,
    log: LogReader,
    run: Run,
    step: int,
    folder: ModelFolder,
    find_change: Callable[[ModelFolder], str],
) -> None:
    """Refuses the one description that the earliest releases kept, unless it is known to fit this commit."""
    _require_last_writer(storage, log, run, step)
    lacking = left_out(run, folder)
    if change := f"the weights of its base came from {min(lacking.values())}" if lacking else find_change(folder):
        raise BadInput(
            f"The release that committed step {step} described only the adapter, but {change}. "
            f"{describe_again(storage, step)}"
        )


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
            f"another program. {describe_again(storage, step)}"
        )


def describe_again(storage: Storage, step: int) -> str:
    """Returns the advice by which any commit gets a description of this release's."""
    return (
        f"Run `meshcut train` with the job of step {step}, a new --run-dir, --steps {step} and "
        f"--fork-from {storage.run_dir}@{step}. That trains nothing, and you can export the fork."
    )


def _name(data: bytes) -> str:
    return f"model-{hashlib.blake2b(data, digest_size=16).hexdigest()}.msgpack"
