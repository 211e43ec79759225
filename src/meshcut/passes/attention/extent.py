"""Finds the matmuls whose results may be the scores of attention, and everything that is computed from each."""

from dataclasses import dataclass, field

from meshcut.ir import Constrain, Op, Value
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.layouts import BATCH, KEY, QUERY, Layout, MatmulDims, after_move, has_axis, whole
from meshcut.rules.rounding import is_elementwise, is_float

MOST_STEPS = 24
"""The most operations between a matmul and the exponential of its softmax."""
MOST_VALUES = 400
"""The most arrays that are followed from one matmul. No softmax has as many, and the limit keeps the pass linear."""
_MOVES = ("broadcast_in_dim", "reshape", "squeeze", "transpose")
_REDUCTIONS = ("reduce_max", "reduce_or", "reduce_sum")


@dataclass
class Extent:
    """The code that follows from one matmul, up to the next ones. Fusing must make all of it unnecessary."""

    seed: Op
    values: set[Value] = field(default_factory=set)
    layouts: dict[Value, Layout] = field(default_factory=dict)
    """The layouts of those values that are floats with one element for each score."""
    ends: list[Op] = field(default_factory=list)
    """The matmuls that read any of the values, in program order."""
    escapes: list[Op | None] = field(default_factory=list)
    """Their other users. None stands for a result of the function, or a stack that is used as a whole."""
    reduces_queries: bool | None = None
    """Whether the first reduction is over what the layouts take for the queries."""


def find_seeds(index: Index) -> list[Op]:
    """Returns the matmuls from which elementwise operations lead to an exponential, in program order."""
    seeds = set()
    for exponential in (op for op in index.position if op.name == "exp" and op.results[0].rank > 1):
        size, front = exponential.results[0].type.size, {exponential}
        for _ in range(MOST_STEPS if size else 0):
            arrays = (each for op in front for each in op.operands if each.type.size == size and is_float(each))
            earlier = set(filter(None, map(index.producer, arrays)))
            seeds |= {op for op in earlier if op.name == "dot_general" and op.phase is exponential.phase}
            front = {op for op in earlier if _acts_in_place(op) or op.name in _MOVES}
    return sorted(seeds, key=index.position.__getitem__)


def extent_of(index: Index, seed: Op) -> Extent:
    """Follows a matmul's result. Its keys are the operand over whose dimensions the softmax runs."""
    extent = _followed(index, seed, (QUERY, KEY))
    return _followed(index, seed, (KEY, QUERY)) if extent.reduces_queries else extent


def _followed(index: Index, seed: Op, sides: tuple[str, str]) -> Extent:
    scores, dims = seed.results[0], MatmulDims.of(seed, 0)
    first, second = len(dims.batch), len(dims.batch) + len(dims.free)
    sizes = scores.shape[:first], scores.shape[first:second], scores.shape[second:]
    extent = Extent(seed, {scores}, {scores: sum(map(whole, (BATCH, *sides), sizes), ())})
    waiting = [scores]
    for value in waiting:
        for op in index.users(value):
            if op and op.name == "dot_general":
                extent.ends.append(op)
            elif op and _is_followed(op) and len(extent.values) < MOST_VALUES:
                result, layout = op.results[0], _layout_after(op, value, extent)
                if result not in extent.values or (layout is not None and result not in extent.layouts):
                    waiting.append(result)
                    extent.values.add(result)
                    extent.layouts.update({} if layout is None else {result: layout})
            else:
                extent.escapes.append(op)
    extent.ends = sorted(set(extent.ends), key=index.position.__getitem__)
    return extent


def _layout_after(op: Op, operand: Value, extent: Extent) -> Layout | None:
    if (layout := extent.layouts.get(operand)) is None:
        return None
    if op.name in _REDUCTIONS and extent.reduces_queries is None:
        extent.reduces_queries = has_axis((layout[dim] for dim in op.params["axes"]), QUERY)
    if _acts_in_place(op):
        return layout if op.results[0].shape == operand.shape and is_float(op.results[0]) else None
    return after_move(op, layout)


def _acts_in_place(op: Op) -> bool:
    return isinstance(op, Constrain) or (is_elementwise(op) and len(op.results) == 1)


def _is_followed(op: Op) -> bool:
    return _acts_in_place(op) or op.name in _MOVES or op.name in _REDUCTIONS
