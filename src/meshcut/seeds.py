"""Makes the generators of NumPy, `random`, JAX and PyTorch ignore their seeds, for an experiment on a batch.

Noise is then the same in every batch, and stored rows are not (see other_rows.py). A generator that this misses keeps
its seed, so that its numbers look like stored data. That can refuse a job, but never admit one.
"""

import contextlib
import dataclasses
import functools
import itertools
import random
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from types import SimpleNamespace
from typing import Any, TypeVar

import jax
import numpy as np
from jax.extend.core import primitives

from meshcut.own_code import is_model_file

T = TypeVar("T")

is_a_copy = ContextVar("is_a_copy", default=False)
_patching = threading.RLock()
_thread = threading.local()
"""Has `sites` and `seeds` on the threads that take part. Any other may be the user's, and sees no difference."""


@dataclasses.dataclass
class _Sites:
    """The stacks at which a batch seeds a generator each time that it is made."""

    known: set[object] = dataclasses.field(default_factory=set)
    is_complete: bool = False


def ignoring(make: Callable[[], T]) -> T:
    """Makes a batch whose generators get the seeds 1, 2 and so on, on this thread and in tasks that it gives a pool.

    No cache of the job's may keep a false draw. So the batch must have been made just before, and only the seeding that
    it does again is changed. The true batch is also made last, for a cache that is too small to hold all of one.
    """
    assert is_a_copy.get()
    with _patched() as sites:
        with _taking_part(1, sites):
            make()
        sites.is_complete = True
        with _taking_part(1, sites):
            result = make()
    make()
    return result


def are_given_by(make: Callable[[], object]) -> bool:
    """Returns whether a batch seeds any generator. It changes no seed."""
    with _patched() as sites, _taking_part(1, sites):
        make()
    return bool(sites.known)


@contextlib.contextmanager
def on_a_copy(is_so: bool = True) -> Iterator[None]:
    """Runs a block whose build of the job is never trained on. Only such a one may be given false seeds."""
    token = is_a_copy.set(is_so)
    try:
        yield
    finally:
        is_a_copy.reset(token)


@contextlib.contextmanager
def _patched() -> Iterator[_Sites]:
    with _patching, contextlib.ExitStack() as stack:
        for owner, name, replacement in _replacements():
            stack.callback(setattr, owner, name, getattr(owner, name))
            setattr(owner, name, replacement)
        yield _Sites()


def _is_ignored_here() -> bool:
    """Returns whether the seed that is being given is to be replaced."""
    if not (sites := getattr(_thread, "sites", None)):
        return False
    stack = ((frame.f_code, line) for frame, line in traceback.walk_stack(sys._getframe()))
    site = tuple(each for each in stack if is_model_file(each[0].co_filename))
    if not sites.is_complete:
        sites.known.add(site)
    return sites.is_complete and site in sites.known


@contextlib.contextmanager
def _taking_part(first: int, sites: _Sites) -> Iterator[None]:
    kinds = random.Random, getattr(sys.modules.get("torch"), "Generator", random.Random)
    profiler: Any = sys.getprofile()

    def seed_again(_: object, event: str, function: Any) -> None:
        """Compiled types cannot be patched, but a profiler sees their methods return."""
        is_seeded = event == "c_return" and function.__name__ in ("seed", "manual_seed")
        if is_seeded and isinstance(function.__self__, kinds) and _is_ignored_here():
            function(next(_thread.seeds))

    _thread.sites, _thread.seeds = sites, itertools.count(first)
    try:
        with jax.disable_jit():
            sys.setprofile(seed_again)
            yield
    finally:
        profiler.enable() if hasattr(profiler, "enable") else sys.setprofile(profiler)
        _thread.sites = None


def _either(
    original: Callable[..., Any], replacement: Callable[..., Any], applies: Callable[[], object] = _is_ignored_here
) -> Callable[..., Any]:
    """Returns a function that calls `replacement(original, ...)` where that `applies`."""

    def call(*args: Any, **kwargs: Any) -> Any:
        return replacement(original, *args, **kwargs) if applies() else original(*args, **kwargs)

    return call


def _replacements() -> Iterator[tuple[Any, str, Any]]:
    """NumPy's compiled code looks these names up for each seed, however the job has imported its functions."""
    sequences, legacy = (sys.modules[f"{np.random.__name__}.{name}"] for name in ("bit_generator", "_mt19937"))
    yield sequences, "_coerce_to_uint32_array", _either(sequences._coerce_to_uint32_array, _next_seed)
    yield legacy, "operator", SimpleNamespace(index=_either(legacy.operator.index, _as_if_an_array))
    yield legacy, "np", SimpleNamespace(**vars(np) | {"asarray": _either(np.asarray, _next_seed)})
    for name in ("Philox", "PCG64", "PCG64DXSM"):
        yield np.random, name, _without_counter(getattr(np.random, name))
    for name in ("seed", "fold_in", "split", "bits", "gamma"):
        primitive = getattr(primitives, f"random_{name}_p")
        compute = _compiled(primitive.impl) if name == "gamma" else primitive.impl
        yield primitive, "impl", _either(compute, _draw, _takes_part)
    yield ThreadPoolExecutor, "submit", _either(ThreadPoolExecutor.submit, _submit, _takes_part)


def _takes_part() -> bool:
    return getattr(_thread, "sites", None) is not None


def _next_seed(*_: object, **__: object) -> np.ndarray:
    return np.array([next(_thread.seeds)], np.uint32)


def _as_if_an_array(*_: object) -> None:
    raise TypeError


@functools.cache
def _without_counter(kind: Any) -> type:
    """Returns a bit generator that also ignores a key, a counter or a jump, each of which can stand for a seed."""
    methods = {name: _either(getattr(kind, name), lambda _, self, *__, **___: self) for name in ("advance", "jumped")}
    methods["__init__"] = _either(kind.__init__, lambda start, self, *_, **__: start(self, 0))
    return type(kind.__name__, (kind,), methods)


def _draw(compute: Callable[..., Any], *operands: Any, **params: Any) -> Any:
    def replaced(operand: Any) -> Any:
        if jax.dtypes.issubdtype(jax.typeof(operand).dtype, jax.dtypes.prng_key):
            return jax.random.wrap_key_data(replaced(jax.random.key_data(operand)), impl=jax.random.key_impl(operand))
        numbers = np.arange(np.size(operand)).reshape(np.shape(operand)) + next(_thread.seeds)
        return jax.numpy.asarray(numbers, jax.typeof(operand).dtype)

    with jax.disable_jit(False):
        return compute(*(map(replaced, operands) if _is_ignored_here() else operands), **params)


@functools.cache
def _compiled(gamma: Callable[..., Any]) -> Callable[..., Any]:
    """Uncompiled, a draw from the gamma distribution would run a loop in Python for each element."""
    return jax.jit(gamma, static_argnames="log_space")


def _submit(submit: Callable[..., Any], pool: object, task: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    return submit(pool, _taking_part(next(_thread.seeds), _thread.sites)(task), *args, **kwargs)
