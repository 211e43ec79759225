"""Keeps the job files that `meshcut.open` has run in this process out of the way of the next one.

Running a/job.py leaves its folder first on `sys.path` and its modules in `sys.modules`, so `import config` in b/job.py
would get a's. A module that both jobs lead to stays, as in any program, since the caller may hold it too. One that
would have to go, and that the caller holds or has assigned to, is refused.
"""

import contextlib
import os
import sys
import zlib
from collections.abc import Iterator
from importlib.machinery import ModuleSpec
from pathlib import Path
from typing import NamedTuple

from meshcut.errors import BadInput
from meshcut.job.callers_use import Snapshot, caches_in, changed_global, held_as, snapshot
from meshcut.job.frozen import file_found_for, loaded_imports_of, packages_imported_by
from meshcut.job.guarded_imports import guard_imports
from meshcut.own_code import is_users_code, loaded_namespaces


class _Imported(NamedTuple):
    """A module of the user's that a job has imported, and its caller had not."""

    spec: ModuleSpec
    file: Path
    checksum: int | None
    job_file: Path
    values: Snapshot
    """Its globals as they were before the caller could change them."""
    caches: frozenset[str] = frozenset()
    """The globals that the job's own code may change, for as long as its run is open."""

    @property
    def is_job(self) -> bool:
        return self.file == self.job_file and self.spec.name == self.file.stem


_imported: dict[str, _Imported] = {}
_added: dict[int, tuple[str, Path]] = {}
"""Each entry that a job has put on `sys.path`, with the job's folder. It is known by its `id` from the caller's own."""


def search_path_for(job_file: str | os.PathLike[str]) -> list[str]:
    """Returns `sys.path` without the entries that the jobs of other folders have added."""
    folder = Path(os.path.realpath(job_file)).parent
    return [entry for entry in sys.path if id(entry) not in _added or _added[id(entry)][1] == folder]


@contextlib.contextmanager
def apart_from_earlier_jobs(job_file: str, text: bytes) -> Iterator[None]:
    """Runs a block that loads a job file, which then imports the files that it would in a fresh process."""
    job = Path(job_file).resolve()
    guard_imports(job_file)
    earlier, own = list(sys.path), search_path_for(job)
    sys.path[:] = [str(job.parent), *own]
    try:
        _drop_displaced(job)
    except BadInput:
        sys.path[:] = earlier
        raise
    callers = set(map(_package, list(sys.modules))) - set(map(_package, _imported))
    untouched = [name for name, each in _imported.items() if not changed_global(sys.modules[name], each.values)]
    try:
        _refuse_callers_namesakes(job, text)
        yield
    finally:
        for name in filter(sys.modules.__contains__, untouched):  # What the job itself does to them is no change.
            _imported[name] = _imported[name]._replace(values=snapshot(sys.modules[name]))
        _note_imports(job, text, callers)
        known = set(map(id, own))
        _added.update({id(entry): (entry, job.parent) for entry in sys.path if id(entry) not in known})
        sys.path += [entry for entry in earlier if id(entry) not in known]  # An open run may yet import from there.


def note_closed(job_file: str) -> None:
    """Notes what a job's run has put in its caches. Any later change to them is the caller's."""
    for name, each in list(_imported.items()):
        if each.is_job and each.file == Path(job_file).resolve() and name in sys.modules:
            kept = {key: value for key, value in each.values.items() if key not in each.caches}
            filled = {key: value for key, value in snapshot(sys.modules[name]).items() if key in each.caches}
            _imported[name] = each._replace(values=kept | filled, caches=frozenset())


def _note_imports(job: Path, text: bytes, callers: set[str]) -> None:
    for name, namespace in loaded_namespaces().items():
        spec, file = namespace.get("__spec__"), namespace.get("__file__")
        is_new = name not in _imported and _package(name) not in callers
        if is_new and spec and isinstance(file, str) and file.endswith(".py") and is_users_code(name, file):
            values = snapshot(sys.modules[name])
            _imported[name] = _Imported(spec, Path(file).resolve(), _checksum(Path(file)), job, values)
            if _imported[name].is_job:
                _imported[name] = _imported[name]._replace(caches=caches_in(text, values))


def _drop_displaced(job: Path) -> None:
    """Forgets the packages of earlier jobs whose names now lead to other code, and those that import them."""
    loaded = loaded_namespaces()
    taken = {
        _package(name) for name, each in _imported.items() if loaded.get(name, {}).get("__spec__") is not each.spec
    }
    for name in [name for name in _imported if _package(name) in taken]:
        del _imported[name]  # The caller has replaced or reloaded it.
    dropped: set[str] = set()
    found = {_package(name) for name, each in _imported.items() if _is_displaced(name, each, job)}
    while found - dropped:
        dropped |= found
        rest = {name: each.file for name, each in _imported.items() if _package(name) not in dropped}
        found = {_package(name) for name, file in rest.items() if packages_imported_by(name, file) & dropped}
    names = [name for name in loaded if _package(name) in dropped]
    for name in filter(_imported.__contains__, names):
        _refuse_if_in_use(name, job)
    for name in names:
        del sys.modules[name]
        _imported.pop(name, None)


def _refuse_if_in_use(name: str, job: Path) -> None:
    changed = changed_global(sys.modules[name], _imported[name].values, but=_imported[name].caches)
    if _imported[name].is_job:  # It is run for each `open`, so holding it is no fault.
        if changed:
            raise BadInput(
                f"{changed} has been changed in this process. Each `open` runs a job's file afresh, and would not see "
                f'that.\nGive the value in `settings`. If the job should not see it, run `del sys.modules["{name}"]`.'
            )
        return
    if changed:
        use = f"has changed {changed}"
    elif variable := held_as(sys.modules[name], _imported):
        use = f"holds it in `{variable}`"
    else:
        return
    edited = [each for each, module in _imported.items() if _checksum(module.file) != module.checksum]
    cause = f"{', '.join(edited)} has been edited" if edited else "an earlier job's modules must make way"
    reload = ", or `importlib.reload` what was edited and the modules that import from it" if edited else ""
    raise BadInput(
        f"Opening {job.name} would import {name} afresh, since {cause}. But this process {use}, which the job would "
        f"no longer see.\nStart a new process{reload}."
    )


def _is_displaced(name: str, module: _Imported, job: Path) -> bool:
    if module.is_job or _checksum(module.file) != module.checksum:
        return True
    if found := file_found_for(name):
        return found.resolve() != module.file
    return module.job_file.parent != job.parent and module.file.is_relative_to(module.job_file.parent)


def _refuse_callers_namesakes(job: Path, text: bytes) -> None:
    for name, file in loaded_imports_of(str(job), text).items():
        beside = job.parent.joinpath(*name.split("."))
        found = file_found_for(name)
        if found in (beside.with_suffix(".py"), beside / "__init__.py") and found and not found.samefile(file):
            raise BadInput(
                f"{job} imports {name}, which is {found}, but this process has imported {file} under that name. "
                "`open` runs the job in this process, so rename one of them."
            )


def _package(name: str) -> str:
    return name.partition(".")[0]


def _checksum(file: Path) -> int | None:
    try:
        return zlib.crc32(file.read_bytes())
    except OSError:
        return None
