"""Tidies the ways in which unrolled layers read and write the rows of a stack, before and after rerolling.

`keys[i]` or `weights[i]` has another position in every layer, so no two layers would be the same code. The gradient
of `weights[i]` is worse: each layer pads its row to the size of the whole stack, and all of those are added up.

    w0 = squeeze(slice(w, 0)); w1 = squeeze(slice(w, 1))      ->      w0, w1 = unstack(w)
    dw = pad(d0[None], row 0) + pad(d1[None], row 1)          ->      dw = stack(d0, d1)

Afterwards, operations that use all the rows of a stack use the stack itself, so that it need not be taken apart:

    r0, r1, r2 = unstack(x)
    y = stack(r0, r1, r2)             ->      y = x
    z = ((a + r2) + r0) + r1          ->      z = a + reduce_sum(x)

The sum is a gradient's norm, which adds up one number for each leaf. It changes the order of the additions,
as splitting any sum over devices does.
"""

from collections import Counter, defaultdict

from jax import lax

from meshcut.ir import Op, Region, Value
from meshcut.ir.graph import Renaming
from meshcut.passes.base import Pass
from meshcut.passes.dead_code import remove_dead_code
from meshcut.passes.rerolling.columns import LEAST_REPEATS


class MergeRowSlices(Pass, frozen=True):
    """Unstacks each array most of whose rows are read one by one, and stacks each sum of padded rows."""

    activity = "unstacking arrays"

    least_rows: int = LEAST_REPEATS
    """Shorter stacks are left as they are."""

    def apply(self, graph: Region) -> None:
        for region in graph.walk_regions():
            _unstack_sliced(region, self.least_rows)
            _stack_padded(region, self.least_rows)
        remove_dead_code(graph)

    def describe(self, graph: Region) -> str:
        return "take apart, all at once, the arrays whose rows are read one by one"

    @staticmethod
    def applies_to(graph: Region, least_rows: int = LEAST_REPEATS) -> bool:
        return any(_row_reads(region, least_rows) for region in graph.walk_regions())


def _row_reads(region: Region, least_rows: int) -> dict[Value, list[tuple[Op, int]]]:
    """Maps each array that is worth unstacking to the squeezes that read its rows, and the row that each reads."""
    producers = region.producers()
    reads: dict[Value, list[tuple[Op, int]]] = defaultdict(list)
    for op in region.ops:
        if op.name == "squeeze" and tuple(op.params["dimensions"]) == (0,):
            cut = producers.get(op.operands[0])
            if cut and cut.name == "slice" and cut.operands[0].shape[1:] == op.results[0].shape:
                reads[cut.operands[0]].append((op, cut.params["start_indices"][0]))
    return {
        stack: found
        for stack, found in reads.items()
        if len({row for _, row in found}) >= max(least_rows, stack.shape[0] / 2)
    }


def _unstack_sliced(region: Region, least_rows: int) -> None:
    renaming: Renaming = {}
    unstacks: dict[Op, Op] = {}
    for stack, reads in _row_reads(region, least_rows).items():
        first = reads[0][0]
        rows = [Value(first.results[0].type) for _ in range(stack.shape[0])]
        unstacks[first] = Op("unstack", [stack], rows, {"axis": 0}, first.source, lax.unstack_p)
        renaming.update((squeeze.results[0], rows[row]) for squeeze, row in reads)
    region.ops = [unstacks.get(op, op) for op in region.ops]
    region.substitute(renaming)


def _stack_padded(region: Region, least_rows: int) -> None:
    producers = region.producers()
    rows_of: dict[Value, dict[int, Value]] = {}
    """The rows that are not zero, of each array that has only a few of them."""
    for position, op in enumerate(region.ops):
        if op.name == "pad" and (row := _padded_row(op, producers)) is not None:
            rows_of[op.results[0]] = {op.params["padding_config"][0][0]: row}
        elif op.name == "add_any" and all(operand in rows_of for operand in op.operands):
            left, right = (rows_of[operand] for operand in op.operands)
            if left.keys().isdisjoint(right):
                rows = rows_of[op.results[0]] = left | right
                if len(rows) == op.results[0].shape[0] >= least_rows:
                    operands = [rows[index] for index in range(len(rows))]
                    region.ops[position] = Op("stack", operands, op.results, {"axis": 0}, op.source, lax.stack_p)


def _padded_row(pad: Op, producers: dict[Value, Op]) -> Value | None:
    """Returns `x` if the operation surrounds `x[None]` with rows of zeros."""
    (block, filler), config = pad.operands, pad.params["padding_config"]
    expand = producers.get(block)
    if expand is None or expand.name != "broadcast_in_dim" or filler.constant is None or filler.constant != 0:
        return None
    row = expand.operands[0]
    is_new_axis = tuple(expand.params["broadcast_dimensions"]) == tuple(range(1, block.rank))
    pads_only_rows = block.shape == (1, *row.shape) and min(config[0]) >= 0 and not any(map(any, config[1:]))
    return row if is_new_axis and pads_only_rows else None


def bypass_restacking(region: Region) -> None:
    """Uses an array itself wherever its rows are unstacked and then stacked again."""
    wholes = {(*op.results, op.params["axis"]): op.operands[0] for op in region.ops if op.name == "unstack"}
    stacks = {op.results[0]: (*op.operands, op.params["axis"]) for op in region.ops if op.name == "stack"}
    region.substitute({stack: wholes[rows] for stack, rows in stacks.items() if rows in wholes})


def sum_whole_stacks(region: Region) -> None:
    """Rewrites each sum of scalars whose terms include all the rows of some stack. The old sum becomes dead code."""
    producers, users = region.producers(), region.users()
    sums = [op for op in region.ops if op.name == "add" and not op.results[0].rank and op.results[0].type.is_summable]
    additions = set(sums)
    partial = {
        op.results[0] for op in sums if len(found := users.get(op.results[0], [])) == 1 and found[0] in additions
    }
    replacements: dict[Op, list[Op]] = {}
    totals: Renaming = {}
    for root in (op for op in sums if op.results[0] not in partial):
        terms = Counter[Value]()
        waiting = root.operands[::-1]
        while waiting:
            if (value := waiting.pop()) in partial:
                waiting += producers[value].operands[::-1]
            else:
                terms[value] += 1
        if ops := _shorter_sum(root, terms, producers):
            replacements[root], totals[root.results[0]] = ops, ops[-1].results[0]
    region.ops = [each for op in region.ops for each in replacements.get(op, [op])]
    region.substitute(totals)


def _shorter_sum(root: Op, terms: Counter[Value], producers: dict[Value, Op]) -> list[Op]:
    """Returns operations whose last result is the sum of `terms`, or nothing if no stack is among them."""
    ops, total = [], root.results[0]
    for source in dict.fromkeys(producers[term] for term in terms if term in producers):
        if source.name == "unstack" and all(terms[row] for row in source.results):
            params = {"axes": (0,), "out_sharding": None}
            ops.append(Op("reduce_sum", [*source.operands], [Value(total.type)], params, root.source, lax.reduce_sum_p))
            terms.subtract(source.results)
    for term in [*(op.results[0] for op in ops[:-1]), *terms.elements()] if ops else ():
        ops.append(Op("add", [ops[-1].results[0], term], [Value(total.type)], {}, root.source, lax.add_p))
    return ops
