"""Freezes a job's Python source when a command starts, so that editing the files cannot change a run in progress.

Batch loaders build the job again whenever they start, which may be days later and on another machine. They import
the frozen text in place of what is on disk by then. Installed packages are not frozen.
"""

import hashlib
import importlib.abc
import importlib.machinery
import importlib.util
import site
import sys
import sysconfig
import zlib
from collections.abc import Sequence
from pathlib import Path
from types import CodeType, ModuleType

import msgspec


class SourceFile(msgspec.Struct, frozen=True):
    """One Python file. The text is compressed, because it travels to every worker with the program."""

    path: str
    compressed: bytes

    @staticmethod
    def read(path: str | Path) -> "SourceFile":
        """Reads a file from the disk."""
        return SourceFile(str(path), zlib.compress(Path(path).read_bytes(), 1))

    @property
    def text(self) -> bytes:
        """The file's contents."""
        return zlib.decompress(self.compressed)


class JobCode(msgspec.Struct, frozen=True):
    """The job's file, and by name every module of the user's own that was imported along with it."""

    job_file: SourceFile
    modules: dict[str, SourceFile]

    @staticmethod
    def capture(job_file: str) -> "JobCode":
        """Reads the source of what this process has imported. Call it just after building the job."""
        path = Path(job_file).resolve()
        files = {name: file for name, module in list(sys.modules.items()) if (file := _users_file(name, module))}
        modules = {name: SourceFile.read(file) for name, file in files.items() if file.resolve() != path}
        return JobCode(SourceFile.read(path), modules)

    @property
    def hash(self) -> str:
        """A hash of the files in and below the job's folder, which is the same for any command that has them."""
        folder = Path(self.job_file.path).parent
        nearby = [file for _, file in sorted(self.modules.items()) if Path(file.path).is_relative_to(folder)]
        texts = [file.text for file in (self.job_file, *nearby)]
        return hashlib.blake2b(msgspec.msgpack.encode(texts), digest_size=8).hexdigest()

    def agrees_with(self, other: "JobCode") -> bool:
        """Returns whether the two have the same text for every file that both include."""
        shared = self.modules.keys() & other.modules.keys()
        pairs = [(self.job_file, other.job_file), *((self.modules[name], other.modules[name]) for name in shared)]
        return all(ours.text == theirs.text for ours, theirs in pairs)

    def install(self) -> None:
        """Makes this process's later imports use the frozen modules."""
        sys.meta_path.insert(0, _FrozenFinder(self.modules))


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
        self._file = file

    def get_code(self, fullname: str) -> CodeType:
        return compile(self._file.text, self._file.path, "exec", dont_inherit=True)


_INSTALLED = tuple(
    f"{folder}/"
    for folder in (
        *(sysconfig.get_path(kind) for kind in ("stdlib", "platstdlib", "purelib", "platlib")),
        *site.getsitepackages(),
        site.getusersitepackages(),
    )
)


def _users_file(name: str, module: object) -> Path | None:
    """Returns the source file of a module that is the user's own, and None for any other."""
    spec = vars(module).get("__spec__") if isinstance(module, ModuleType) else None
    if spec is None or spec.name != name or not isinstance(spec.loader, importlib.machinery.SourceFileLoader):
        return None
    if name.partition(".")[0] == "meshcut" or spec.loader.path.startswith(_INSTALLED):
        return None
    return Path(spec.loader.path) if Path(spec.loader.path).is_file() else None
