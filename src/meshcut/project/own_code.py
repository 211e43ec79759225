"""Tells the user's own code from Python's and from what is installed.

Only the user's own is frozen for a run, and only that is followed when objects are walked. *Model code* also includes
the libraries that are no frameworks, such as Transformers. Messages and reports name its lines.
"""

import csv
import os
import re
import sys
import sysconfig
from collections.abc import Iterable
from functools import cache
from importlib import metadata
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

_INSTALLED = re.compile(r".*/(?:site|dist)-packages/(.+)")
_PYTHONS_FOLDERS = tuple(f"{sysconfig.get_path(kind)}/" for kind in ("stdlib", "platstdlib"))
_GENERATED = ("<frozen", "<string>", "<@beartype")
_NEVER_THE_USERS = ("jax", "jaxlib", "meshcut", "torch")
"""These are often installed from a checkout."""

FRAMEWORKS = frozenset(
    {"jax", "jaxlib", "numpy", "scipy", "ml_dtypes", "opt_einsum", "einops", "chex", "optax", "meshcut"}
    | {"flax", "haiku", "equinox", "haliax", "keras", "penzai.core", "qwix", "aqt", "torch"}
    | {"jaxtyping", "typeguard", "beartype", "wrapt", "decorator", "toolz", "typing_extensions"}
)
"""Packages whose lines are never blamed: array libraries, neural-network frameworks, and wrappers of functions."""
MODEL_LIBRARIES = ("transformers", "diffusers", "peft", "accelerate", "timm", "torchvision")
"""These count as installed even if they run from a checkout."""


@cache
def installed_path(path: str) -> str:
    """Returns a file's path below the folder that its package is installed in, or "" if it is not installed.

    Any folder may be such a one, as after `pip install --target`. The installer's record there then lists the file.
    """
    if found := _INSTALLED.match(path):
        return found[1]
    if not os.path.isabs(path):
        return ""
    searched = set(map(os.path.abspath, sys.path))
    for folder in map(str, Path(path).parents):
        inside = os.path.relpath(path, folder)
        package = inside.partition("/")[0]
        is_library = package in MODEL_LIBRARIES and _is_in_checkout(path, [package])
        if is_library or (folder in searched and inside in _recorded_files(folder)):
            return inside
    return ""


@cache
def _recorded_files(folder: str) -> frozenset[str]:
    """Returns the files that installers have put in a folder."""
    records = (each.read_text("RECORD") or "" for each in metadata.distributions(path=[folder]))
    return frozenset(row[0] for record in records for row in csv.reader(record.splitlines()) if row)


def _is_in_checkout(path: str, packages: Iterable[str]) -> bool:
    return any(path.startswith(f"{x}/") for name in packages for x in getattr(sys.modules.get(name), "__path__", ()))


@cache
def is_users_file(path: str | None) -> bool:
    """Tells whether a file of code is the user's own."""
    if not path or installed_path(path) or path.endswith((".pyx", ".pxi")):  # Cython gives no full paths.
        return False
    return not path.startswith((*_PYTHONS_FOLDERS, *_GENERATED)) and not _is_in_checkout(path, _NEVER_THE_USERS)


@cache
def is_model_file(path: str) -> bool:
    """Tells whether a file is the user's own or an installed library's, and not part of a framework."""
    if inside := installed_path(path):
        parts = inside.removesuffix(".py").split("/")
        return FRAMEWORKS.isdisjoint((parts[0], ".".join(parts[:2])))
    return is_users_file(path) and not _is_in_checkout(path, FRAMEWORKS)


def is_users_code(module_name: str, file: str | None) -> bool:
    """Tells whether a module is the user's own. One that has no file is, unless it is built into Python."""
    if (package := module_name.partition(".")[0]) in _NEVER_THE_USERS:
        return False
    return is_users_file(file) if file else package not in sys.stdlib_module_names


def loaded_namespaces() -> dict[str, dict[str, Any]]:
    """Returns the globals of each imported module, by its name. Unlike `vars`, it runs no module that is lazy."""
    modules = {name: each for name, each in list(sys.modules.items()) if issubclass(type(each), ModuleType)}
    return {name: object.__getattribute__(each, "__dict__") for name, each in modules.items()}


def is_users_module(module: ModuleType | None) -> bool:
    """Does the same for a module that has been imported."""
    return is_users_code(getattr(module, "__name__", ""), getattr(module, "__file__", None))


def is_users_class(kind: type) -> bool:
    """Does the same for a class. One that a notebook or an unlisted module defines is the user's too."""
    return is_users_module(sys.modules.get(kind.__module__))


def is_users_function(function: FunctionType) -> bool:
    """Does the same for a function. One that `python -c` defines has no file, and is the user's too."""
    return is_users_file(function.__code__.co_filename) or function.__module__ == "__main__"
