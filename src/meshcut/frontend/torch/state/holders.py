"""Lists the places in which a Python object holds other objects, in one form for every kind of object.

The user's own code is followed everywhere: its classes, its modules and the globals that its functions name. Of an
installed library the instances and closures are, and those globals that hold plain settings or counters.
"""

import collections
import contextvars
import dis
import functools
import gc
import io
import logging
import mmap
import os
import pickle
import queue
import random
import sys
import threading
import types
import warnings
import weakref
from collections.abc import Callable, Collection, Iterator, MutableMapping, Set
from concurrent import futures
from dataclasses import dataclass, is_dataclass
from typing import Any, cast

import numpy as np
import torch
import xxhash

from meshcut.frontend.torch import private
from meshcut.frontend.torch.state.objects_in_c import UNKNOWN, may_change_unseen, state_in_c
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.tripwires import Tripwire
from meshcut.project.own_code import is_model_file, is_users_class, is_users_file, is_users_function
from meshcut.support.objects import cells_of, closure_of, delegates_of, names_in, nested_code, slots_of

_BETWEEN_THREADS = (queue.Queue, queue.SimpleQueue, threading.Event, futures.Executor, futures.Future)
"""Other threads change these, so they can be neither compared nor put back."""
_OUTPUTS = (logging.Logger, logging.Handler, threading.Thread)
"""What a step may write to, without any effect on what it computes."""
COPIED_BYTES = 1 << 20
"""An array up to this size is copied, so that it can be put back. A larger one is only hashed."""
_BY_NAME = frozenset({"globals", "vars", "eval", "exec", "__globals__", "f_globals", "import_module", "__import__"})
"""A function that names one of these may reach any of its globals."""
_NUMBERS = (bool, int, float, Number, Tripwire)
_MOST_SETTINGS = 100
_STORES = ("sqlite3", "_dbm", "_gdbm", "socket", "multiprocessing.connection")
"""The modules whose objects keep their state outside the process."""
_CACHED = type(functools.cache(len))
_SHOWN_WHOLE: tuple[type, ...] = (
    *(dict, list, tuple, set, collections.deque, types.SimpleNamespace, types.MappingProxyType, Iterator, weakref.ref),
    *(types.FunctionType, types.MethodType, functools.partial, staticmethod, classmethod, property, _CACHED),
    *(random.Random, np.random.Generator, np.random.BitGenerator, np.random.RandomState, np.random.SeedSequence),
    *(np.ndarray, torch.Generator, threading.local),
)
_MADE_BY_DYNAMO = "__dynamo_disable"
"""PyTorch keeps a wrapper in this attribute of a function, from its first call on."""
UNWALKED = "_meshcut_unwalked"
"""An object may have this attribute, with the names of others that take long to walk and are watched in another way."""
_DICTS = (collections.OrderedDict, dict)
_CACHES_OF_CLASSES = ("_abc_impl", "__slotnames__", "__annotations__")


@dataclass(slots=True, eq=False)
class Holder:
    """A group of places in one object, such as its attributes or its items."""

    label: str
    """The format of a place's path, from its object's `path` and its `key`."""
    read: Callable[[], dict[Any, Any]]
    """Returns a shallow copy of what the places hold."""
    write: Callable[[dict[Any, Any]], object] | None = None
    """Makes the places hold exactly this."""
    followed: Collection[Any] | None = None
    """The keys of the places whose objects the step may reach, or None for all."""
    is_copy: bool = False
    """Whether the places are those of a copy of the object's state, such as pickle gets."""
    is_sequence: bool = False
    """Whether the keys are positions."""
    is_fixed: bool = False
    """Whether `read` always returns the same."""
    is_cache: bool = False
    """Whether the places hold a function's remembered results. `write` then forgets them all."""
    live: Any = None
    """The dict or the list that has the places, if that is faster to compare than to read."""
    home: Callable[[Any], object] | None = None
    """Returns the namespace or the cell that a variable is in, if other holders may show that variable too."""


def holders_of(thing: Any) -> Iterator[Holder]:
    """Yields every group of places in an object."""
    if type(thing) is Holder:
        yield thing
    elif type(thing) is dict:
        yield _mapping("{path}[{key}]", thing)
    elif is_meshcuts(thing) and hasattr(type(thing), "steps_done"):
        yield Holder("{path}.{key}", lambda: {"steps_done": thing.steps_done}, is_copy=True)
    elif thing is os.environ or is_meshcuts(thing):
        return
    elif isinstance(thing, _BETWEEN_THREADS) or type(thing).__module__ in _STORES:
        yield Holder("{path}", lambda: {0: UNKNOWN}, is_copy=True)
    elif isinstance(thing, _OUTPUTS):
        yield attributes(thing, [x for x, value in vars(thing).items() if type(value) in _NUMBERS and x[0] != "_"])
    elif isinstance(thing, io.IOBase):
        yield Holder("{path}", lambda: {0: position_in(thing), 1: _hash_of_text(thing)}, is_copy=True)
    elif isinstance(thing, types.ModuleType):
        if is_users_file(vars(thing).get("__file__")):
            yield _mapping("{path}.{key}", vars(thing), [name for name in vars(thing) if not name.startswith("__")])
        else:
            yield _of_library(thing)
    elif isinstance(thing, type):
        if has_users_code(thing):
            yield _of_class(thing)
            yield _fixed(dict(enumerate(thing.__bases__)))
        else:
            yield _of_library(thing)
            yield _fixed({"__module__": _library_of(thing)})
    elif isinstance(thing, types.FunctionType):
        yield from _of_function(thing)
    elif isinstance(thing, torch.Tensor):
        yield attributes(thing, ["grad"] * (thing.is_leaf or thing.retains_grad) + [*private.TENSOR_HOOKS])
        yield _mapping("{path}.{key}", vars(thing))
    else:
        yield from _of_instance(thing)


@functools.cache
def is_opaque(kind: type) -> bool:
    """Tells whether instances have a value in C that no holder shows, as a date or a `Decimal` has."""
    in_c = (each for each in kind.__mro__ if isinstance(vars(each).get("__new__"), types.BuiltinFunctionType))
    return next(in_c, object) is not object and not issubclass(kind, _SHOWN_WHOLE)


def is_meshcuts(thing: Any) -> bool:
    """Tells whether an object is a job, a run or a source of data. Those look after their own state."""
    return str(type(thing).__module__).startswith("meshcut.") and not isinstance(thing, torch.Tensor)


def _of_library(owner: Any) -> Holder:
    """Returns the settings, counters and user's patches in an installed module or class, and not its registries."""

    def read() -> dict[str, Any]:
        return {name: x for name, x in list(variables.items()) if is_setting(x) and not name.startswith("__")}

    def write(contents: dict[str, Any]) -> None:
        for name in read().keys() - contents.keys():
            if name not in original:
                delattr(owner, name)
            elif is_patch(variables[name]):
                setattr(owner, name, original[name])
        for name, value in contents.items():
            if (held := variables.get(name)) is not value and (is_setting(held) or is_patch(value)):
                setattr(owner, name, value)

    original = dict(variables := vars(owner))
    return Holder(f"{getattr(owner, '__name__', '')}.{{key}}", read, write, live=variables, home=lambda _: variables)


def is_setting(value: Any) -> bool:
    """Tells whether a global of an installed module is watched even if no code names it (registries.py)."""
    if (kind := type(value)) in (dict, list, types.SimpleNamespace):
        items = value if kind is list else (value if kind is dict else vars(value)).values()
        return 0 < len(items) <= _MOST_SETTINGS and all(type(each) in _NUMBERS for each in items)
    return kind in _NUMBERS or kind is str or value is None or is_patch(value)


def is_patch(value: Any) -> bool:
    return type(value) is types.FunctionType and is_users_file(value.__code__.co_filename)


def _of_function(function: types.FunctionType) -> Iterator[Holder]:
    code = function.__code__
    cells = cells_of(function)

    def write(contents: dict[str, Any]) -> None:
        for name, value in contents.items():
            cells[name].cell_contents = value

    yield Holder("{key}", functools.partial(closure_of, function), write, is_fixed=not cells, home=cells.get)
    yield _mapping("{path}.{key}", vars(function), vars(function).keys() - {_MADE_BY_DYNAMO})
    yield _fixed({"code": code})
    if is_users_function(function):
        yield Holder(
            "{path}.{key}", lambda: {"defaults": function.__defaults__, "keyword_defaults": function.__kwdefaults__}
        )
        names = set(names_in(code))
        modules = {name: sys.modules[name] for name in sorted(names) if name in sys.modules}
        yield _fixed(modules)
        if not names.isdisjoint(_BY_NAME) or names >= {"sys", "modules"}:
            names = names | {name for name in function.__globals__ if not name.startswith("__")}
        yield of_globals(function.__globals__, sorted(names))
        if "setattr" in names or any(dis.opmap["STORE_ATTR"] in each.co_code[::2] for each in nested_code(code)):
            yield _fixed(_inner_modules([*modules.values(), *map(function.__globals__.get, sorted(names))], names))
    elif is_model_file(code.co_filename):
        yield _fixed({"module": sys.modules.get(function.__globals__.get("__name__", ""))})


def _inner_modules(outer: list[Any], names: Set[str]) -> dict[str, Any]:
    """Returns the modules inside others that code with these names can assign to, as in `torch.nn.functional.x = y`."""
    found: dict[str, Any] = {}
    for module in outer:
        for name in sorted(names & vars(module).keys()) if type(module) is types.ModuleType else ():
            if type(inner := vars(module)[name]) is types.ModuleType and inner.__name__ not in found:
                outer.append(found.setdefault(inner.__name__, inner))
    return found


def _of_instance(thing: Any) -> Iterator[Holder]:
    kind: Any = type(thing)
    if isinstance(thing, dict | weakref.WeakKeyDictionary):
        yield _mapping("{path}[{key}]", thing)
    elif isinstance(thing, list | collections.deque | tuple):
        write = None if isinstance(thing, tuple) else lambda items: _refill(thing, items.values())
        live = thing if kind is list else None
        read = lambda: dict(enumerate(thing))  # noqa: E731
        yield Holder("{path}[{key}]", read, write, is_sequence=True, is_fixed=not write, live=live)
    elif isinstance(thing, set):
        yield Holder("{path}", lambda: {0: frozenset(thing)}, lambda x: _refill(thing, x[0]), is_copy=True, live=thing)
    elif isinstance(thing, weakref.ref) or not hasattr(thing, "__slots__"):
        yield from _of_native(thing)
    if isinstance(own := getattr(thing, "__dict__", None), dict):
        yield _mapping("{path}.{key}", own, own.keys() - own[UNWALKED] if UNWALKED in own else None)
    if slots := slots_of(kind):
        yield attributes(thing, slots)
    if has_users_code(kind) or _library_of(kind) or isinstance(thing, torch.nn.Module | torch.optim.Optimizer):
        yield Holder(kind.__name__, lambda: {"class": type(thing)}, is_fixed=not has_users_code(kind))


def _of_native(thing: Any) -> Iterator[Holder]:
    """Yields the state that an object keeps in C."""
    if isinstance(thing, mmap.mmap):
        yield Holder("{path}", lambda: {0: thing.closed or thing.tell()}, is_copy=True)
    if isinstance(thing, random.Random):
        if not isinstance(thing, random.SystemRandom):
            yield Holder("{path}", lambda: {0: thing.getstate()}, lambda state: thing.setstate(state[0]), is_copy=True)
    elif isinstance(thing, np.ndarray):
        if thing.dtype.hasobject:
            yield Holder("{path}.{key}", lambda: dict(enumerate(thing.flat)))
        elif thing.nbytes <= COPIED_BYTES or (thing.flags.writeable and not isinstance(thing, np.memmap)):
            yield _of_array(lambda: thing)
    elif isinstance(thing, np.random.Generator):
        yield Holder("{path}", lambda: {0: thing.bit_generator}, is_copy=True, is_fixed=True)
    elif isinstance(thing, np.random.BitGenerator):
        yield _pickled(lambda: thing.state, functools.partial(setattr, thing, "state"))
        yield _fixed({"seed_seq": thing.seed_seq})
    elif isinstance(thing, np.random.RandomState):
        yield _pickled(lambda: thing.get_state(legacy=False), thing.set_state)
    elif isinstance(thing, np.random.SeedSequence):
        yield Holder("{path}", lambda: {0: thing.n_children_spawned}, is_copy=True)
    elif isinstance(thing, types.GeneratorType):
        frame = thing.gi_frame
        yield Holder("{path}.{key}", lambda: {"position": frame.f_lasti, **frame.f_locals} if frame else {})
        yield Holder("{path}", functools.partial(_iterators_in, thing), is_copy=True)
    elif isinstance(thing, _CACHED):
        yield Holder("{path}", functools.partial(_referents, thing), lambda _: thing.cache_clear(), is_cache=True)
    elif delegates := delegates_of(thing):
        yield _fixed(delegates)
    elif isinstance(thing, types.BuiltinMethodType):
        yield _fixed({"self": thing.__self__, "function": thing.__name__})
    elif isinstance(thing, property):
        yield _fixed(_referents(thing))
    elif isinstance(thing, weakref.ref):
        yield _fixed({"referent": thing()})
    elif isinstance(thing, torch.Generator):
        yield _pickled(functools.partial(state_of_generator, thing), functools.partial(_set_state, thing))
    elif isinstance(thing, Iterator) and not hasattr(thing, "__dict__"):
        yield Holder("{path}", functools.partial(_state_of_iterator, thing), is_copy=True)
    elif isinstance(thing, contextvars.ContextVar):
        yield Holder("{path}", lambda: {0: thing.get(None)}, is_copy=True)
    elif hasattr(type(thing), "hexdigest"):
        yield Holder("{path}", lambda: {0: thing.digest(*[16] * (not thing.digest_size))}, is_copy=True)
    elif _is_writable_buffer(thing):
        yield _of_array(lambda: np.frombuffer(thing, np.uint8))
    elif isinstance(thing, BaseException):
        yield attributes(thing, ["args"])
    elif (
        not hasattr(thing, "__dict__")
        and not isinstance(thing, frozenset)
        and not isinstance(thing, types.FrameType | types.TracebackType | mmap.mmap)
    ):
        yield Holder("{path}", functools.partial(_referents, thing), is_fixed=hasattr(thing, "__objclass__"))
        if may_change_unseen(cast(Any, type(thing))) and state_in_c(thing):
            yield Holder("{path}", lambda: {0: state_in_c(thing)}, is_copy=True)


def _iterators_in(generator: Any) -> dict[int, Any]:
    """Returns the iterators of a generator's loops, which are in none of its variables."""
    return dict(enumerate(each for each in gc.get_referents(generator) if isinstance(each, Iterator)))


def _referents(thing: Any) -> dict[int, Any]:
    return dict(enumerate(gc.get_referents(thing)))


def _pickled(get: Callable[[], Any], put: Callable[[Any], object]) -> Holder:
    return Holder("{path}", lambda: {0: pickle.dumps(get())}, lambda state: put(pickle.loads(state[0])), is_copy=True)


def _of_array(get: Callable[[], np.ndarray]) -> Holder:
    def write(contents: dict[int, bytes]) -> None:
        if len(contents[0]) == (array := get()).nbytes and array.flags.writeable:
            array[...] = np.frombuffer(contents[0], array.dtype).reshape(array.shape)

    if get().nbytes > COPIED_BYTES:
        return Holder("{path}", lambda: {0: hash_of_bytes(get())}, is_copy=True)
    return Holder("{path}", lambda: {0: get().tobytes()}, write, is_copy=True)


def bytes_of(tensor: torch.Tensor) -> np.ndarray:
    """Returns the memory of a real tensor, with a last dimension for the bytes of each element."""
    with private.without_python_dispatch(), private.without_function_modes():
        return tensor.detach().resolve_conj().unsqueeze(-1).view(torch.uint8).numpy()


def hash_of_bytes(array: np.ndarray) -> int:
    """Returns a hash of an array's elements."""
    return xxhash.xxh3_64_intdigest(np.ravel(array, "K").view(np.uint8).data)


def _is_writable_buffer(thing: Any) -> bool:
    try:
        with memoryview(thing) as view:
            return (
                view.c_contiguous
                and not view.readonly
                and not (isinstance(thing, mmap.mmap) and view.nbytes > COPIED_BYTES)
            )
    except (TypeError, ValueError, BufferError):
        return False


def _hash_of_text(file: io.IOBase) -> int | None:
    is_kept = isinstance(file, io.StringIO | io.BytesIO) and position_in(file) is not None
    return hash(file.getvalue()) if is_kept else None  # type: ignore[attr-defined]


def position_in(file: io.IOBase) -> Any:
    """Returns how far a file has been read. One that is only written has no such state."""
    if file.closed or file in (sys.stdout, sys.stderr) or not file.readable():
        return None
    try:
        return file.tell()
    except OSError:  # A pipe cannot tell, and neither can a text file while its lines are iterated over.
        return UNKNOWN


def _state_of_iterator(iterator: Any) -> dict[int, Any]:
    """An iterator in C shows its state only to pickle, if at all."""
    try:
        with warnings.catch_warnings(action="ignore"):
            return dict(enumerate(iterator.__reduce_ex__(2)[1:3]))
    except (TypeError, pickle.PicklingError):
        return {0: UNKNOWN}


def state_of_generator(generator: torch.Generator) -> bytes:
    """Returns all that decides what a generator draws."""
    with private.without_modes(), private.without_function_modes():
        return generator.get_state().numpy().tobytes()


def _set_state(generator: torch.Generator, state: bytes) -> None:
    with private.without_modes():
        generator.set_state(torch.frombuffer(bytearray(state), dtype=torch.uint8))


@functools.cache
def has_users_code(kind: type) -> bool:
    """A library's class counts too once the user has replaced one of its methods."""
    files = [each.__code__.co_filename for each in vars(kind).values() if isinstance(each, types.FunctionType)]
    return kind.__module__ == "__main__" or is_users_class(kind) or any(map(is_users_file, files))


@functools.cache
def _library_of(kind: type) -> types.ModuleType | None:
    """Returns the module that defines a class, if that is a library of models and not a framework."""
    module = sys.modules.get(kind.__module__)
    return module if is_model_file(getattr(module, "__file__", None) or "") else None


def _fixed(contents: dict[Any, Any]) -> Holder:
    return Holder("{path}.{key}", contents.copy, is_fixed=True)


def _mapping(label: str, mapping: MutableMapping[Any, Any], followed: Collection[Any] | None = None) -> Holder:
    kind: Any = dict if type(mapping) is dict else next((x for x in _DICTS if isinstance(mapping, x)), type(mapping))

    def read() -> dict[Any, Any]:
        return dict(kind.items(mapping))  # A subclass's own methods might fill a lazy table.

    def write(contents: dict[Any, Any]) -> None:
        held = read()
        if any(type(each).__name__ == "_lru_list_elem" for each in (*held.values(), *contents.values())):
            return  # This is the table of an `lru_cache`, whose links C would follow after they were freed.
        for key in held.keys() - contents.keys():
            del mapping[key]
        for key, value in contents.items():
            if key not in held or held[key] is not value:
                mapping[key] = value

    live = mapping if type(mapping) in (dict, collections.OrderedDict, collections.defaultdict) else None
    return Holder(
        label, mapping.copy if type(mapping) is dict else read, write, followed, live=live, home=lambda _: mapping
    )


def of_globals(variables: dict[str, Any], names: list[str]) -> Holder:
    """Returns some of a module's variables."""

    def write(contents: dict[str, Any]) -> None:
        for name in set(names) - contents.keys():
            variables.pop(name, None)
        variables.update(contents)

    read = lambda: {name: variables[name] for name in names if name in variables}  # noqa: E731
    return Holder("{key}", read, write, home=lambda _: variables)


def attributes(thing: Any, names: Collection[str]) -> Holder:
    """Returns some of an object's attributes."""

    def read() -> dict[str, Any]:
        return {name: getattr(thing, name) for name in names if hasattr(thing, name)}

    def write(contents: dict[str, Any]) -> None:
        held = read()
        for name, value in contents.items():
            if name not in held or held[name] is not value:
                (object.__setattr__ if is_dataclass(thing) else setattr)(thing, name, value)  # It may be frozen.

    return Holder("{path}.{key}", read, write)


def _of_class(kind: type) -> Holder:
    def read() -> dict[str, Any]:
        return {name: value for name, value in vars(kind).items() if name not in _CACHES_OF_CLASSES}

    def write(contents: dict[str, Any]) -> None:
        for name in read().keys() - contents.keys():
            delattr(kind, name)
        for name, value in contents.items():
            if name not in vars(kind) or vars(kind)[name] is not value:
                setattr(kind, name, value)

    return Holder("{path}.{key}", read, write)


def _refill(container: Any, items: Any) -> None:
    container.clear()
    (container.update if isinstance(container, set) else container.extend)(items)
