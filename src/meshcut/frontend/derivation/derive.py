"""Says what becomes of each leaf of the state when some are loaded, and builds the function `derive`."""

from collections.abc import Collection, Iterator
from functools import cached_property

import numpy as np

from meshcut.frontend.derivation.copies import Copies, parts_of
from meshcut.frontend.derivation.forms import Forms, are_equal
from meshcut.frontend.derivation.init_graph import InitGraph
from meshcut.frontend.derivation.lineage import Lineage
from meshcut.frontend.derivation.substitution import Substitution
from meshcut.ir import Op, Region, Value
from meshcut.ir.build import slice_for
from meshcut.ir.evaluate import evaluate


class Derivation:
    """What becomes of each leaf of the state, given the names of those that are loaded."""

    def __init__(self, graph: InitGraph, loaded: Collection[str]) -> None:
        self._graph, values = graph, graph.values
        self._loaded = {name: values[name] for name in values if name in loaded}
        self._others = {name: value for name, value in graph.leaves.items() if name not in loaded}
        self._inputs = {name: Value(value.type, name) for name, value in values.items()}
        inputs = {name: self._inputs[name] for name in self._loaded}
        plain = Substitution(graph, inputs, {})
        changed = {name: value for name, value in self._others.items() if value in plain.new}
        self._forms = Forms(graph.region.ops, list(graph.reads.values()))
        derived = {name for name, value in changed.items() if value not in plain.fixes}
        self._copies = Copies(self._forms, self._loaded, self._others, derived)
        copies = {name: originals for name, originals in self._copies.originals.items() if name not in changed}
        self._substitution = found = Substitution(graph, inputs, copies) if copies else plain
        self.sources = {
            name: sorted({fix.name for fixed in found.follows[value] for fix in found.fixes[fixed]})
            for name, value in self._others.items()
            if value in found.new
        }
        """For each derived leaf, the loaded ones that it is computed from."""
        self._final = {name: found.new.get(value, value) for name, value in self._others.items()}

    def is_zero(self, name: str) -> bool:
        """Returns whether `init` fills a leaf with zeros."""
        return self._forms[self._graph.leaves[name]].is_zero

    def finer_copies(self) -> dict[str, str]:
        """Maps each leaf that a loaded one was only rounded from to that one. The file may have the digits for it."""
        return self._copies.finer()

    def rivals(self) -> Iterator[tuple[str, list[str]]]:
        """Yields each derived leaf that follows from a value which several loaded leaves share, with those leaves."""
        for name in self.sources:
            for fixed in self._substitution.follows[self._others[name]]:
                if len(fixes := self._substitution.fixes[fixed]) > 1:
                    yield name, [fix.name for fix in fixes]

    def doubtful(self) -> list[tuple[str, str]]:
        """Returns each leaf that may be a copy of a loaded one or may equal it by accident, with the loaded one."""
        return [(name, original) for original, name in self._copies.doubtful]

    def stale(self) -> Iterator[tuple[str, str]]:
        """Yields each leaf that keeps numbers which `init` made a loaded leaf from, with the loaded one."""
        yield from self._lineage.related(self._final, self._loaded)
        # Unrelated leaves may share a constant. They do not if one part of the state follows the other.
        for parts in sorted({parts_of(originals[0], name) for name, originals in self.sources.items()}):
            for original, name in self._copies.counterparts(parts):
                if name not in self.sources and self._may_be_made_from(name, original):
                    yield name, original

    def drawn_outside(self) -> list[str]:
        """Returns the loaded leaves that `init` makes from constant arrays, and not from the key (outside.py)."""
        read = set(self._graph.reads.values())  # The job's own code loads these, so all that follows is in the graph.
        tables = (name for name, value in self._loaded.items() if value not in read and self._has_table(value))
        return [name for name in tables if not self._lineage.is_random(self._loaded[name])]

    def constant_leaves(self) -> list[str]:
        """Returns the leaves that are neither loaded, derived nor drawn, and those that have a constant array."""
        kept = {name: value for name, value in self._others.items() if name not in self.sources}
        drawn = {name for name, value in kept.items() if value.type.is_key or self._lineage.is_random(value)}
        return [name for name, value in kept.items() if name not in drawn or self._has_table(value)]

    def value_in_init(self, name: str) -> np.ndarray:
        """Computes a leaf that does not depend on the key."""
        value = self._graph.values[name]
        return np.asarray(evaluate(Region([], slice_for(self._graph.region.ops, [value]), [value]))[0])

    def _has_table(self, value: Value) -> bool:
        """Returns whether a value is made from a constant that is more than a filling."""
        return any(part.constant is not None and self._forms[part].is_telling for part in self._ancestors(value))

    def _may_be_made_from(self, name: str, original: str) -> bool:
        """Returns whether a leaf is made from an array that a loaded one is made from, or from an equal scalar.

        JAX writes a constant scalar out at each use, so only its value relates the uses. A plain filling that merely
        has that value, such as a mask of ones, does not count.
        """
        ancestors, weight = self._ancestors(self._others[name]), self._loaded[original]
        if any(value.rank for value in ancestors & self._ancestors(weight)):
            return True
        form, filling = self._forms[self._others[name]], self._forms[weight]
        is_reshaped = self._others[name].shape != weight.shape and self._others[name].type.size == weight.type.size
        is_plain = weight.rank and not form.is_computed and not is_reshaped
        if filling.is_telling or is_plain or self._lineage.is_random(self._final[name]):
            return False
        scalars = (self._forms[value] for value in ancestors if value.constant is not None and not value.rank)
        return any(
            are_equal(scalar.constants[0], each) for scalar in scalars for each in filling.constants if not each.ndim
        )

    def _ancestors(self, value: Value) -> set[Value]:
        """Returns a value, and all that `init` makes it from other than keys."""
        found, waiting = set[Value](), [value]
        while waiting:
            if (value := waiting.pop()) not in found and not value.type.is_key:
                found.add(value)
                waiting += self._producers[value].operands if value in self._producers else ()
        return found

    @cached_property
    def _producers(self) -> dict[Value, Op]:
        return self._graph.region.producers()

    def random(self) -> list[str]:
        """Returns the leaves that still depend on the key."""
        return [name for name, value in self._final.items() if self._lineage.is_random(value)]

    @cached_property
    def _lineage(self) -> Lineage:
        kept = {value for name, value in self._others.items() if name not in self.sources}
        return Lineage(self._substitution.ops, kept)

    def region(self) -> Region:
        """Returns the function `derive`: (state..., key data, reads...) -> state. It takes only reads that it needs."""
        graph, inputs = self._graph, self._inputs
        results = [self._final[name] if name in self.sources else inputs[name] for name in graph.leaves]
        ops = slice_for(self._substitution.ops, results)
        used = {*results, *(operand for op in ops for operand in op.operands)}
        reads = [inputs[label] for label in graph.reads if inputs[label] in used]
        return Region([*(inputs[name] for name in graph.leaves), *graph.region.params, *reads], ops, results).copy()
