"""Freezes a job's Python source when a command starts, so that editing the files cannot change a run in progress.

Batch loaders build the job again whenever they start, which may be days later and on another machine. They import
the frozen text in place of what is on disk by then. Installed packages are not frozen. What is frozen is the
very text that was run, because a file may be edited between two readings.

A process that makes several calls, such as a notebook, must not give one job the modules of another, or an old text of
its own. `job_imports` sees to that.
"""

import ast
import contextlib
import functools
import hashlib
import importlib.abc
import importlib.machinery
import importlib.util
import json
import os
import re
import site
import sys
import sysconfig
import threading
import time
import warnings
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, fields
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any

import msgspec

from meshcut.garbage import without_garbage_collection
from meshcut.runtime.os.processes import process_age_s


class SourceFile(msgspec.Struct, frozen=True):
    """One Python file. The text is compressed, because it travels to every machine with the program."""

    path: str
    compressed: memoryview
    """Decoding does not copy this, so it takes no memory in a worker, which never reads it."""

    @staticmethod
    def of(path: str | Path, text: bytes) -> "SourceFile":
        """Returns the file with this text."""
        return SourceFile(str(path), memoryview(zlib.compress(text, 1)))

    @staticmethod
    def read(path: str | Path) -> "SourceFile":
        """Reads a file from the disk."""
        return SourceFile.of(path, Path(path).read_bytes())

    @property
    def text(self) -> bytes:
        """The file's contents."""
        return zlib.decompress(self.compressed)


class JobCode(msgspec.Struct, frozen=True):
    """The job's file, and by name every module of the user's own that was imported along with it."""

    job_file: SourceFile
    modules: dict[str, SourceFile]
    imported_earlier: tuple[str, ...] = ()
    """The modules that the process had before it built the job. The job may or may not use them."""
    frozen_at: float = 0.0
    """The Unix time of the capture."""

    @staticmethod
    def capture(job_file: str, text: bytes) -> "JobCode":
        """Collects the source of a job that was built from `text` under `job_imports`.

        A module that was imported before that, as in a notebook, can only be read from the disk now. So can one that a
        function in the job's folder will import when it is called.
        """
        path, modules, earlier = Path(job_file).resolve(), {}, []
        for name, spec in _loaded_specs().items():
            if isinstance(spec.loader, _FrozenLoader):
                modules[name] = spec.loader.file
            elif file := _users_file(name, spec):
                modules[name] = SourceFile.read(file)
                earlier.append(name)
        own = SourceFile.of(path, text)
        unread = [(name, file) for name, file in {**modules, "": own}.items() if name not in earlier]
        while unread:
            importer, source = unread.pop()
            names = _names_imported_by(importer, source) if Path(source.path).is_relative_to(path.parent) else set()
            for name in sorted(names - modules.keys() - sys.modules.keys()):
                if file := _users_file(name, _find_without_importing(name)):
                    modules[name] = SourceFile.read(file)
                    unread.append((name, modules[name]))
        others = {name: file for name, file in modules.items() if Path(file.path).resolve() != path}
        return JobCode(own, others, tuple(name for name in earlier if name in others), time.time())

    @property
    def hash(self) -> str:
        """A hash of the job's own files."""
        return hashlib.blake2b(msgspec.msgpack.encode(self.own_texts()), digest_size=8).hexdigest()

    def variables_named_in(self, environment: Mapping[str, str]) -> list[tuple[str, str]]:
        """Returns the environment variables whose names the job's own files have in quotes, and so may read."""
        quoted = {name for text in self.own_texts() for name in re.findall(rb"""(?<=["'])\w+(?=["'])""", text)}
        return sorted((name, value) for name, value in environment.items() if os.fsencode(name) in quoted)

    def reachable_texts(self, own_name: str = "") -> list[bytes]:
        """Returns the files that the job has imported, and those that their import statements lead to.

        That is the same whatever else the process has run. A library outside the job's folder may be a vast checkout,
        so only the imports at the top of its files are followed. `own_name` is the job's, if it is in a package.
        """
        found = self._reachable(own_name)
        return [found.pop(own_name).text, *(found[name].text for name in sorted(found))]

    def named_modules(self, own_name: str = "") -> set[str]:
        """Returns the modules that import statements alone lead to. `reachable_texts` has those in every process."""
        return set(msgspec.structs.replace(self, imported_earlier=tuple(self.modules))._reachable(own_name))

    def _reachable(self, own_name: str) -> dict[str, SourceFile]:
        folder = Path(self.job_file.path).parent
        found = {name: self.modules[name] for name in self.modules.keys() - self.imported_earlier}
        found[own_name] = self.job_file
        unread, seen = list(found), set(found)
        while unread:
            source = found[importer := unread.pop()]
            names = _names_imported_by(importer, source, only_top=not Path(source.path).is_relative_to(folder)) - seen
            seen |= names
            for name in (name for name in names if _package_of(name) not in _LOADED_ONCE):
                if file := _users_file(name, _find_without_importing(name)):
                    found[name] = self.modules.get(name) or SourceFile.read(file)
                    unread.append(name)
        return found

    def own_texts(self) -> list[bytes]:
        """Returns the files that the job imports or that lie in its folder, whatever else a command has imported."""
        folder = Path(self.job_file.path).parent
        others = {name for name in self.imported_earlier if not Path(self.modules[name].path).is_relative_to(folder)}
        unread = [("", self.job_file), *((name, file) for name, file in self.modules.items() if name not in others)]
        while unread and others:
            imported = _names_imported_by(*unread.pop()) & others
            others -= imported
            unread += [(name, self.modules[name]) for name in imported]
        return [self.job_file.text] + [file.text for name, file in sorted(self.modules.items()) if name not in others]

    def agrees_with(self, other: "JobCode") -> bool:
        """Returns whether the two have the same text for every file that both include."""
        shared = self.modules.keys() & other.modules.keys()
        pairs = [(self.job_file, other.job_file), *((self.modules[name], other.modules[name]) for name in shared)]
        return all(ours.text == theirs.text for ours, theirs in pairs)

    def install(self, note_import: Callable[[str, bytes], None] = lambda name, text: None) -> None:
        """Makes this process's later imports use the frozen modules. It reports each of the user's, frozen or not."""
        sys.meta_path.insert(0, _FrozenFinder(self, note_import))


@dataclass
class _LastJob:
    """What building the most recent job file has left in this process."""

    path: Path | None = None
    is_current: bool = False
    """Whether the call that built it is still the latest."""
    modules: set[str] = field(default_factory=set)
    search_path: list[str] = field(default_factory=list)
    """What it added to `sys.path`."""


_last_job = _LastJob()
_building = threading.RLock()
"""All threads share `sys.modules`, so they build one job at a time."""
_LOADED_ONCE = {"jax", "jaxlib", "numpy"}
"""These may be checkouts, and cannot be loaded twice."""


def text_of_module(name: str) -> bytes | None:
    """Returns the source of a module of the user's, without importing it, or None if there is no such module."""
    module = sys.modules.get(name)
    with contextlib.suppress(Exception):  # A library's own finder may fail in any way.
        spec = vars(module).get("__spec__") if type(module) is ModuleType else _find_without_importing(name)
        if spec and isinstance(spec.loader, _FrozenLoader):
            return spec.loader.file.text
        if _package_of(name) not in _LOADED_ONCE and (file := _users_file(name, spec)):
            return file.read_bytes()
    return None


def expire_job_imports() -> None:
    """Makes the next job import its modules afresh, even if it is the last one again."""
    _last_job.is_current = False


@contextlib.contextmanager
def job_imports(job_file: str | os.PathLike[str] | None) -> Iterator[None]:
    """Runs a block in which a job file imports what it would as a script, and each module keeps the text that it ran.

    The caller's own imports of the same modules are hidden meanwhile. None, for a job with no file, changes nothing.
    """
    if job_file is None:
        yield
        return
    path = Path(job_file).resolve()
    with _building:
        hidden = {} if _last_job.is_current and _last_job.path == path else _make_room_for(path)
        modules, search_path, finder = set(sys.modules), set(sys.path), _RecordingFinder()
        sys.meta_path.insert(0, finder)
        try:
            yield
        finally:
            sys.meta_path.remove(finder)
            _last_job.path, _last_job.is_current = path, not hidden
            _last_job.modules |= sys.modules.keys() - modules
            _last_job.search_path += [each for each in sys.path if each not in search_path]
            afresh = _unload({_package_of(name) for name in hidden})
            _last_job.modules -= hidden.keys()
            sys.modules.update(hidden)
    for name, module in hidden.items():
        _warn_of_other_values(module, afresh.get(name))


def _make_room_for(job_file: Path) -> dict[str, ModuleType]:
    """Unloads the user's packages that may be stale for this job, and returns the modules that were the caller's.

    Those beside the job always may be, since they can read settings as they are imported. A library that lies elsewhere
    may not tolerate a second import, so it stays unless some source was edited, another folder's job imported it, or
    it imports a package that goes.
    """
    folder, last = job_file.parent, _last_job
    specs = _loaded_specs()
    own = {name: spec for name, spec in specs.items() if _users_file(name, spec)}
    deleted = [name for name in specs.keys() - own.keys() if isinstance(specs[name].loader, _FrozenLoader)]
    started_at = time.time() - process_age_s()
    is_edited = any(_may_be_edited(spec, started_at) for spec in own.values() if spec.origin != str(last.path))
    is_elsewhere = last.path is not None and last.path.parent != folder
    stale = {
        _package_of(name)
        for name in (*own, *deleted)
        if is_edited
        or (is_elsewhere and name in last.modules)
        or importlib.machinery.PathFinder.find_spec(_package_of(name), [str(folder)])
    }
    unloaded = _unload(_with_importers(stale - _LOADED_ONCE, own))
    callers = {name: module for name, module in unloaded.items() if name not in last.modules}
    last.modules -= unloaded.keys()
    if last.path:
        from meshcut.job.load import forget_job_files

        forget_job_files()
        kept = [] if is_elsewhere else last.search_path
        sys.path[:] = [each for each in sys.path if each not in last.search_path or each in kept]
        last.search_path = kept
    importlib.invalidate_caches()
    return callers


def _with_importers(packages: set[str], specs: Mapping[str, importlib.machinery.ModuleSpec]) -> set[str]:
    """Adds the packages that import any of these, which would otherwise keep the old copy while the job has the new."""
    others = {name: spec for name, spec in specs.items() if _package_of(name) not in packages | _LOADED_ONCE}
    importers = set()
    for name, spec in others.items() if packages else ():
        text = Path(str(spec.origin)).read_bytes()
        is_mentioned = any(package.encode() in text for package in packages)  # This saves parsing most files.
        if is_mentioned and packages & _names_imported_by(name, SourceFile.of(str(spec.origin), text)):
            importers.add(_package_of(name))
    return packages | _with_importers(importers, others) if importers else packages


def _warn_of_other_values(callers: ModuleType, jobs: ModuleType | None) -> None:
    """Tells a caller who may have assigned to a module that the job does not see that. No batch loader could."""
    if not isinstance(callers, ModuleType) or not isinstance(jobs, ModuleType):
        return
    theirs, afresh = vars(callers), vars(jobs)
    is_same_file = theirs.get("__file__") == afresh.get("__file__")
    for name in sorted(name for name in theirs.keys() & afresh.keys() if is_same_file and not name.startswith("_")):
        try:
            seen, own = (json.dumps(each[name], default=_fields_of) for each in (afresh, theirs))
        except (TypeError, ValueError, RecursionError):  # Only plain data can be compared.
            continue
        if seen != own:
            warnings.warn(
                f"{callers.__name__}.{name} is {seen:.60} for the job, and {own:.60} in this process. A job file "
                "runs its modules afresh, so give it `settings`, or pass a meshcut.Job in its place.",
                stacklevel=1,
            )
            return


def _fields_of(instance: Any) -> dict[str, Any]:
    """Returns a dataclass's values without copying them, and raises TypeError for anything else."""
    return {each.name: getattr(instance, each.name, None) for each in fields(instance)}


def _may_be_edited(spec: importlib.machinery.ModuleSpec, started_at: float) -> bool:
    """Compares a module's file with the text that it ran, or, where that is unknown, with the start of the process."""
    file = Path(str(spec.origin))
    if isinstance(spec.loader, _FrozenLoader):
        return file.read_bytes() != spec.loader.file.text
    return file.stat().st_ctime > started_at


def _unload(packages: set[str]) -> dict[str, ModuleType]:
    return {name: sys.modules.pop(name) for name in list(sys.modules) if _package_of(name) in packages}


def _package_of(module: str) -> str:
    return module.partition(".")[0]


def _loaded_specs() -> dict[str, importlib.machinery.ModuleSpec]:
    modules = {name: each for name, each in list(sys.modules.items()) if isinstance(each, ModuleType)}
    return {name: spec for name, each in modules.items() if (spec := vars(each).get("__spec__"))}


def _names_imported_by(importer: str, source: SourceFile, only_top: bool = False) -> set[str]:
    """Returns every name in a file's import statements that may be a module's, with those of its packages."""
    package = importer if Path(source.path).stem == "__init__" else importer.rpartition(".")[0]
    return set(_parse_imports(source.text, package, only_top))


@functools.lru_cache(maxsize=4096)  # A start asks three times, and a large checkout takes seconds to parse.
@without_garbage_collection()
def _parse_imports(text: bytes, package: str, only_top: bool) -> frozenset[str]:
    names: list[str] = []
    with contextlib.suppress(SyntaxError, ValueError, RecursionError):  # Importing it will say so, if anyone does.
        tree = ast.parse(text)
        for node in tree.body if only_top else ast.walk(tree):
            if isinstance(node, ast.Import):
                names += [alias.name for alias in node.names]
            elif isinstance(node, ast.ImportFrom) and node.level <= len(package.split(".")) * bool(package):
                base = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
                names += [f"{base}.{alias.name}" for alias in node.names]
    return frozenset(name.rsplit(".", cuts)[0] for name in names for cuts in range(name.count(".") + 1))


def _find_without_importing(name: str) -> importlib.machinery.ModuleSpec | None:
    """Finds a module of the user's. `importlib.util.find_spec` would run the packages that contain it."""
    if "." not in name:
        return _find(name, None)
    package = _find_without_importing(name.rpartition(".")[0])
    if not package or not (folders := list(package.submodule_search_locations or ())):
        return None
    try:
        return _find(name, folders)
    except KeyError:  # Python can describe a namespace package only once its parent has been imported.
        spec = importlib.machinery.ModuleSpec(name, None)
        spec.submodule_search_locations = [os.path.join(each, name.rpartition(".")[2]) for each in folders]
        return spec


def _find(name: str, path: Sequence[str] | None) -> importlib.machinery.ModuleSpec | None:
    """Finds a module as Python would without the finders below."""
    own = _RecordingFinder | _FrozenFinder
    others = (each for each in sys.meta_path if hasattr(each, "find_spec") and not isinstance(each, own))
    return next(filter(None, (each.find_spec(name, path) for each in others)), None)


class _RecordingFinder(importlib.abc.MetaPathFinder):
    def find_spec(
        self, fullname: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> importlib.machinery.ModuleSpec | None:
        spec = _find(fullname, path)
        if spec and type(spec.loader) is importlib.machinery.SourceFileLoader and (file := _users_file(fullname, spec)):
            spec.loader = _FrozenLoader(fullname, SourceFile.read(file))
        return spec


class _FrozenFinder(importlib.abc.MetaPathFinder):
    """Serves the frozen modules. One whose name the job computes is not among them, and must not have been edited."""

    def __init__(self, code: JobCode, note_import: Callable[[str, bytes], None]) -> None:
        self._code = code
        self._report = note_import

    def _note_import(self, name: str, text: bytes) -> None:
        if _package_of(name) not in _LOADED_ONCE:  # `text_of_module` would never find it.
            self._report(name, text)

    def find_spec(
        self, fullname: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> importlib.machinery.ModuleSpec | None:
        code = self._code
        if file := code.modules.get(fullname):
            self._note_import(fullname, file.text)
            return importlib.util.spec_from_file_location(fullname, file.path, loader=_FrozenLoader(fullname, file))
        spec = _find(fullname, path)
        if on_disk := _users_file(fullname, spec):
            is_jobs = _package_of(fullname) in code.modules or on_disk.is_relative_to(Path(code.job_file.path).parent)
            if is_jobs and on_disk.stat().st_mtime > code.frozen_at:
                raise RuntimeError(
                    f"{on_disk} has been edited since the command began, and its earlier text is not known. "
                    f"Run the command again. To be able to edit it meanwhile, write `import {fullname}` in the job."
                )
            with contextlib.suppress(OSError):
                self._note_import(fullname, on_disk.read_bytes())
        return spec


class _FrozenLoader(importlib.machinery.SourceFileLoader):
    """Keeps the module's real path, so that `__file__` still leads to the data beside it."""

    def __init__(self, name: str, file: SourceFile) -> None:
        super().__init__(name, file.path)
        self.file = file

    def get_code(self, fullname: str) -> CodeType:
        return compile(self.file.text, self.file.path, "exec", dont_inherit=True)


_INSTALLED = tuple(
    f"{folder}/"
    for folder in (
        *(sysconfig.get_path(kind) for kind in ("stdlib", "platstdlib", "purelib", "platlib")),
        *site.getsitepackages(),
        site.getusersitepackages(),
    )
)


def _users_file(name: str, spec: importlib.machinery.ModuleSpec | None) -> Path | None:
    """Returns the source file of a module that is the user's own, and None for any other."""
    if spec is None or spec.name != name or not isinstance(spec.loader, importlib.machinery.SourceFileLoader):
        return None
    if (
        name.partition(".")[0] == "meshcut"
        or spec.loader.path.startswith(_INSTALLED)
        or "/site-packages/" in spec.loader.path
    ):
        return None
    return Path(spec.loader.path) if Path(spec.loader.path).is_file() else None
