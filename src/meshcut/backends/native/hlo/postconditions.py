"""Checks that the StableHLO rewrites on which results, memory bounds or the order of calls depend have been made.

A rewrite whose pattern stops matching, as after an upgrade of JAX, would otherwise do nothing in silence.
The checks look at the module afresh and do not reuse the rewrites' patterns. Rewrites that only save time (`copies`)
have no postcondition; tests/backends/test_cpu_rewrites.py checks that they still match.
"""

from jax.extend.mlir import ir

from meshcut.backends import mlir
from meshcut.backends.assumptions import expect
from meshcut.backends.interface import RULE_SCOPE
from meshcut.backends.native.hlo import bf16, ordering, reduction

_CONTRACTIONS = ("dot", "dot_general", "ragged_dot", "einsum", "convolution", "dynamic_conv")
_ARITHMETIC = ("add", "subtract", "multiply", "divide")


def check_no_barriers(module: ir.Module) -> None:
    """Checks that the program's barriers were replaced. XLA would drop them, and undo a rematerialization."""
    barriers = (op for op in mlir.walk(module) if op.name.endswith("barrier"))
    expect(all(RULE_SCOPE in str(op.location) for op in barriers), "every barrier is replaced by a fence")


def check(module: ir.Module) -> None:
    """Checks a module after all the rewrites."""
    ops = mlir.walk(mlir.main(module))
    names = {op.name.rpartition(".")[2] for op in ops}
    expect("call" not in names, "every function call is inlined")
    expect(names.isdisjoint(_CONTRACTIONS), "every matmul and convolution is replaced by Meshcut's kernel")
    sums = (op for op in ops if op.name.endswith(".reduce") and _rounds_floats(op))
    expect(all(_terms(op) <= reduction.MAX_SUM_TERMS for op in sums), "long sums of floats are taken in stages")
    moved = (result for op in ops if op.name in bf16.MOVING_OPERATIONS for result in op.results)
    expect(not any(map(bf16.is_bf16, moved)), "bf16 arrays are moved as integers")
    _check_order([op for op in ops if op.name.endswith(".custom_call")])


def _rounds_floats(op: ir.Operation) -> bool:
    body = (inner.operation for inner in op.regions[0].blocks[0].operations)
    results = (inner.result for inner in body if inner.name.rpartition(".")[2] in _ARITHMETIC)
    return any(isinstance(mlir.element(result), ir.FloatType | ir.ComplexType) for result in results)


def _terms(op: ir.Operation) -> int:
    """Returns the number of terms in each result of a reduction, or 0 if it has no result."""
    return mlir.size(op.operands[0]) // max(mlir.size(op.results[0]), 1)


def _check_order(calls: list[ir.Operation]) -> None:
    previous: dict[ir.Block, ir.Value] = {}
    for call in calls:
        target = mlir.call_target(call)
        if target.startswith("meshcut_") and target not in ordering.UNORDERED:
            is_chained = call.block not in previous or previous[call.block] in list(call.operands)
            expect(is_chained, f"{target} waits for the matmul or collective before it")
            previous[call.block] = call.results[0]
