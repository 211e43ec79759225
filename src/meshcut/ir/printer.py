"""Prints a graph as text, for people. The text leaves things out, so compare graphs with fingerprint.py."""

import hashlib
import re
from collections.abc import Iterator
from functools import cache
from typing import Any

import jax
import numpy as np

from meshcut.ir.graph import Op, Region, Value

_ADDRESS = re.compile(r" at 0x[0-9a-f]+")


def print_region(region: Region, sources: bool = True) -> str:
    """Returns the graph as text, with one line for each operation. graph.py has an example."""
    return "\n".join(_Printer(sources).lines(region, ""))


def describe_constant(value: Value) -> str:
    """Writes a scalar constant in full, and a larger one as its type and a hash."""
    array = np.asarray(jax.random.key_data(value.constant) if value.type.is_key else value.constant)
    if array.ndim == 0:
        return f"{array.item()!r}:{value.type.dtype_name}"
    return f"constant({value.type}, {hashlib.sha256(array.tobytes()).hexdigest()[:12]})"


def describe_params(op: Op) -> str:
    """Writes an operation's attributes in brackets. Shardings that JAX inferred are left out."""
    shown = {key: value for key, value in sorted(op.attributes.items()) if value is not None and "sharding" not in key}
    text = ", ".join(f"{key}={_describe_param(value)}" for key, value in shown.items())
    text = ", ".join(filter(None, [text, *(f"{name}={value}" for name, value in op.context)]))
    return f"[{text}]" if text else ""


def _describe_param(value: Any) -> str:
    if isinstance(value, frozenset | set):
        return str(sorted(value))
    if blocks := getattr(value, "block_mappings", None):  # A Pallas kernel's grid prints without its index maps.
        value = (value, [str(block.index_map_jaxpr) for block in blocks])
    return _ADDRESS.sub("", " ".join(str(value).split()))


class _Printer:
    def __init__(self, sources: bool):
        self.sources = sources
        self.numbers: dict[Value, int] = {}
        self.describe_type = cache(str)

    def use(self, value: Value) -> str:
        return describe_constant(value) if value.constant is not None else f"%{self.numbers[value]}"

    def define(self, value: Value) -> str:
        self.numbers[value] = len(self.numbers)
        return f"{self.use(value)} : {self.describe_type(value.type)}" + (f' "{value.name}"' if value.name else "")

    def lines(self, region: Region, indent: str) -> Iterator[str]:
        yield f"{indent}({', '.join(map(self.define, region.params))}) {{"
        for op in region.ops:
            call = f"{op.name}{describe_params(op)}({', '.join(map(self.use, op.operands))})"
            where = f"  {op.source}" if self.sources else ""
            yield f"{indent}  {', '.join(map(self.define, op.results))} = {call}{where}"
            for inner in op.regions:
                yield from self.lines(inner, indent + "    ")
        yield f"{indent}  return {', '.join(map(self.use, region.results))}"
        yield f"{indent}}}"
