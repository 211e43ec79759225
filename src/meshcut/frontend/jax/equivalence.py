"""Decides whether two jaxprs compute the same thing, by value numbering.

Each value gets a hash of the operation that makes it and of its operands' hashes. Two programs are the same if their
results have equal hashes. The order of operations, unused work and casts that only change a weak type play no part.
"""

from collections.abc import Sequence

from jax.extend.core import ClosedJaxpr

from meshcut.frontend.jax.from_jaxpr import import_jaxpr
from meshcut.ir import Barrier, Op, Region, Source, Value
from meshcut.ir.fingerprint import fingerprint
from meshcut.ir.settings import function_settings, own_settings
from meshcut.passes.dead_code import remove_dead_code


class ValueNumbering:
    """The hash, or "number", of each value in one jaxpr, and the user's line that first computes it."""

    def __init__(self, jaxpr: ClosedJaxpr):
        self._sources: dict[str, Source] = {}
        with own_settings(function_settings(jaxpr.jaxpr)):
            graph = import_jaxpr(jaxpr, decomposer=lambda op: None)
            remove_dead_code(graph)
            self._results = self._number_region(graph)

    def difference(self, other: "ValueNumbering") -> Source | None:
        """Returns the user's line at which the two programs first differ, or None if they are the same."""
        if self._results == other._results:
            return None
        for one, rest in ((other, self), (self, other)):
            for number, source in one._sources.items():
                if source.file and number not in rest._sources:
                    return source
        return Source()

    def _number_region(self, region: Region) -> list[str]:
        """Returns the numbers of a region's results. Its parameters are numbered by position and type."""
        numbers = {param: _hash("param", index, param.type) for index, param in enumerate(region.params)}

        def read(values: Sequence[Value]) -> list[str]:
            return [numbers[value] if value.constant is None else _hash(value.type, value.constant) for value in values]

        for op in region.ops:
            numbers.update(zip(op.results, self._number_results(op, read(op.operands)), strict=True))
        return read(region.results)

    def _number_results(self, op: Op, operands: list[str]) -> list[str]:
        """Returns the numbers of an operation's results, given those of its operands."""
        is_cast = op.name == "convert_element_type"
        if isinstance(op, Barrier) or (is_cast and op.operands[0].type == op.results[0].type):
            return operands
        regions = [self._number_region(region) for region in op.regions]
        number = _hash(op.name, None if is_cast else op.attributes, op.context, operands, regions)
        self._sources.setdefault(number, op.source)
        return [_hash(number, index, result.type) for index, result in enumerate(op.results)]


def _hash(*parts: object) -> str:
    return fingerprint(*parts).digest
