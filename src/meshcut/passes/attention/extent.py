"""Finds the matmuls whose results may be the scores of attention, and everything that is computed from each."""

from collections import deque
from dataclasses import dataclass, field

from meshcut.ir import Constrain, Op, Value
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.layouts import (
    BATCH,
    KEY,
    QUERY,
    Layout,
    MatmulDims,
    after_move,
    has_axis,
    is_move,
    keeps_numbers,
    whole,
)
from meshcut.rules.rounding import is_elementwise, is_float

MOST_STEPS = 24
"""The most operations between a matmul and the exponential of its softmax."""
MOST_VALUES = 160
"""The most arrays that are followed from one matmul. No softmax has as many, and the limit keeps the pass linear."""
_REDUCTIONS = ("argmax", "reduce_max", "reduce_or", "reduce_sum")


@dataclass
class Extent:
    """The code that follows from one matmul, up to the next ones. Fusing must make all of it unnecessary."""

    seed: Op
    values: set[Value] = field(default_factory=set)
    layouts: dict[Value, Layout] = field(default_factory=dict)
    """The layouts of those values that are floats with one element for each score."""
    ends: list[Op] = field(default_factory=list)
    """The matmuls that read any of the values, in program order."""
    normalizations: dict[Op, list[Op]] = field(default_factory=dict)
    """For a matmul whose result is divided by the total only afterwards, the operations up to that division."""
    escapes: list[Op | None] = field(default_factory=list)
    """Their other users. None stands for a result of the function, or a stack that is used as a whole."""
    sums_of_rows: list[Op] = field(default_factory=list)
    """The sums in the backward pass over an array with one element for each row, as a sink's gradient is."""
    rows: int = 0
    reduces_queries: bool | None = None
    """Whether the first reduction is over what the layouts take for the queries."""
    has_softmax: bool = False
    """Whether it takes a maximum of the scores, or a sum of exponentials."""


def find_seeds(index: Index) -> list[Op]:
    """Returns the matmuls from which elementwise operations lead to an exponential, in program order."""
    exponentials = (op for op in index.position if op.name == "exp" and op.results[0].rank > 1)
    seeds = {
        seed
        for op in exponentials
        for seed in seeds_behind(index, op, op.results[0].type.size)
        if seed.phase is op.phase
    }
    return sorted(seeds, key=index.position.__getitem__)


def seeds_behind(index: Index, last: Op, size: int) -> set[Op]:
    """Returns the matmuls from which elementwise operations on arrays of this size lead to an operation."""
    seeds, front = set(), {last}
    for _ in range(MOST_STEPS if size else 0):
        arrays = (each for op in front for each in op.operands if each.type.size == size and is_float(each))
        earlier = set(filter(None, map(index.producer, arrays)))
        seeds |= {op for op in earlier if op.name == "dot_general"}
        front = {op for op in earlier if acts_in_place(op) or is_move(op)}
    return seeds


def extent_of(index: Index, seed: Op) -> Extent:
    """Follows a matmul's result. Its keys are the operand over whose dimensions the softmax runs."""
    extent = _followed(index, seed, (QUERY, KEY))
    return _followed(index, seed, (KEY, QUERY)) if extent.reduces_queries else extent


def _followed(index: Index, seed: Op, sides: tuple[str, str]) -> Extent:
    scores, dims = seed.results[0], MatmulDims.of(seed, 0)
    first, second = len(dims.batch), len(dims.batch) + len(dims.free)
    sizes = scores.shape[:first], scores.shape[first:second], scores.shape[second:]
    extent = Extent(seed, {scores}, {scores: sum(map(whole, (BATCH, *sides), sizes), ())})
    waiting = deque([scores])

    def reach(value: Value, layout: Layout | None = None) -> None:
        if layout is not None and value not in extent.layouts:
            extent.layouts[value] = layout
            waiting.appendleft(value)  # The weights are thus all known before any total is followed.
        elif value not in extent.values:
            waiting.append(value)
        extent.values.add(value)

    while waiting:
        for op in index.users(value := waiting.popleft()):
            if not op or len(extent.values) >= MOST_VALUES or not (op.name == "dot_general" or _is_followed(op)):
                extent.escapes.append(op)
            elif (
                op.name == "reduce_sum"
                and op.source.is_backward
                and op.results[0].type.size < value.type.size == extent.rows
            ):
                extent.sums_of_rows.append(op)
            elif chain := _normalization(index, op, extent):
                extent.normalizations[chain[0]] = chain[1:]
                reach(chain[0].results[0])
            elif op.name != "dot_general":
                reach(op.results[0], _layout_after(index, op, value, extent))
            elif extent.normalizations and value not in extent.layouts and _makes_gradient(index, op, extent):
                reach(op.results[0])
            else:
                extent.ends.append(op)
    extent.ends = sorted(set(extent.ends), key=index.position.__getitem__)
    return extent


def _reads_weights(index: Index, op: Op, extent: Extent) -> bool:
    return op.name == "dot_general" and any(index.origin(operand) in extent.layouts for operand in op.operands)


def _makes_gradient(index: Index, matmul: Op, extent: Extent) -> bool:
    """The gradient of unnormalized weights is made from one that has been divided by the total."""
    return matmul.results[0].type.size == extent.seed.results[0].type.size and not _reads_weights(index, matmul, extent)


def _normalization(index: Index, op: Op, extent: Extent) -> list[Op] | None:
    """If an operation scales the rows that a matmul has mixed by the weights, returns those from that one to it."""
    if op.name not in ("div", "mul"):
        return None
    first, second = (_made_by(index, operand) for operand in op.operands)
    for mixing, scaling in [(first, second), (second, first)][: 1 + (op.name == "mul")]:
        is_of_rows = scaling and scaling[0].results[0] in extent.values
        if mixing and is_of_rows and _reads_weights(index, mixing[0], extent):
            return [*mixing, op] if scaling[0].results[0].type.size < op.results[0].type.size else None
    return None


def _made_by(index: Index, value: Value) -> list[Op]:
    """Returns the operation that computes an array's numbers, and then those that move and round them."""
    if not (op := index.producer(value)):
        return []
    return [*_made_by(index, op.operands[0]), op] if is_move(op) or keeps_numbers(op) else [op]


def layout_of_rows(index: Index, extent: Extent, value: Value) -> Layout | None:
    """Returns the layout of an array of the extent that has one element for each row."""
    op = index.producer(value)
    for operand in (each for each in map(index.origin, op.operands) if each in extent.values) if op else ():
        if op and op.name in _REDUCTIONS and operand in extent.layouts:
            return tuple(each for dim, each in enumerate(extent.layouts[operand]) if dim not in op.params["axes"])
        if op and operand.type.size == extent.rows and (layout := layout_of_rows(index, extent, operand)) is not None:
            return layout if acts_in_place(op) else after_move(op, layout)
    return None


def _layout_after(index: Index, op: Op, operand: Value, extent: Extent) -> Layout | None:
    if (layout := extent.layouts.get(operand)) is None:
        return None
    if op.name in _REDUCTIONS and not is_move(op) and extent.reduces_queries is None:
        extent.reduces_queries = has_axis((layout[dim] for dim in op.params["axes"]), QUERY)
        extent.rows = op.results[0].type.size
    if op.name == "reduce_max" or (op.name == "reduce_sum" and _made_by(index, operand)[0].name == "exp"):
        extent.has_softmax = True
    if acts_in_place(op):
        return layout if op.results[0].shape == operand.shape and is_float(op.results[0]) else None
    return after_move(op, layout)


def acts_in_place(op: Op) -> bool:
    """Returns whether each element of an operation's one result comes from the same place in its operands."""
    return isinstance(op, Constrain) or (is_elementwise(op) and len(op.results) == 1)


def _is_followed(op: Op) -> bool:
    return acts_in_place(op) or is_move(op) or op.name in _REDUCTIONS
