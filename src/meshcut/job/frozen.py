"""Freezes a job's Python source when a command starts, so that editing the files cannot change a run in progress.

Batch loaders build the job again whenever they start, which may be days later and on another machine. They import
the frozen text in place of what is on disk by then. Installed packages are not frozen. What is frozen is the
very text that was run, because a file may be edited between two readings.
"""

import ast
import contextlib
import functools
import hashlib
import importlib.abc
import importlib.machinery
import importlib.util
import itertools
import os
import sys
import time
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from types import CodeType, ModuleType

import msgspec

from meshcut.errors import BadInput
from meshcut.garbage import without_garbage_collection
from meshcut.job.file_kinds import MOST_FILES, read_small
from meshcut.job.served import run_in_children, serve, served_text
from meshcut.job.submitted import read_source, submitted_code
from meshcut.own_code import is_users_code, loaded_namespaces

MOST_FOLLOWED_BYTES = 500_000
"""Import statements outside the job's folder are followed in only this much source. A large checkout takes long."""
_FIRST_PATH, _STARTED_AT = tuple(sys.path), time.time()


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
        """Reads a file from the disk, unless its text was submitted with the run."""
        return SourceFile.of(path, read_source(path))

    @property
    def text(self) -> bytes:
        """The file's contents."""
        return zlib.decompress(self.compressed)


class JobCode(msgspec.Struct, frozen=True):
    """The job's file, and by name every module of the user's own that was imported along with it."""

    job_file: SourceFile
    modules: dict[str, SourceFile]
    frozen_at: float = 0.0
    """The Unix time of the capture, or of the run's submission."""
    withheld: tuple[str, ...] = ()
    """The files of the other modules that a Python caller has imported, and may have assigned to."""
    checksums: dict[str, int] = {}
    """By path, those of the Python files beside these, which the job may import by a computed name."""

    @staticmethod
    def capture(job_file: str, text: bytes) -> "JobCode":
        """Collects the source of a job that was built from `text` under `keeping_source`.

        A module that was imported before that can only be read from the disk now. So can one that a function will
        import when it is called.
        """
        path, modules = Path(job_file).resolve(), {}
        for name, spec in _loaded_specs().items():
            if isinstance(spec.loader, _FrozenLoader):
                modules[name] = spec.loader.file
            elif file := _users_file(name, spec):
                modules[name] = SourceFile.read(file)
        for name in submitted_code().digests.keys() - modules.keys():  # A function may import it later.
            if submitted_code().module(name) and (
                planned := _as_submitted(name, functools.partial(_find_without_importing, name))
            ):
                modules[name] = planned
        own = SourceFile.of(path, text)
        unread = [*modules.items(), ("", own)]
        room = MOST_FOLLOWED_BYTES
        while unread:
            importer, source = unread.pop()
            if not Path(source.path).is_relative_to(path.parent) and (room := room - len(source.text)) < 0:
                continue
            names = _names_imported_by(importer, source)
            for name in sorted(names - modules.keys() - sys.modules.keys()):
                if file := _users_file(name, _find_without_importing(name)):
                    with contextlib.suppress(OSError):  # Importing it will say so, if anyone does.
                        modules[name] = SourceFile.read(file)
                        unread.append((name, modules[name]))
        others = {name: file for name, file in modules.items() if Path(file.path).resolve() != path}
        near = [own, *(file for file in others.values() if Path(file.path).is_relative_to(path.parent))]
        checksums = submitted_code().checksums or _checksums_beside([*near, *others.values()])
        return JobCode(own, others, submitted_code().time or time.time(), (), checksums)

    @property
    def texts(self) -> dict[str, bytes]:
        """Every frozen text by its path, with the job's file first."""
        return {file.path: file.text for file in (self.job_file, *self.modules.values())}

    @property
    def paths(self) -> list[str]:
        """Where the files are."""
        return [file.path for file in (self.job_file, *self.modules.values())]

    @property
    def hash(self) -> str:
        """A hash of the texts."""
        texts = [self.job_file.text, *(self.modules[name].text for name in sorted(self.modules))]
        return hashlib.blake2b(msgspec.msgpack.encode(texts), digest_size=8).hexdigest()

    def agrees_with(self, other: "JobCode") -> bool:
        """Returns whether this process, which has built the job from this code, would have done so from the other."""
        for name in other.modules.keys() - self.modules.keys():
            if not _users_file(name, _find_without_importing(name)):  # It is missing here, or is installed.
                return False
        shared = self.modules.keys() & other.modules.keys()
        pairs = [(self.job_file, other.job_file), *((self.modules[name], other.modules[name]) for name in shared)]
        return all(ours.text == theirs.text for ours, theirs in pairs)

    def install(self) -> None:
        """Makes this process's later imports use the frozen modules, and those of the processes that it spawns."""
        run_in_children(_install_encoded, msgspec.msgpack.encode(self))
        sys.meta_path.insert(0, _FrozenFinder(self))
        serve(self.texts)


def _install_encoded(code: bytes) -> None:
    msgspec.msgpack.decode(code, type=JobCode).install()


def _checksums_beside(sources: list[SourceFile]) -> dict[str, int]:
    """A file's time does not show that `mv`, `tar` or `rsync` has replaced it."""
    folders = dict.fromkeys(Path(source.path).resolve().parent for source in sources)
    files = (os.path.realpath(file) for folder in folders for file in folder.glob("*.py"))
    found = {}
    for file in itertools.islice(files, MOST_FILES):
        with contextlib.suppress(OSError):
            found[file] = zlib.crc32(read_small(file))
    return {path: checksum for path, checksum in found.items() if path.isprintable()}


def _as_submitted(name: str, find: Callable[[], importlib.machinery.ModuleSpec | None]) -> SourceFile | None:
    """Returns a submitted module that this machine lacks, or has installed as a pod's image may."""
    submitted = submitted_code()
    if name not in submitted.digests or not name.partition(".")[0].isidentifier() or _users_file(name, spec := find()):
        return None
    installed = spec.origin if spec and isinstance(spec.loader, importlib.machinery.SourceFileLoader) else None
    if found := submitted.module(name):
        return SourceFile.of(installed or found[0], found[1])
    if not installed:
        raise BadInput(f"This machine lacks the module {name}, which was submitted. Give it the same code.")
    return SourceFile.read(installed)


def _frozen_spec(name: str, file: SourceFile) -> importlib.machinery.ModuleSpec | None:
    return importlib.util.spec_from_file_location(name, file.path, loader=_FrozenLoader(name, file))


def _folder_of(name: str, modules: Iterable[str]) -> importlib.machinery.ModuleSpec | None:
    """Stands in for a plain folder that this machine lacks, if any of these modules was in it."""
    is_needed = any(each.startswith(f"{name}.") for each in modules)
    return importlib.machinery.ModuleSpec(name, None, is_package=True) if is_needed else None


def loaded_imports_of(job_file: str, text: bytes) -> dict[str, str]:
    """Returns the files of the user's modules that a job's import statements lead to and that this process has."""
    loaded, found, unread = _loaded_specs(), dict[str, str](), [("", SourceFile.of(job_file, text))]
    while unread:
        for name in _names_imported_by(*unread.pop()) - found.keys():
            if file := _users_file(name, loaded.get(name) or _find_without_importing(name)):
                found[name] = str(file)
                unread.append((name, SourceFile.read(file)))
    return {name: file for name, file in found.items() if name in loaded}


def file_found_for(name: str) -> Path | None:
    """Returns the file of the user's that importing a name would run, if this process had not imported it yet."""
    return _users_file(name, _find_without_importing(name))


def packages_imported_by(name: str, file: Path) -> set[str]:
    """Returns the top-level names in a module's import statements."""
    return {each for each in _names_imported_by(name, SourceFile.read(file)) if "." not in each}


@contextlib.contextmanager
def keeping_source() -> Iterator[None]:
    """Runs a block in which each module of the user's that is imported keeps the text that it ran."""
    serve(submitted_code().texts)
    sys.meta_path.insert(0, finder := _RecordingFinder())
    try:
        yield
    finally:
        sys.meta_path.remove(finder)


def _loaded_specs() -> dict[str, importlib.machinery.ModuleSpec]:
    return {name: spec for name, each in loaded_namespaces().items() if (spec := each.get("__spec__"))}


def _names_imported_by(importer: str, source: SourceFile) -> set[str]:
    """Returns every name in a file's import statements that may be a module's, with those of its packages."""
    package = importer if Path(source.path).stem == "__init__" else importer.rpartition(".")[0]
    return set(_parse_imports(source.text, package))


@functools.lru_cache(maxsize=4096)  # A large checkout takes seconds to parse, and a standby may ask again.
@without_garbage_collection()
def _parse_imports(text: bytes, package: str) -> frozenset[str]:
    names: list[str] = []
    with contextlib.suppress(SyntaxError, ValueError, RecursionError):  # Importing it will say so, if anyone does.
        for node in ast.walk(ast.parse(text)):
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
        if planned := _as_submitted(fullname, lambda: spec):
            return _frozen_spec(fullname, planned)
        if spec and type(spec.loader) is importlib.machinery.SourceFileLoader and (file := _users_file(fullname, spec)):
            spec.loader = _FrozenLoader(fullname, SourceFile.read(file))
        return spec or _folder_of(fullname, submitted_code().digests)


class _FrozenFinder(importlib.abc.MetaPathFinder):
    """Serves the frozen modules. One whose name the job computes is not among them, and must not have been edited."""

    def __init__(self, code: JobCode) -> None:
        self._code = code

    def find_spec(
        self, fullname: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> importlib.machinery.ModuleSpec | None:
        code = self._code
        if file := code.modules.get(fullname):
            return _frozen_spec(fullname, file)
        spec = _find(fullname, path)
        if on_disk := _users_file(fullname, spec):
            if self._is_edited(on_disk) and self._is_jobs(fullname, on_disk):
                raise RuntimeError(
                    f"{on_disk} has been edited since the command began, and its earlier text is not known. "
                    f"Run the command again. To be able to edit it meanwhile, write `import {fullname}` in the job."
                )
            if os.path.realpath(on_disk) in code.withheld:
                raise RuntimeError(
                    f"The caller of meshcut.train has imported {on_disk} too, and the job would not see what it has "
                    f"assigned there. Write `import {fullname}` in the job, so that this can be checked at the start."
                )
        return spec or _folder_of(fullname, code.modules)

    def _is_edited(self, file: Path) -> bool:
        checksum = zlib.crc32(file.read_bytes())
        is_replaced = self._code.checksums.get(os.path.realpath(file), checksum) != checksum
        return is_replaced or file.stat().st_mtime > self._code.frozen_at

    def _is_jobs(self, name: str, file: Path) -> bool:
        """Tells the user's modules from those that a library writes, in a folder that it adds to the path itself."""
        code = self._code
        if name.partition(".")[0] in code.modules or file.is_relative_to(Path(code.job_file.path).parent):
            return True
        known = {_import_root(each, Path(source.path)) for each, source in code.modules.items()}
        added = {os.path.abspath(each) for each in sys.path if each not in _FIRST_PATH}
        return _import_root(name, file) not in added - known


def _import_root(name: str, file: Path) -> str:
    """Returns the folder from which a module's name leads to its file."""
    return os.path.abspath(file.joinpath(*[".."] * (name.count(".") + 1 + (file.stem == "__init__"))))


class _FrozenLoader(importlib.machinery.SourceFileLoader):
    """Keeps the module's real path, so that `__file__` still leads to the data beside it."""

    def __init__(self, name: str, file: SourceFile) -> None:
        super().__init__(name, file.path)
        self.file = file

    def get_code(self, fullname: str) -> CodeType:
        served_text(self.file.path)  # The job may have come by another path than the one that was submitted.
        return compile(self.file.text, self.file.path, "exec", dont_inherit=True)


def _users_file(name: str, spec: importlib.machinery.ModuleSpec | None) -> Path | None:
    """Returns the source file of a module that is the user's own, and None for any other."""
    if spec is None or spec.name != name or not isinstance(spec.loader, importlib.machinery.SourceFileLoader):
        return None
    path = spec.loader.path
    return Path(path) if is_users_code(name, path) and os.path.isfile(path) else None
