"""Puts loaded values into the graph of `init`, and finds which other leaves follow from them.

A loaded leaf fixes its own value in the graph, and each value that it was cast, transposed or reshaped from. Every
operation that reads a fixed value, however indirectly, is repeated on the new one. Nothing passes through a PRNG key,
so two leaves that have only their key in common are unrelated.
"""

from collections.abc import Callable, Collection, Iterator
from functools import cached_property, partial
from typing import Any, NamedTuple

import jax.numpy as jnp
import numpy as np

from meshcut.frontend.derivation.copies import Copies, differing_parts
from meshcut.frontend.derivation.init_graph import InitGraph
from meshcut.frontend.derivation.lineage import Lineage
from meshcut.ir import Op, Region, Source, Value
from meshcut.ir.build import slice_for
from meshcut.ir.graph import Renaming
from meshcut.ir.settings import own_settings
from meshcut.passes.tracing import call

_CAST = "convert_element_type"


class Fix(NamedTuple):
    """How a value of the graph follows from a loaded one."""

    name: str
    undone: tuple[Op, ...]
    """The operations that led from the value to the loaded one, last first."""


class Derivation:
    """What becomes of each leaf of the state, given the names of those that are loaded."""

    def __init__(self, graph: InitGraph, loaded: Collection[str]) -> None:
        self._graph, values = graph, graph.values
        self._producers = graph.region.producers()
        self._loaded = {name: values[name] for name in values if name in loaded}
        self._others = {name: value for name, value in graph.leaves.items() if name not in loaded}
        self._inputs = {name: Value(value.type, name) for name, value in values.items()}
        self._ops = list(graph.region.ops)
        self._fixes = self._find_fixes()
        self._new: Renaming = {value: self._undo(fixes[0]) for value, fixes in self._fixes.items()}
        self._follows = {value: {value} for value in self._fixes}
        """For each value that is computed again, the fixed values that it follows from."""
        self._repeat_operations()
        self.sources = {
            name: sorted({fix.name for fixed in self._follows[value] for fix in self._fixes[fixed]})
            for name, value in self._others.items()
            if value in self._follows
        }
        """For each derived leaf, the loaded ones that it is computed from."""
        self._results = {name: self._new[self._others[name]] for name in self.sources}
        reads = set(graph.reads.values())
        self._shared_zeros = {
            name
            for name, value in self._others.items()
            if value in self._fixes and value not in reads and self._is_zero(value)
        }
        """The leaves that are the very zeros which a loaded leaf is, or is cast from. That may be an accident."""
        certain = [
            (names[0], name)
            for name, names in self.sources.items()
            if len(names) == 1 and name not in self._shared_zeros
        ]
        unexplained = {name: value for name, value in self._others.items() if name not in self.sources}
        self._copies = Copies(self._loaded, unexplained, certain)
        for name, original in self._copies.constants.items():
            self.sources[name] = [original]
            self._results[name] = self._added(partial(_cast, values[name].dtype), self._inputs[original], Source())

    def _find_fixes(self) -> dict[Value, list[Fix]]:
        """Returns the fixes of each value. It has several if leaves share it, and then the nearest leaves count."""
        fixes: dict[Value, list[Fix]] = {}
        frontier = [(value, Fix(name, ())) for name, value in self._loaded.items() if not value.type.is_key]
        while frontier:
            for value, fix in frontier:
                fixes.setdefault(value, []).append(fix)
            frontier = [
                (op.operands[0], Fix(fix.name, (*fix.undone, op)))
                for value, fix in frontier
                if (op := self._producers.get(value)) and _inverse(op) and op.operands[0] not in fixes
            ]
        return fixes

    def _undo(self, fix: Fix) -> Value:
        value = self._inputs[fix.name]
        for op in fix.undone:
            inverse = _inverse(op)
            assert inverse
            value = self._added(inverse, value, op.source)
        return value

    def _added(self, function: Callable[[Any], Any], operand: Value, source: Source) -> Value:
        with own_settings(self._graph.settings):
            return call(function, [operand], source, self._ops)

    def _repeat_operations(self) -> None:
        for op in self._graph.region.ops:
            follows = set[Value]().union(*(self._follows.get(operand, ()) for operand in op.operands))
            if follows and (changed := [each for each in op.results if not (each in self._fixes or each.type.is_key)]):
                copy = op.clone({operand: self._new[operand] for operand in op.operands if operand in self._new})
                self._ops.append(copy)
                self._new.update(pair for pair in zip(op.results, copy.results, strict=True) if pair[0] in changed)
                self._follows.update(dict.fromkeys(changed, follows))

    def _is_zero(self, value: Value) -> bool:
        """Returns whether a value is a placeholder of zeros, which code may reuse for arrays that are unrelated."""
        while (op := self._producers.get(value)) and (op.name == "broadcast_in_dim" or _inverse(op)):
            value = op.operands[0]
        return isinstance(value.constant, np.ndarray) and not value.constant.any()

    def is_zero(self, name: str) -> bool:
        """Returns whether `init` fills a leaf with zeros."""
        return self._is_zero(self._graph.leaves[name])

    def finer_copies(self) -> dict[str, str]:
        """Maps each leaf that a loaded one was only rounded from to that one. The file may have the digits for it."""
        fixes = ((name, self._fixes[value][0]) for name, value in self._others.items() if value in self._fixes)
        finer = {
            name: fix.name
            for name, fix in fixes
            if all(op.name == _CAST for op in fix.undone)
            and self._others[name].dtype.itemsize > self._loaded[fix.name].dtype.itemsize
        }
        for name, original in self._copies.constants.items():
            constant, rounded = self._others[name].constant, self._loaded[original].constant
            if constant.itemsize > rounded.itemsize and (constant != rounded.astype(constant.dtype)).any():
                finer[name] = original
        parts = {differing_parts(*pair) for pair in finer.items()}
        return finer | dict(pair for pair in self._copies.constants.items() if differing_parts(*pair) in parts)

    def rivals(self) -> Iterator[tuple[str, list[str]]]:
        """Yields each derived leaf that follows from a value which several loaded leaves share, with those leaves."""
        for name in self.sources:
            for fixed in self._follows.get(self._others[name], ()):
                if len(fixes := self._fixes[fixed]) > 1:
                    yield name, [fix.name for fix in fixes]

    def doubtful(self) -> Iterator[tuple[str, str]]:
        """Yields each leaf that may be a copy of a loaded one or may equal it by accident, with the loaded one."""
        yield from self._copies.doubtful.items()
        for name in sorted(self._shared_zeros):
            if not self._copies.are_counterparts(original := self.sources[name][0], name):
                yield name, original

    def stale(self) -> Iterator[tuple[str, str]]:
        """Yields each leaf that keeps numbers which `init` made a loaded leaf from, with the loaded one."""
        return self._lineage.related(self._final_values, self._loaded)

    def random(self) -> list[str]:
        """Returns the leaves that still depend on the key."""
        return [name for name, value in self._final_values.items() if self._lineage.is_random(value)]

    @cached_property
    def _final_values(self) -> dict[str, Value]:
        return self._others | self._results

    @cached_property
    def _lineage(self) -> Lineage:
        return Lineage(self._ops, {value for name, value in self._others.items() if name not in self.sources})

    def region(self) -> Region:
        """Returns the function `derive`: (state..., key data, reads...) -> state. It takes only reads that it needs."""
        graph, inputs = self._graph, self._inputs
        results = [self._results.get(name, inputs[name]) for name in graph.leaves]
        ops = slice_for(self._ops, results)
        used = {*results, *(operand for op in ops for operand in op.operands)}
        reads = [inputs[label] for label in graph.reads if inputs[label] in used]
        return Region([*(inputs[name] for name in graph.leaves), *graph.region.params, *reads], ops, results).copy()


def _cast(dtype: Any, array: Any) -> Any:
    return array.astype(dtype)


def _inverse(op: Op) -> Callable[[Any], Any] | None:
    """Returns the function that undoes an operation, up to rounding, if it only casts or rearranges its operand."""
    if len(op.operands) != 1 or (operand := op.operands[0]).type.is_key:
        return None
    if op.name == _CAST:
        dtypes = operand.dtype, op.results[0].dtype
        is_one_kind = any(all(jnp.issubdtype(each, kind) for each in dtypes) for kind in (jnp.floating, jnp.integer))
        return partial(_cast, operand.dtype) if is_one_kind else None
    if op.name == "transpose":
        return partial(jnp.transpose, axes=np.argsort(op.params["permutation"]).tolist())
    if op.name == "squeeze" or (op.name == "reshape" and op.params["dimensions"] is None):
        return partial(jnp.reshape, shape=operand.shape)
    return None
