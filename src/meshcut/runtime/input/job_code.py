"""Freezes a job's Python source when a command starts, so that editing the files cannot change a run in progress.

Batch loaders build the job again whenever they start, which may be days later and on another machine. They import
the frozen text in place of what is on disk by then. Installed packages are not frozen. What is frozen is the
very text that was run, because a file may be edited between two readings.
"""

import contextlib
import hashlib
import importlib.abc
import importlib.machinery
import importlib.util
import site
import sys
import sysconfig
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from types import CodeType, ModuleType

import msgspec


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

    @staticmethod
    def capture(job_file: str, text: bytes) -> "JobCode":
        """Collects the source of a job that was built from `text` under `recording_imports`.

        A module that was imported before that, as in a notebook, can only be read from the disk now.
        """
        path, modules, earlier = Path(job_file).resolve(), {}, []
        for name, module in list(sys.modules.items()):
            spec = vars(module).get("__spec__") if isinstance(module, ModuleType) else None
            if spec and isinstance(spec.loader, _FrozenLoader):
                modules[name] = spec.loader.file
            elif file := _users_file(name, spec):
                modules[name] = SourceFile.read(file)
                earlier.append(name)
        others = {name: file for name, file in modules.items() if Path(file.path).resolve() != path}
        return JobCode(SourceFile.of(path, text), others, tuple(earlier))

    @property
    def hash(self) -> str:
        """A hash of the files that the job imported or that lie in its folder, whatever else a command has imported."""
        folder = Path(self.job_file.path).parent
        texts = [self.job_file.text] + [
            file.text
            for name, file in sorted(self.modules.items())
            if name not in self.imported_earlier or Path(file.path).is_relative_to(folder)
        ]
        return hashlib.blake2b(msgspec.msgpack.encode(texts), digest_size=8).hexdigest()

    def agrees_with(self, other: "JobCode") -> bool:
        """Returns whether the two have the same text for every file that both include."""
        shared = self.modules.keys() & other.modules.keys()
        pairs = [(self.job_file, other.job_file), *((self.modules[name], other.modules[name]) for name in shared)]
        return all(ours.text == theirs.text for ours, theirs in pairs)

    def install(self) -> None:
        """Makes this process's later imports use the frozen modules."""
        sys.meta_path.insert(0, _FrozenFinder(self.modules))


@contextlib.contextmanager
def recording_imports() -> Iterator[None]:
    """Makes each of the user's modules that is imported meanwhile keep the text that it was run from."""
    finder = _RecordingFinder()
    sys.meta_path.insert(0, finder)
    try:
        yield
    finally:
        sys.meta_path.remove(finder)


class _RecordingFinder(importlib.abc.MetaPathFinder):
    def find_spec(
        self, fullname: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> importlib.machinery.ModuleSpec | None:
        others = (each for each in sys.meta_path if hasattr(each, "find_spec") and type(each) is not _RecordingFinder)
        spec = next(filter(None, (each.find_spec(fullname, path, target) for each in others)), None)
        if spec and type(spec.loader) is importlib.machinery.SourceFileLoader and (file := _users_file(fullname, spec)):
            spec.loader = _FrozenLoader(fullname, SourceFile.read(file))
        return spec


class _FrozenFinder(importlib.abc.MetaPathFinder):
    def __init__(self, modules: dict[str, SourceFile]) -> None:
        self._modules = modules

    def find_spec(
        self, fullname: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> importlib.machinery.ModuleSpec | None:
        if (file := self._modules.get(fullname)) is None:
            return None
        return importlib.util.spec_from_file_location(fullname, file.path, loader=_FrozenLoader(fullname, file))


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
