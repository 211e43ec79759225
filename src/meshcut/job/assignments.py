"""Refuses a call with a job file if the caller has assigned to one of the job's modules, which the job would not see.

    import config
    config.RATE = 0.05
    meshcut.train("job.py", ...)        # job.py runs in a fresh process, where config.RATE is 0.01

Python keeps no record of assignments. So another fresh process imports the modules that the caller and the job have in
common, and the values of their globals are compared. A caller that has imported none of them pays nothing.
Comparing the two jobs (see api/library_settings.py) is not enough, since a value may show in any one batch.
"""

import contextlib
import copyreg
import importlib
import importlib.util
import os
import sys
import warnings
import weakref
from collections.abc import Iterable, Mapping
from contextvars import ContextVar
from functools import cached_property, partial
from pathlib import Path
from types import CodeType, FunctionType, MappingProxyType, ModuleType
from typing import Any

import numpy as np
import xxhash

from meshcut.errors import BadInput
from meshcut.job.child import Child, Surroundings
from meshcut.project.own_code import installed_path, is_users_class, is_users_code, is_users_module, loaded_namespaces
from meshcut.support.objects import Visit, Walk, closure_of

Globals = dict[str, int]
"""A hash of each value of a module, by name."""

_accepted: weakref.WeakKeyDictionary[ModuleType, Globals] = weakref.WeakKeyDictionary()
"""Each module's values at the last call that they passed. One that still has them may have been edited since."""
_unsteady: weakref.WeakKeyDictionary[ModuleType, list[str]] = weakref.WeakKeyDictionary()
"""The names of each module's globals that differ at every import."""
_SCALARS = (type(None), bool, int, float, complex, str, bytes)


def refuse_assignments(job_files: Mapping[str, str], surroundings: Surroundings) -> None:
    """Raises BadInput if one of the job's modules has a value here that importing it afresh does not give.

    `job_files` has their files by name.
    """
    loaded, wanted = _users_modules(), set(map(os.path.realpath, job_files.values()))
    for name in job_files:
        if name in sys.modules and loaded.get(name) not in wanted and not _was_imported_as(name):
            raise BadInput(
                f'sys.modules["{name}"] has been replaced in this process. A job file runs in a fresh process, and '
                f"would import {job_files[name]}.\nChoose the module by `settings`, or pass a meshcut.Job."
            )
    files = {name: file for name, file in loaded.items() if file in wanted}
    own = {name: _hash_globals(sys.modules[name]) for name in files}
    before = {name: _accepted.get(sys.modules[name], {}) for name in files}
    if (unseen := _differing(own, before)) or any(sys.modules[name] not in _accepted for name in files):
        fresh = _import_afresh(files, surroundings)
        changed = [each for each in _differing(own, fresh) if not before[each[0]] or each in unseen]
        # A script that is its own job makes some globals only when it is run as one, and others after this call.
        changed = [(name, key) for name, key in changed if name != "__main__" or key in fresh[name].keys() & own[name]]
        if changed:
            again = _import_afresh(files, surroundings)
            for name, key in changed:
                if fresh[name].get(key) == again[name].get(key) or before[name]:
                    raise _refusal(name, key, is_new=key not in fresh[name])
                _unsteady.setdefault(sys.modules[name], []).append(f"{name}.{key}")
            warnings.warn(
                f"{', '.join(f'{name}.{key}' for name, key in changed)}: each import gives another value, so the job "
                "has its own and not this process's. To choose one, give it in `settings`.",
                stacklevel=1,
            )
    _accepted.update({sys.modules[name]: values for name, values in own.items()})


def unsteady_globals(job_files: Mapping[str, str]) -> list[str]:
    """Returns the globals of these modules that `refuse_assignments` could not compare, since no two imports agree."""
    wanted = set(map(os.path.realpath, job_files.values()))
    modules = [sys.modules[name] for name, file in _users_modules().items() if file in wanted]
    return [name for module in modules for name in _unsteady.get(module, ())]


def _differing(own: dict[str, Globals], other: dict[str, Globals]) -> list[tuple[str, str]]:
    pairs = ((name, key) for name in own for key in own[name] | other[name])
    return [(name, key) for name, key in pairs if own[name].get(key) != other[name].get(key)]


def _was_imported_as(name: str) -> bool:
    """Tells whether a module is one that `import` has found by this name, as another job's of the same name is."""
    file = Path(getattr(sys.modules[name], "__file__", None) or "")
    stem = file.parent.name if file.stem == "__init__" else file.name.partition(".")[0]
    return getattr(sys.modules[name], "__name__", None) == name and stem == name.rpartition(".")[2]


def _refusal(name: str, key: str, is_new: bool) -> BadInput:
    found = "is set in this process, and not by" if is_new else "has another value in this process than after"
    undo = f"del {name}.{key}" if is_new else f"importlib.reload({name})"
    return BadInput(
        f"{name}.{key} {found} a fresh import of {name}. A job file runs in a fresh process, and would not see that.\n"
        "Give the value in `settings`, or build the job here and pass the meshcut.Job. If the job should not see it, "
        f"as after an edit to the file, run `{undo}` first."
    )


def _users_modules() -> dict[str, str]:
    """Returns the real path of each of the user's modules."""
    files = {name: each.get("__file__") for name, each in loaded_namespaces().items()}
    own = {name: file for name, file in files.items() if isinstance(file, str) and is_users_code(name, file)}
    return {name: os.path.realpath(file) for name, file in own.items() if name != "__mp_main__"}


def _import_afresh(files: dict[str, str], surroundings: Surroundings) -> dict[str, Globals]:
    with contextlib.closing(Child(surroundings)) as child:
        return child.call(partial(_import_and_hash, files))


def _import_and_hash(files: dict[str, str]) -> dict[str, Globals]:
    """Imports modules as the caller has, in a child. The job's own process shows what they print and warn of."""
    from meshcut.job.user_code import user_code

    os.dup2(os.open(os.devnull, os.O_WRONLY), 1)
    remedy = "This process has imported it too, so it is imported afresh to find what has been assigned to it."
    with warnings.catch_warnings(action="ignore"), user_code("importing a module of the job", remedy):
        modules = {name: _import(name, file) for name, file in files.items()}
    return {name: _hash_globals(module) for name, module in modules.items()}


def _import(name: str, file: str) -> ModuleType:
    """Imports a module by its name if that leads to its file, and otherwise by its path."""
    with contextlib.suppress(ImportError, ValueError):
        if (found := importlib.util.find_spec(name)) and found.origin and os.path.realpath(found.origin) == file:
            return importlib.import_module(name)
    spec = importlib.util.spec_from_file_location(Path(file).stem if name == "__main__" else name, file)
    assert spec and spec.loader
    sys.path.append(os.path.dirname(file))
    sys.modules.setdefault(spec.name, module := importlib.util.module_from_spec(spec))
    spec.loader.exec_module(module)
    return module


def _hash_globals(module: ModuleType) -> Globals:
    """Leaves out Python's and pytest's own names, and the submodules that importing has added to a package."""
    hashes: Globals = {}
    for key, value in list(vars(module).items()):
        is_submodule = isinstance(value, ModuleType) and value is sys.modules.get(f"{module.__name__}.{key}")
        if key.isidentifier() and not key.startswith("__") and not is_submodule:
            try:
                hashes[key] = _hash_value(value)
            except RecursionError:
                hashes[key] = 0
    return hashes


def _hash_value(value: Any) -> int:
    """Hashes all that a value holds, by the protocol of `pickle`, alike in every process.

    A pickle itself would differ with the order of sets and the identity of strings, and refuse closures. Of a function
    or a class it hashes what can be assigned to, and not the code, which only an edit changes.
    """
    visit, _ = Walk(_hash_parts).reach([value])
    return int(visit.found)


def _hash_parts(walk: Walk, visit: Visit) -> int:
    value, hashes = visit.thing, []
    try:
        parts = list(_parts_of(value))
    except Exception:  # An object may refuse in any way.
        parts = [_attributes_of(value)]
    for part in parts:
        if type(part) in _SCALARS:
            hashes.append(xxhash.xxh3_64_intdigest(part if isinstance(part, bytes) else ascii(part).encode()))
        else:
            hashes.append(walk.reach(part)[0].found or 0)
    ordered = sorted(hashes) if isinstance(value, set | frozenset) else hashes
    return xxhash.xxh3_64_intdigest(f"{type(value).__name__} {ordered}".encode())


def _parts_of(value: Any) -> Iterable[Any]:
    if isinstance(value, ModuleType):
        return [object.__getattribute__(value, "__name__")]
    if isinstance(value, set | frozenset) or type(value) in (list, tuple):
        return list(value)
    if type(value) in (dict, MappingProxyType):
        return [part for item in value.items() for part in item]
    if isinstance(value, CodeType):
        return value.co_code, value.co_consts, value.co_names
    if isinstance(value, np.memmap) and value.mode == "r":
        return value.filename, value.offset, value.shape, value.dtype.str
    if not isinstance(value, type) and hasattr(type(value), "__dlpack__"):  # Any library's array.
        return _array_parts(value)
    if callable(value) and _is_from_a_library(value):
        return value.__module__, value.__qualname__
    if isinstance(value, type):
        is_users = is_users_class(value)
        own = {key: each for key, each in vars(value).items() if is_users and not _is_pythons(key, each)}
        return value.__qualname__, own
    if isinstance(value, FunctionType):
        cells = list(closure_of(value).values())
        if installed_path(value.__code__.co_filename):  # Optax's schedules convert theirs at their first call.
            cells = [int(each) if type(each) is float and each.is_integer() else each for each in cells]
        code = value.__code__ if value.__name__ == "<lambda>" else os.path.basename(value.__code__.co_filename)
        return value.__qualname__, code, cells, value.__defaults__, value.__kwdefaults__, vars(value)
    if isinstance(value, ContextVar):
        return [value.get()]
    if isinstance(value, property):
        return value.fget, value.fset
    if (callable(value) or isinstance(value, classmethod)) and hasattr(value, "__wrapped__"):
        public = {key: each for key, each in getattr(value, "__dict__", {}).items() if not key.startswith("_")}
        return value.__wrapped__, public  # As by `jax.jit`, `jax.custom_vjp` or `functools.cache`.
    reduce = copyreg.dispatch_table.get(type(value))
    reduced: Any = reduce(value) if reduce else value.__reduce_ex__(4)
    if isinstance(reduced, str):
        return [reduced]
    state = reduced[2] if len(reduced) > 2 else None
    if isinstance(state, dict):
        state = {key: each for key, each in state.items() if not _is_filled_by_use(value, key, each)}
    return [*reduced[:2], state, *(list(items or ()) for items in reduced[3:5])]


def _attributes_of(value: Any) -> dict[str, Any] | None:
    with contextlib.suppress(Exception):
        return dict(vars(value))
    return None


def _is_filled_by_use(owner: Any, key: Any, value: Any) -> bool:
    """Tells whether an attribute is certainly no setting: a cache that holds what it should, or a serial number."""
    if key in getattr(type(owner), "_working_state", ()):
        return True
    if isinstance(cached := getattr(type(owner), str(key), None), cached_property):
        is_meshcuts = cached.func.__module__.startswith("meshcut.")
        return is_meshcuts or _hash_value(cached.func(owner)) == _hash_value(value)
    return type(value).__module__ == "flax.ids"


def _array_parts(value: Any) -> Iterable[Any]:
    try:
        array = np.asarray(value)
    except (TypeError, RuntimeError):  # NumPy has no such dtype, or the tensor has a gradient.
        return [value.tolist()]
    if array.dtype.hasobject:
        return [array.tolist()]
    return (
        str(array.dtype),
        array.shape,
        xxhash.xxh3_64_intdigest(np.ascontiguousarray(array).reshape(-1).view(np.uint8).data),
    )


def _is_from_a_library(value: Any) -> bool:
    """Tells whether a function, a method or a class is the very one that an installed module has under its name."""
    found = module = sys.modules.get(getattr(value, "__module__", None) or "")
    for name in getattr(value, "__qualname__", "").split("."):
        found = getattr(found, name, None)
    return found is value and not is_users_module(module)


def _is_pythons(key: str, value: Any) -> bool:
    """Tells whether a class's attribute is one that Python keeps there, and may fill in as the class is used."""
    return key.startswith("__") and not isinstance(value, FunctionType)
