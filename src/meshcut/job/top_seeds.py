"""Has a seed at the top of a job's file hold for each `meshcut.open`, although the file runs only once.

The generators that the top has seeded are put back as it left them. A top that only draws from a generator must leave
the caller's seed alone, and a state does not show which was done. So two fresh processes import the file after
different seeds. The top has seeded the generators on which they then agree.
"""

import contextlib
import importlib
import io
import random
import sys
import weakref
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from types import ModuleType
from typing import Any

import numpy as np

from meshcut.data.seeding import seed_all
from meshcut.errors import BadInput, MeshcutError
from meshcut.job.child import Child, Surroundings
from meshcut.job.in_caller import imported_job
from meshcut.job.user_code import user_code
from meshcut.project.modules import modules_named_in
from meshcut.project.own_code import is_users_module


@dataclass
class _AfterTop:
    """A job's generators, as its import has left them."""

    spec: object
    """`importlib.reload` replaces this. The import is then the caller's own."""
    earlier_modules: list[str]
    """The user's modules that had been imported before. Their tops are no part of the job's."""
    generators: dict[str, Any]
    states: dict[str, Any]
    seeded: set[str] | None = None


_after_top: weakref.WeakKeyDictionary[ModuleType, _AfterTop] = weakref.WeakKeyDictionary()


def noting_generators(run_top: Callable[[], ModuleType]) -> ModuleType:
    """Imports a job's file by that function, and notes the states of its generators."""
    earlier = _users_modules()
    module = run_top()
    generators = _generators_of(module, earlier)
    states = {name: _state_of(generator) for name, generator in generators.items()}
    _after_top[module] = _AfterTop(module.__spec__, list(earlier), generators, states)
    return module


def restore_seeds(job_file: str, import_job: Callable[[str], ModuleType]) -> None:
    """Puts back the generators that a job's top has seeded, if `import_job` has run that top in this process."""
    module = imported_job(job_file)
    top = _after_top.get(module) if module else None
    if not module or not top or top.spec is not module.__spec__:
        return
    moved = {name for name, each in top.generators.items() if _text_of(_state_of(each)) != _text_of(top.states[name])}
    if moved and top.seeded is None:
        file = str(module.__file__)
        earlier = [name for name in modules_named_in(file, {}, skipped=set()) if name in top.earlier_modules]
        afresh = partial(_states_after_import, partial(import_job, file), earlier, "torch" in sys.modules)
        first, second = (_in_a_child(partial(afresh, seed), file) for seed in (1, 2))
        top.seeded = {name for name, state in first.items() if second.get(name) == state}
    for name in moved & (top.seeded or set()):
        _set_state(top.generators[name], top.states[name])


def _in_a_child(function: Callable[[], dict[str, str]], file: str) -> dict[str, str]:
    try:
        with contextlib.closing(Child(Surroundings.here())) as child:
            return child.call(function)
    except MeshcutError as error:
        raise BadInput(
            f"{file} has been opened before, and a fresh process must import it to show what its top seeds. Reload it "
            f"with importlib.reload, or build the job yourself and open that.\n{error}"
        ) from None


def _states_after_import(
    run_top: Callable[[], ModuleType], earlier: list[str], has_torch: bool, seed: int
) -> dict[str, str]:
    """Runs in a child."""
    with contextlib.redirect_stdout(io.StringIO()):
        with user_code("importing a module of the job", remedy=""):
            for name in earlier:
                importlib.import_module(name)
        if has_torch:
            importlib.import_module("torch")
        seed_all(seed)
        return {name: _text_of(state) for name, state in _after_top[run_top()].states.items()}


def _users_modules() -> dict[str, dict[str, Any]]:
    """Returns the globals of each."""
    modules = {name: each for name, each in list(sys.modules.items()) if type(each) is ModuleType}
    return {name: vars(each) for name, each in modules.items() if "__file__" in vars(each) and is_users_module(each)}


def _generators_of(job: ModuleType, earlier: dict[str, dict[str, Any]]) -> dict[str, Any]:
    """Returns the libraries' global generators, and those among the globals of the modules that are new."""
    torch = sys.modules.get("torch")
    kinds = (random.Random, np.random.RandomState, np.random.Generator, *([torch.Generator] if torch else []))
    old = {id(value) for namespace in earlier.values() for value in list(namespace.values())}
    new = {name: each for name, each in _users_modules().items() if name not in earlier and each is not vars(job)}
    found = {"random": random, "numpy": np.random, **({"torch": torch.default_generator} if torch else {})}
    for name, namespace in (new | {"": vars(job)}).items():
        own = {key: value for key, value in namespace.items() if type(value) in kinds and id(value) not in old}
        found |= {f"{name}.{key}": value for key, value in own.items()}
    return found


def _state_of(generator: Any) -> Any:
    if isinstance(generator, np.random.Generator):
        return generator.bit_generator.state
    return generator.getstate() if hasattr(generator, "getstate") else generator.get_state()


def _set_state(generator: Any, state: Any) -> None:
    if isinstance(generator, np.random.Generator):
        generator.bit_generator.state = state
    else:
        (generator.setstate if hasattr(generator, "setstate") else generator.set_state)(state)


def _text_of(state: Any) -> str:
    with np.printoptions(threshold=sys.maxsize):
        return repr(state.tolist() if hasattr(state, "tolist") else state)
