"""Runs the kernels for Hopper GPUs on a CPU, with NumPy arrays for their memory.

Everything asynchronous happens as badly as the hardware may let it. A copy spoils its target at once, and fills it only
when somebody has waited for it. A matmul reads its operands only when it is awaited. Whenever a warpgroup signals a
barrier, the others run first. So a missing wait or an early release gives wrong results, and a deadlock is an error.
"""

import collections
import contextlib
from types import SimpleNamespace
from unittest import mock

import greenlet
import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.backends.accelerator.kernels import grouped, hopper_attention, hopper_sweep

SHARED_BYTES = 227 << 10


class Ref:
    def __init__(self, array):
        self.array, self.shape, self.dtype = array, array.shape, array.dtype

    @property
    def at(self):
        return _Indexer(lambda index: Ref(self._view(index)))

    def transpose(self, order):
        return Ref(self.array.transpose(order))

    def __getitem__(self, index):
        return jnp.array(self._view(index).copy())

    def __setitem__(self, index, value):
        assert (value.shape, value.dtype) == (self._view(index).shape, self.dtype)
        self._view(index)[...] = value

    def _view(self, index):
        parts = [] if index is ... else index if isinstance(index, tuple) else [index]
        for part, size in zip(parts, self.shape, strict=False):
            assert 0 <= part.start < part.stop <= size if isinstance(part, slice) else 0 <= part < size
        return self.array[(*(part if isinstance(part, slice) else int(part) for part in parts), ...)]


class _Indexer:
    def __init__(self, get):
        self._get = get

    def __getitem__(self, index):
        return self._get(index)


class _Accumulator(Ref):
    def __getitem__(self, index):
        _await_matmuls(0)
        return super().__getitem__(index)


class _Barrier:
    def __init__(self, arrivals):
        self.needed, self.arrivals, self.copies, self.seen = arrivals, 0, [], collections.Counter()

    def arrive(self):
        self.arrivals += 1
        _warpgroup().parent.switch(True)

    def wait(self):
        while self.arrivals // self.needed == self.seen[_warpgroup()]:
            _warpgroup().parent.switch(vars(_warpgroup()).pop("has_copied", False))
        self.seen[_warpgroup()] += 1
        assert self.arrivals // self.needed == self.seen[_warpgroup()], "a barrier went on to a further phase"
        while self.copies:
            source, target = self.copies.pop()
            target[...] = source[...]


_warpgroup = greenlet.getcurrent


def _copy(source, target, barrier):
    target.array[...] = np.nan
    barrier.copies.append((source, target))
    barrier.arrivals += 1
    _warpgroup().has_copied = True  # It keeps its turn, so it fetches as far ahead as its barriers let it.


def _await_stores(pending, **_):
    while len(_warpgroup().stores) > pending:
        source, target = _warpgroup().stores.pop(0)
        target[...] = source[...]


def _await_matmuls(pending):
    while len(_warpgroup().matmuls) > pending:
        sums, left, right = _warpgroup().matmuls.pop(0)
        assert left.dtype == right.dtype == jnp.bfloat16
        with np.errstate(
            invalid="ignore", over="ignore"
        ):  # Like the hardware, it sums in one order whatever the layout.
            terms = np.float64(left[...]) @ np.float64(right[...])
            sums.array += terms.astype(np.float32)


def _kernel(body, out_type, scratch_types, grid, num_threads, **_):
    def run_program(program, refs):
        scratch = jax.tree.map(lambda make: make(), scratch_types)
        assert sum(each.array.nbytes for each in jax.tree.leaves(scratch) if isinstance(each, Ref)) < SHARED_BYTES
        groups = [greenlet.greenlet(lambda: body(*refs, *scratch) or True) for _ in range(num_threads)]
        for number, group in enumerate(groups):
            group.matmuls, group.stores, group.place = [], [], {"program": program, "group": number}
        while not all(group.dead for group in groups):
            assert any([group.switch() for group in groups if not group.dead]), "the warpgroups wait for each other"

    def run(*operands):
        results = [Ref(np.full(each.shape, np.nan, each.dtype)) for each in out_type]
        refs = [*jax.tree.map(lambda array: Ref(np.asarray(array)), operands), *results]
        with jax.disable_jit():
            for program in range(*grid):
                run_program(program, refs)
        return [each[...] for each in results]

    return run


def _barriers(num_arrivals, num_barriers):
    return lambda: SimpleNamespace(at=[_Barrier(num_arrivals) for _ in range(num_barriers)])


STAND_INS = {
    "kernel": _kernel,
    "SMEM": lambda shape, dtype, **_: lambda: Ref(np.full(shape, np.nan, dtype)),
    "ACC": lambda shape, dtype: _Accumulator(np.zeros(shape, dtype)),
    "Barrier": _barriers,
    "barrier_arrive": _Barrier.arrive,
    "barrier_wait": _Barrier.wait,
    "copy_gmem_to_smem": _copy,
    "copy_smem_to_gmem": lambda *ends: _warpgroup().stores.append(ends),
    "wait_smem_to_gmem": _await_stores,
    "commit_smem": lambda: None,
    "wgmma": lambda *operands: _warpgroup().matmuls.append(operands),
    "wgmma_wait": _await_matmuls,
    "load": lambda ref, *_, **__: ref[...],
    "store": lambda ref, array, **_: ref.__setitem__(..., array),
    "layout_cast": lambda array, _: array,
    "broadcasted_iota": lambda *arguments, layout: lax.broadcasted_iota(*arguments),
    "set_max_registers": lambda *_, **__: None,
}
_CONTROL = SimpleNamespace(
    cdiv=lambda size, unit: -(-size // unit),
    ds=lambda start, size: slice(int(start), int(start) + size),
    when=lambda holds: lambda body: body() if holds else None,
    loop=lambda start, end: lambda body: [body(np.int32(step)) for step in range(start, end)],
    run_scoped=lambda body, *refs: body(*refs),
)


@contextlib.contextmanager
def emulated():
    """In this context, the functions of hopper_attention.py and grouped.py run eagerly on the CPU."""
    with (
        mock.patch.multiple(hopper_sweep.plgpu, create=True, **STAND_INS),
        mock.patch.object(hopper_sweep, "pl", _CONTROL),
        mock.patch.object(hopper_attention, "pl", _CONTROL),
        mock.patch.object(grouped, "pl", _CONTROL),
        mock.patch.object(grouped, "_launch", grouped._launch.__wrapped__),
        mock.patch.object(lax, "axis_index", lambda name: np.int32(_warpgroup().place[name])),
    ):
        yield
