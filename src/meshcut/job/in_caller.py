"""Imports a job's file into the user's own process, once, as Python would. `meshcut.open` builds its job from that.

Python would go on in silence with a module that has been edited, or with another folder's module of the same name. The
user has named a file, so those cases are refused.
"""

import contextlib
import inspect
import os
import re
import sys
import weakref
from collections.abc import Iterator, Mapping
from pathlib import Path
from types import CodeType, ModuleType
from typing import NamedTuple

from meshcut.errors import BadInput
from meshcut.project.modules import modules_named_in
from meshcut.project.own_code import loaded_namespaces


class _AsImported(NamedTuple):
    """A module, as it was when a job first needed it."""

    spec: object
    """`importlib.reload` replaces this."""
    text: bytes
    variables: Mapping[str, str | None]
    """The environment's variables that its top may have read."""
    values: Mapping[tuple[str, str], object]
    """The same for the globals of the job's other modules, by module and name."""


_as_imported: weakref.WeakKeyDictionary[ModuleType, _AsImported] = weakref.WeakKeyDictionary()
nameless: dict[str, ModuleType] = {}
"""The jobs whose names other modules had taken, by their files."""
_added: dict[str, str] = {}
"""Each entry that a job has put on `sys.path`, with the job's folder."""


def search_path_for(job_file: str) -> list[str]:
    """Returns `sys.path`, with the entries that the jobs of other folders have added at its end."""
    folder = os.path.dirname(os.path.realpath(job_file))
    return sorted(map(str, sys.path), key=lambda entry: _added.get(entry, folder) != folder)


def imported_job(job_file: str) -> ModuleType | None:
    """Returns the module that this process has made of a job's file, under whatever name."""
    real = os.path.realpath(job_file)
    names = os.path.basename(job_file), os.path.basename(real)
    for name, namespace in loaded_namespaces().items():
        file = namespace.get("__file__")
        if isinstance(file, str) and os.path.basename(file) in names and os.path.realpath(file) == real:
            return sys.modules[name]
    return nameless.get(real)


def namesakes(job_file: str) -> dict[str, str]:
    """Returns the files that a job's imports would lead to, for each name that has another module in this process."""
    named = _modules_of(job_file).items()
    return {name: file for name, file in named if name in sys.modules and _is_other_file(sys.modules[name], name, file)}


@contextlib.contextmanager
def importing(job_file: str) -> Iterator[None]:
    """Runs a block that imports a job and builds it. It raises BadInput if that would not run what the files say."""
    real = os.path.realpath(job_file)
    before = set(sys.path)
    sys.path[:] = dict.fromkeys([os.path.dirname(real), *search_path_for(real)])
    try:
        for name, file in namesakes(real).items():
            raise BadInput(
                f"The job imports {file}, but this process has imported {sys.modules[name].__file__} as {name}. Python "
                "keeps one module for each name, so rename one of them, or open each job in a process of its own."
            )
        if real in nameless and _change_in(nameless[real], {}):  # No `import` leads to it, so it can be run again.
            del nameless[real]
        _refuse_stale(real)
        yield
        _refuse_stale(real)
    finally:
        _added.update(dict.fromkeys(set(map(str, sys.path)) - before, os.path.dirname(real)))


def _modules_of(job_file: str) -> dict[str, str]:
    return modules_named_in(os.path.realpath(job_file), {}, skipped=set())


def _is_other_file(module: object, name: str, file: str) -> bool:
    """Tells whether `import` has found a module elsewhere. One that the user has put in its place is their choice."""
    own = getattr(module, "__file__", None)
    return (
        bool(own) and getattr(module, "__name__", "") == name and os.path.realpath(str(own)) != os.path.realpath(file)
    )


def _refuse_stale(job_file: str) -> None:
    own = {name: sys.modules[name] for name in _modules_of(job_file) if isinstance(sys.modules.get(name), ModuleType)}
    for module in filter(None, [*own.values(), imported_job(job_file)]):
        if change := _change_in(module, own):
            raise BadInput(
                f"{change} since this process imported {module.__file__}, and Python imports a file only once.\nGive "
                f'what changes in `settings`. Or run importlib.reload(sys.modules["{module.__name__}"]), and then the '
                "same for the modules that import from it."
            )


def _change_in(module: ModuleType, others: Mapping[str, ModuleType]) -> str | None:
    """Says what would make importing a module again give another one. The first look only notes how things stand."""
    if module.__name__ == "__main__":  # A script cannot be reloaded, and is the very program that the user has started.
        return None
    try:
        text = Path(module.__file__ or "").read_bytes()
    except (OSError, AttributeError):
        return None
    known = _as_imported.get(module)
    if known is None or known.spec is not module.__spec__:
        _as_imported[module] = _as_it_stands(module, text, others)
        return None
    if text != known.text:
        return "The file has been edited"
    for (other, name), was in known.values.items():
        now = getattr(sys.modules.get(other), "__dict__", {}).get(name, was)
        if now is not was and not (type(now) is type(was) and isinstance(now, int | float | str) and now == was):
            return f"{other}.{name} has changed"
    return next((f"${name} has changed" for name, was in known.variables.items() if os.environ.get(name) != was), None)


def _as_it_stands(module: ModuleType, text: bytes, others: Mapping[str, ModuleType]) -> _AsImported:
    """Notes what a module's statements outside its functions name, since those will not run again."""
    tops: list[CodeType] = []
    with contextlib.suppress(SyntaxError, ValueError):
        tops.append(compile(text, "", "exec", dont_inherit=True))
    for code in tops:  # The bodies of classes run at once too.
        tops += [x for x in code.co_consts if isinstance(x, CodeType) and not x.co_flags & inspect.CO_OPTIMIZED]
    names = {part for code in tops for name in code.co_names for part in name.split(".") if not part.startswith("__")}
    texts = (x for code in tops for x in code.co_consts if isinstance(x, str) and re.fullmatch(r"\w+", x))
    variables = {} if names.isdisjoint(("environ", "getenv")) else {name: os.environ.get(name) for name in texts}
    named = {key: vars(each) for key, each in others.items() if each is not module and key.split(".")[-1] in names}
    values = {(key, name): held[name] for key, held in named.items() for name in names & held.keys()}
    return _AsImported(module.__spec__, text, variables, values)
