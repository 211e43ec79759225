"""Spares a worker the leaves of the state that a step leaves alone, or changes only a little.

A leaf that is passed on, such as a frozen weight, is no result of the module at all, since jaxlib takes about 12
microseconds for each. For a leaf into which the step writes only a few numbers, such as a table, one more result says
whether they were all finite. If so, it has gained no NaN, and the worker need not read it.
"""

from __future__ import annotations

from functools import reduce
from typing import Any

from jax.extend.mlir import ir
from jax.extend.mlir.dialects import func, stablehlo

from meshcut.backends import mlir
from meshcut.backends.native.hlo import copies

LEAST_RATIO = 4
"""A write must be this many times smaller than its array to be worth checking in its place."""
_ALIAS = "tf.aliasing_output"
_SAFE_COMBINERS = ("stablehlo.add", "stablehlo.subtract")


def tell_of_harmless_writes(module: ir.Module, donated: int) -> tuple[int, ...]:
    """Adds that result, and returns the positions of the leaves that it is about. If there is none, it adds nothing."""
    with module.context, ir.Location.unknown():
        block = mlir.main(module).regions[0].blocks[0]
        leaves = enumerate(zip(block.arguments, mlir.returned(block)[:donated], strict=False))
        found = {at: _writes(old, new) for at, (old, new) in leaves if isinstance(mlir.element(old), ir.FloatType)}
        chains = {at: writes for at, writes in found.items() if any(map(_written, writes))}
        if chains:
            with ir.InsertionPoint(mlir.terminator(block)):
                flags = [
                    mlir.broadcast(reduce(stablehlo.and_, map(_is_harmless, each)), [1]) for each in chains.values()
                ]
                joined = stablehlo.concatenate(flags, 0)
            _set_results(module, [*_results(module), (joined, ir.DictAttr.get({}))])
    return tuple(chains)


def drop_passed_on(module: ir.Module, donated: int) -> tuple[int, ...]:
    """Removes each result that is the donated argument in its place, which is then only lent. Returns the positions."""
    with module.context, ir.Location.unknown():
        main, results = mlir.main(module), _results(module)
        arguments = list(main.regions[0].blocks[0].arguments)
        passed = {at for at in range(donated) if _source(results[at][0]) == arguments[at]}
        kept = {old: new for new, old in enumerate(at for at in range(len(results)) if at not in passed)}
        described: Any = main.attributes["arg_attrs"] if passed and "arg_attrs" in main.attributes else []
        marks = [{each.name: each.attr for each in of_argument} for of_argument in described]
        taken = {at: ir.IntegerAttr(each[_ALIAS]).value for at, each in enumerate(marks) if _ALIAS in each}
        if not marks or len(passed) == len(results) or any(at != result for at, result in taken.items()):
            return ()
        for at, each in enumerate(marks):
            if at in passed:
                marks[at] = {name: mark for name, mark in each.items() if name not in (_ALIAS, "jax.buffer_donor")}
            elif at in taken:
                each[_ALIAS] = ir.IntegerAttr.get(ir.IntegerType.get_signless(32), kept[at])
        main.attributes["arg_attrs"] = ir.ArrayAttr.get([ir.DictAttr.get(each) for each in marks])
        _set_results(module, [results[at] for at in kept])
    return tuple(sorted(passed))


def _source(result: ir.Value[Any]) -> ir.Value[Any]:
    """Returns the argument that the jax engine only unstacks and stacks again for a result, or else the result."""
    if not (op := mlir.producer(result, "sdy.manual_computation")):
        return result
    body = op.regions[0].blocks[0]
    stacking = mlir.producer(mlir.returned(body)[ir.OpResult(result).result_number], "stablehlo.broadcast_in_dim")
    unstacking = mlir.producer(stacking.operands[0], "stablehlo.reshape") if stacking else None
    if not (stacking and unstacking and stacking.result.type == unstacking.operands[0].type):
        return result
    inner: Any = unstacking.operands[0]
    outer: ir.Value[Any] = op.operands[inner.arg_number] if isinstance(inner, ir.BlockArgument) else result
    return outer


def _results(module: ir.Module) -> list[tuple[ir.Value[Any], ir.Attribute]]:
    """Returns the main function's results, each with its attributes."""
    main = mlir.main(module)
    values = mlir.returned(main.regions[0].blocks[0])
    has_marks = "res_attrs" in main.attributes
    marks = list(ir.ArrayAttr(main.attributes["res_attrs"])) if has_marks else [ir.DictAttr.get({})] * len(values)
    return list(zip(values, marks, strict=True))


def _set_results(module: ir.Module, results: list[tuple[ir.Value[Any], ir.Attribute]]) -> None:
    main = mlir.main(module)
    block = main.regions[0].blocks[0]
    mlir.terminator(block).erase()
    with ir.InsertionPoint(block):
        func.ReturnOp([value for value, _ in results])
    kind = ir.FunctionType.get([each.type for each in block.arguments], [value.type for value, _ in results])
    main.attributes["function_type"] = ir.TypeAttr.get(kind)
    main.attributes["res_attrs"] = ir.ArrayAttr.get([marks for _, marks in results])


def _writes(old: ir.Value[Any], new: ir.Value[Any]) -> list[ir.Operation]:
    """Returns the small writes and the loops that lead from an argument to a result, or none if anything else does."""
    found = []
    while new != old:
        if not isinstance(new, ir.OpResult):
            return []
        op = new.owner.operation
        if op.name == "stablehlo.while" and _first_test(op) is not None:
            found.append(op)
            new = op.operands[new.result_number]
        elif (written := _written(op)) and mlir.size(new) >= max(LEAST_RATIO * mlir.size(written), copies.MIN_ELEMENTS):
            found.append(op)
            new = op.operands[0]
        elif op.name == "stablehlo.custom_call" and mlir.call_target(op) == "meshcut_store":
            new = op.operands[0]
        else:
            return []
    return found


def _written(op: ir.Operation) -> ir.Value[Any] | None:
    """Returns what an operation writes or adds into its first operand. Finite numbers can make no NaN that way."""
    operands: list[ir.Value[Any]] = list(op.operands)
    if op.name == "stablehlo.dynamic_update_slice":
        return operands[1]
    if op.name != "stablehlo.scatter" or len(op.results) > 1:
        return None
    body = op.regions[0].blocks[0]
    (result,) = mlir.returned(body)
    combiners = [mlir.producer(result, name) for name in _SAFE_COMBINERS]
    adds = any(each and set(each.operands) == set(body.arguments) for each in combiners)
    return operands[2] if adds or result == body.arguments[1] else None


def _first_test(loop: ir.Operation) -> ir.Value[Any] | None:
    """Returns the operand that says whether a loop makes any trip, if the loop carries its test."""
    test = loop.regions[0].blocks[0]
    (tested,) = mlir.returned(test)
    return next((first for first, each in zip(loop.operands, test.arguments, strict=True) if each == tested), None)


def _is_harmless(op: ir.Operation) -> ir.Value[Any]:
    """Inserts the test that a write has only finite numbers, or that a loop has made no trip."""
    if op.name == "stablehlo.while":
        has_run: Any = _first_test(op)
        return stablehlo.not_(has_run)
    written: Any = _written(op)
    if not mlir.is_in_memory(written):  # The test could otherwise read the old array, which XLA would then copy.
        written = copies.store(written)
    others = mlir.convert(stablehlo.not_(stablehlo.is_finite(written)), ir.F32Type.get())
    count = mlir.plain_sum(others, range(len(mlir.shape(others))))
    return stablehlo.compare(count, mlir.zeros((), mlir.element(count)), stablehlo.ComparisonDirectionAttr.get("EQ"))
