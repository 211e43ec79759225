"""Makes the generators of NumPy, `random`, JAX and PyTorch ignore their seeds, for an experiment on a batch.

Noise is then the same in every batch, and stored rows are not (see other_rows.py). A generator that this misses keeps
its seed, so that its numbers look like stored data. That can refuse a job, but never admit one.
"""

import contextlib
import functools
import itertools
import random
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from typing import Any

import jax
import numpy as np
from jax.extend.core import primitives

_patching = threading.RLock()
_thread = threading.local()
"""Has `seeds` on the threads that take part. Any other may be the user's, and sees no difference."""


@contextlib.contextmanager
def ignored() -> Iterator[None]:
    """Runs a block whose generators get the seeds 1, 2 and so on, on this thread and in tasks that it gives a pool."""
    with _patching, contextlib.ExitStack() as stack:
        for owner, name, replacement in _replacements():
            stack.callback(setattr, owner, name, getattr(owner, name))
            setattr(owner, name, replacement)
        with _taking_part(1):
            yield


@contextlib.contextmanager
def _taking_part(first: int) -> Iterator[None]:
    kinds = random.Random, getattr(sys.modules.get("torch"), "Generator", random.Random)
    profiler: Any = sys.getprofile()

    def seed_again(_: object, event: str, function: Any) -> None:
        """Compiled types cannot be patched, but a profiler sees their methods return."""
        is_seeded = event == "c_return" and function.__name__ in ("seed", "manual_seed")
        if is_seeded and isinstance(function.__self__, kinds):
            function(next(_thread.seeds))

    before, _thread.seeds = getattr(_thread, "seeds", None), itertools.count(first)
    try:
        with jax.disable_jit():
            sys.setprofile(seed_again)
            yield
    finally:
        profiler.enable() if hasattr(profiler, "enable") else sys.setprofile(profiler)
        _thread.seeds = before


def _either(original: Callable[..., Any], replacement: Callable[..., Any]) -> Callable[..., Any]:
    """Returns a function that calls `replacement(original, ...)` on a thread that takes part."""

    def call(*args: Any, **kwargs: Any) -> Any:
        takes_part = getattr(_thread, "seeds", None)
        return replacement(original, *args, **kwargs) if takes_part else original(*args, **kwargs)

    return call


def _replacements() -> Iterator[tuple[Any, str, Any]]:
    """NumPy's compiled code looks these names up for each seed, however the job has imported its functions."""
    sequences, legacy = (sys.modules[f"{np.random.__name__}.{name}"] for name in ("bit_generator", "_mt19937"))
    yield sequences, "_coerce_to_uint32_array", _either(sequences._coerce_to_uint32_array, _next_seed)
    yield legacy, "operator", SimpleNamespace(index=_either(legacy.operator.index, _as_if_an_array))
    yield legacy, "np", SimpleNamespace(**vars(np) | {"asarray": _either(np.asarray, _next_seed)})
    for name in ("Philox", "PCG64", "PCG64DXSM"):
        yield np.random, name, _without_counter(getattr(np.random, name))
    for name in ("seed", "fold_in", "split", "bits"):
        primitive = getattr(primitives, f"random_{name}_p")
        yield primitive, "impl", _either(primitive.impl, _with_next_keys)
    yield ThreadPoolExecutor, "submit", _either(ThreadPoolExecutor.submit, _submit)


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


def _with_next_keys(compute: Callable[..., Any], *operands: Any, **params: Any) -> Any:
    def replaced(operand: Any) -> Any:
        if jax.dtypes.issubdtype(jax.typeof(operand).dtype, jax.dtypes.prng_key):
            return jax.random.wrap_key_data(replaced(jax.random.key_data(operand)), impl=jax.random.key_impl(operand))
        numbers = np.arange(np.size(operand)).reshape(np.shape(operand)) + next(_thread.seeds)
        return jax.numpy.asarray(numbers, jax.typeof(operand).dtype)

    with jax.disable_jit(False):
        return compute(*map(replaced, operands), **params)


def _submit(submit: Callable[..., Any], pool: object, task: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    return submit(pool, _taking_part(next(_thread.seeds))(task), *args, **kwargs)
