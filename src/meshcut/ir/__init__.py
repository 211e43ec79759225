"""The single-device program as a graph of operations, and its import from JAX."""

from meshcut.ir.annotate import Spec, constrain
from meshcut.ir.graph import ArrayType, Op, Region, Source, Value

__all__ = ["ArrayType", "Op", "Region", "Source", "Spec", "Value", "constrain"]
