"""Fuses attention once, before the search, because that saves both time and memory.

journal/fused-attention.md has the measurements, down to the smallest sizes.
"""

from meshcut.compiler.variant import Variant
from meshcut.passes import FuseAttention


def fused(variant: Variant) -> Variant:
    """Returns the variant with its attention fused, or as it is if it has none that can be."""
    return (FuseAttention.may_apply_to(variant.graph) and variant.attempt(FuseAttention())) or variant
