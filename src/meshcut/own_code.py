"""Tells the user's own code from Python's and from what is installed.

Only the user's own is frozen for a run, and only that is followed when a function is fingerprinted.
"""

import re
import sys
import sysconfig
from types import ModuleType
from typing import Any

_INSTALLED = re.compile(r".*/(?:site|dist)-packages/(.+)")
_PYTHONS_FOLDERS = tuple(f"{sysconfig.get_path(kind)}/" for kind in ("stdlib", "platstdlib"))
_NEVER_THE_USERS = ("jax", "jaxlib", "meshcut")
"""These are often installed from a checkout."""


def installed_path(path: str) -> str:
    """Returns a file's path below the folder that packages are installed in, or "" if it is not installed."""
    found = _INSTALLED.match(path)
    return found[1] if found else ""


def is_users_code(module_name: str, file: str | None) -> bool:
    """Tells whether a module is the user's own. One that has no file is, unless it is built into Python."""
    if (package := module_name.partition(".")[0]) in _NEVER_THE_USERS:
        return False
    if not file:
        return package not in sys.stdlib_module_names
    return not installed_path(file) and not file.startswith(_PYTHONS_FOLDERS)


def loaded_namespaces() -> dict[str, dict[str, Any]]:
    """Returns the globals of each imported module, by its name. Unlike `vars`, it runs no module that is lazy."""
    modules = {name: each for name, each in list(sys.modules.items()) if issubclass(type(each), ModuleType)}
    return {name: object.__getattribute__(each, "__dict__") for name, each in modules.items()}


def is_users_module(module: ModuleType | None) -> bool:
    """Does the same for a module that has been imported."""
    return is_users_code(getattr(module, "__name__", ""), getattr(module, "__file__", None))
