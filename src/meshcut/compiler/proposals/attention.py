"""Fuses attention once, before the search, because that saves both time and memory (journal/fused-attention.md)."""

from collections.abc import Callable

from meshcut.compiler.variant import Variant
from meshcut.ir import Region
from meshcut.ir.control_flow import trips_of
from meshcut.passes import FuseAttention, RouteBiases, RouteExperts
from meshcut.passes.attention import count_plain_attentions
from meshcut.rules.attention.operation import attention_p


def rerolled_and_fused(variant: Variant, reroll: Callable[[Variant], Variant]) -> Variant:
    """Returns the variant after `reroll`, with its attention fused and its experts routed where they can be."""
    if not any(op.name == "ragged_dot_general" for op in variant.graph.walk()):
        return _with_attention_fused(variant, reroll)
    # Rerolling could cut a layer between its sort and its matmuls, so it comes after routing.
    routed = variant.attempt(RouteExperts())
    if routed and RouteBiases.applies_to(routed.graph):
        routed = routed.attempt(RouteBiases()) or routed
    return _with_attention_fused(routed or variant, reroll)


def _with_attention_fused(variant: Variant, reroll: Callable[[Variant], Variant]) -> Variant:
    """Returns the variant after `reroll`, with as much of its attention fused as can be.

    Rerolling first leaves only one layer to prove. But it may cut an attention in two, and then fusing goes first.
    """
    if not (count := count_plain_attentions(variant.graph)):
        return reroll(variant)
    rolled = reroll(variant)
    fused = rolled.attempt(FuseAttention()) or rolled
    if rolled is not variant and _count_fused(fused.graph) < count and (other := variant.attempt(FuseAttention())):
        return reroll(other) if _count_fused(other.graph) > _count_fused(fused.graph) else fused
    return fused


def _count_fused(region: Region) -> int:
    """Returns how often the forward pass runs a fused attention."""
    own = sum(op.primitive is attention_p and not op.source.is_backward for op in region.ops)
    return own + sum(trips_of(op) * _count_fused(inner) for op in region.ops for inner in op.regions)
