"""Lets operations that use all the rows of a stack use the stack itself, so that it need not be taken apart.

    r0, r1, r2 = unstack(x)
    y = stack(r0, r1, r2)             ->      y = x
    z = ((a + r2) + r0) + r1          ->      z = a + reduce_sum(x)

The second form is a gradient's norm, which adds up one number for each leaf. It changes the order of the additions,
as splitting any sum over devices does.
"""

from collections import Counter

from jax import lax

from meshcut.ir import Op, Region, Value
from meshcut.ir.graph import Renaming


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
