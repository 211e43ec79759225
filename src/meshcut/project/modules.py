"""Lists a job's own modules: those that this process has imported, and those that their import statements name."""

import ast
import contextlib
import functools
import importlib.util
import os
import sys
from collections.abc import Mapping, Sequence
from importlib.machinery import ModuleSpec, SourceFileLoader
from pathlib import Path

from meshcut.project.own_code import is_users_code, loaded_namespaces
from meshcut.system.garbage import without_garbage_collection

MOST_FOLLOWED_BYTES = 500_000
"""Import statements outside the job's folder are followed in only this much source. A large checkout takes long."""


def own_modules(job_file: str) -> dict[str, str]:
    """Returns the file of each module by its name. The job's file is not among them."""
    specs = {name: each.get("__spec__") for name, each in loaded_namespaces().items()}
    loaded = {name: file for name, spec in specs.items() if (file := _users_file(name, spec))}
    found = loaded | modules_named_in(job_file, loaded, skipped=set(sys.modules))
    return {name: file for name, file in found.items() if os.path.realpath(file) != os.path.realpath(job_file)}


def modules_named_in(job_file: str, others: Mapping[str, str], skipped: set[str]) -> dict[str, str]:
    """Returns the user's modules that the import statements of a job's file and of `others` lead to, step by step.

    Each is the file that a process would import which had not imported the module yet.
    """
    found, unread, room = dict[str, str](), [*others.items(), ("", job_file)], MOST_FOLLOWED_BYTES
    while unread:
        importer, file = unread.pop()
        try:
            text = Path(file).read_bytes()
        except OSError:  # Importing it will say so, if anyone does.
            found.pop(importer, None)
            continue
        if not Path(file).is_relative_to(os.path.dirname(job_file)):
            room -= len(text)
            if room < 0:
                continue
        package = importer if Path(file).stem == "__init__" else importer.rpartition(".")[0]
        for name in sorted(_parse_imports(text, package) - found.keys() - skipped):
            if imported := _users_file(name, _find_without_importing(name)):
                found[name] = imported
                unread.append((name, imported))
    return found


@functools.lru_cache(maxsize=4096)  # A large checkout takes seconds to parse, and a standby may ask again.
@without_garbage_collection()
def _parse_imports(text: bytes, package: str) -> frozenset[str]:
    """Returns every name in a file's import statements that may be a module's, with those of its packages."""
    names: list[str] = []
    with contextlib.suppress(SyntaxError, ValueError, RecursionError):  # Importing it will say so, if anyone does.
        for node in ast.walk(ast.parse(text)):
            if isinstance(node, ast.Import):
                names += [alias.name for alias in node.names]
            elif isinstance(node, ast.ImportFrom) and node.level <= len(package.split(".")) * bool(package):
                base = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
                names += [f"{base}.{alias.name}" for alias in node.names]
    return frozenset(name.rsplit(".", cuts)[0] for name in names for cuts in range(name.count(".") + 1))


def _find_without_importing(name: str) -> ModuleSpec | None:
    """Finds a module. `importlib.util.find_spec` would run the packages that contain it."""
    if "." not in name:
        return _find(name, None)
    package = _find_without_importing(name.rpartition(".")[0])
    if not package or not (folders := list(package.submodule_search_locations or ())):
        return None
    try:
        return _find(name, folders)
    except KeyError:  # Python can describe a namespace package only once its parent has been imported.
        spec = ModuleSpec(name, None)
        spec.submodule_search_locations = [os.path.join(each, name.rpartition(".")[2]) for each in folders]
        return spec


def _find(name: str, path: Sequence[str] | None) -> ModuleSpec | None:
    finders = (each for each in sys.meta_path if hasattr(each, "find_spec"))
    return next(filter(None, (each.find_spec(name, path) for each in finders)), None)


def _users_file(name: str, spec: ModuleSpec | None) -> str | None:
    """Returns the source file of a module that is the user's own, and None for any other."""
    if spec is None or getattr(spec, "name", None) != name or not isinstance(spec.loader, SourceFileLoader):
        return None
    path = os.fspath(spec.loader.path)
    return path if is_users_code(name, path) and os.path.isfile(path) else None
