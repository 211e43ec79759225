"""Adds up the flops that a model needs: with no recomputation, only the visible keys, and only the chosen experts."""

import math
import statistics
from collections import defaultdict
from collections.abc import Hashable
from functools import lru_cache
from typing import NamedTuple

from meshcut.compiler.model_flops.active_experts import active_shares
from meshcut.compiler.model_flops.visible_keys import PlainAttention, find_attentions, visible_shares
from meshcut.hardware.target import Work
from meshcut.ir import Cond, Op, Region, Source, Value
from meshcut.ir.control_flow import trips_of
from meshcut.passes.attention.index import Index
from meshcut.passes.faults import pass_over
from meshcut.rules import rule_for
from meshcut.rules.ops.cudnn_attention import cudnn_model_flops

_MATMULS = ("dot_general", "ragged_dot_general", "conv_general_dilated", "pallas_call")
_CUDNN = ("dot_product_attention_fwd", "dot_product_attention_bwd")


class ModelFlops(NamedTuple):
    """What one call of a function needs, on all devices together."""

    works: list[tuple[Source, Work]]
    attentions: list[PlainAttention]
    """The attention that is written in plain operations, whether or not a plan fuses it."""

    @property
    def total(self) -> float:
        return math.fsum(work.amount for _, work in self.works)


class _Matmul(NamedTuple):
    op: Op
    work: Work
    trips: int

    @property
    def flops(self) -> float:
        return self.work.amount * self.trips

    @property
    def family(self) -> Hashable:
        """What a matmul has in common with the two that make its gradients: their line of code, and their size."""
        return self.op.source.file, self.op.source.line, self.work.amount


@lru_cache(maxsize=2)  # Each candidate that the search builds asks again.
def model_flops(graph: Region) -> ModelFlops:
    """Returns the count for a function as it was traced."""
    index = Index(graph)
    matmuls = _each_once(index, _matmuls(_without_update(graph), 1))
    attentions, shares = list[PlainAttention](), dict[Op, float]()
    try:
        attentions = find_attentions(index)
        shares = active_shares(index) | visible_shares(index, attentions)
    except Exception as error:
        pass_over(error, "counting the model's flops")

    # A gradient is needed wherever its forward matmul is, so the shares are found in the forward pass alone.
    families = defaultdict[Hashable, list[_Matmul]](list)
    for matmul in matmuls:
        if matmul.trips and not matmul.op.source.is_backward:
            families[matmul.family].append(matmul)
    means = {
        family: statistics.fmean([shares.get(each.op, 1.0) for each in members], [each.trips for each in members])
        for family, members in families.items()
    }
    works = [(each.op.source, each.work._replace(amount=each.flops * means.get(each.family, 1.0))) for each in matmuls]
    return ModelFlops(works, attentions)


def _without_update(graph: Region) -> list[Op]:
    """Leaves out the optimizer's arithmetic on gradients, such as Muon's, which follows the last backward pass."""
    are_backward = [any(each.source.is_backward for each in Region([], [op], []).walk()) for op in graph.ops]
    last = max((position for position, is_backward in enumerate(are_backward) if is_backward), default=-1)
    from_gradients, kept = set[Value](), []
    for position, (op, is_backward) in enumerate(zip(graph.ops, are_backward, strict=True)):
        reads = [operand in from_gradients for operand in op.operands]
        if is_backward or any(reads):
            from_gradients.update(op.results)
        if position <= last or not (any(reads) if op.regions else all(reads)):
            kept.append(op)
    return kept


def _matmuls(ops: list[Op], trips: int) -> list[_Matmul]:
    """Returns the matmuls among some operations, and inside them. As on the timeline, the costliest branch counts."""
    found = []
    for op in ops:
        inner = [_matmuls(region.ops, trips * trips_of(op)) for region in op.regions]
        if isinstance(op, Cond):
            found += max(inner, key=lambda branch: sum(each.flops for each in branch))
        elif inner:
            found += [each for region in inner for each in region]
        elif op.name in (*_MATMULS, *_CUDNN) and op.results:
            found.append(_Matmul(op, _work(op), trips))
    return found


def _work(op: Op) -> Work:
    if op.name in _CUDNN:
        return Work(cudnn_model_flops(op))
    work = rule.work if (rule := rule_for(op)) else Work()
    # The gradient of a strided convolution puts zeros between its input's elements, which need no arithmetic.
    return work._replace(amount=work.amount / math.prod(op.params.get("lhs_dilation", ())))


def _each_once(index: Index, matmuls: list[_Matmul]) -> list[_Matmul]:
    """Leaves out each matmul whose result an earlier one has computed, as after a checkpoint."""
    firsts: dict[Hashable, _Matmul] = {}
    for each in matmuls:
        firsts.setdefault(index.identity(each.op.results[0]), each)
    return list(firsts.values())
