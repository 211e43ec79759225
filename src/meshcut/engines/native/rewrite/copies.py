"""Passes over memory that XLA makes slowly, or need not make at all."""

from jax.extend.mlir import ir

from meshcut.engines.native.product import Axis, Product, dense_strides
from meshcut.engines.native.rewrite import hlo, views
from meshcut.engines.native.rewrite.order import ordered_call

LEAST_ELEMENTS = 1 << 16
"""Smaller arrays stay in the cache, where XLA's own loops are good enough."""

_KEEPS_VALUES = {f"stablehlo.{name}" for name in ("broadcast_in_dim", "reshape", "convert", "concatenate", "transpose")}


def replace_transposes(module: ir.Module) -> None:
    """XLA fuses a transpose into its users, which then read one element from each cache line."""
    for op in hlo.operations(module, "stablehlo.transpose"):
        shape, kind = hlo.shape(op.result), hlo.element(op.result)
        is_free = any(hlo.producer(op.operands[0], f"stablehlo.{name}") for name in ("broadcast_in_dim", "iota"))
        if is_free or hlo.size(op.result) < LEAST_ELEMENTS or hlo.bits(kind) not in (32, 64):
            continue
        with ir.InsertionPoint(op):
            source = views.look_behind(op.result, slices=False)
            axes = list(map(Axis, shape, source.elements.strides, [0] * len(shape), dense_strides(shape)))
            if copy := Product.transposing(axes):
                attributes = {name: hlo.dense(nest) for name, nest in copy.attributes().items() if name != "depth"}
                hlo.replace(op, ordered_call("meshcut_transpose", [source.array], [op.result.type], attributes, {}))


def store_broadcast_sines(module: ir.Module) -> None:
    """XLA takes sines for cheap, and would compute a table of them again for every element that it is broadcast to."""
    for op in hlo.operations(module, "stablehlo.sine", "stablehlo.cosine"):
        if _is_broadcast(op.result):
            with ir.InsertionPoint.after(op):
                (stored,) = hlo.ffi_call("meshcut_store", [op.result], [op.result.type], {}, {0: 0})
            op.result.replace_all_uses_except(stored, ir.OpResult(stored).owner.operation)


def _is_broadcast(value: ir.Value) -> bool:
    uses = [user.result for user in hlo.users(value) if user.name in _KEEPS_VALUES]
    return any(hlo.size(use) > 2 * hlo.size(value) or _is_broadcast(use) for use in uses)


def skip_filling_stacks(module: ir.Module) -> None:
    """A scan's stacked results start as zeros, every one of which is then overwritten."""
    for loop in hlo.operations(module, "stablehlo.while"):
        counter = _counter(loop)
        for position, initial in enumerate(loop.operands):
            is_filled = hlo.producer(initial, "stablehlo.broadcast_in_dim") and hlo.size(initial) >= LEAST_ELEMENTS
            if counter and is_filled and _is_overwritten(loop, position, *counter):
                with ir.InsertionPoint(loop):
                    (loop.operands[position],) = ordered_call("meshcut_fence", [], [initial.type], {}, {})


def _counter(loop: ir.Operation) -> tuple[ir.Value, int] | None:
    """The body's argument that counts from zero in ones, and how many times the body runs."""
    test, body = (region.blocks[0] for region in loop.regions)
    compare = hlo.producer(hlo.returned(test)[0], "stablehlo.compare")
    if not compare or "LT" not in str(compare.attributes["comparison_direction"]):
        return None
    trips = hlo.constant(compare.operands[1])
    for tested, counter, first, following in zip(
        test.arguments, body.arguments, loop.operands, hlo.returned(body), strict=True
    ):
        if tested == compare.operands[0] and hlo.constant(first) == 0 and _affine(following, counter) == (1, 1):
            return (counter, trips) if trips else None
    return None


def _is_overwritten(loop: ir.Operation, position: int, counter: ir.Value, trips: int) -> bool:
    """Whether each trip writes a different one of the array's rows, and nothing reads them."""
    test, body = (region.blocks[0] for region in loop.regions)
    update = hlo.only_user(body.arguments[position], "stablehlo.dynamic_update_slice")
    if not update or hlo.users(test.arguments[position]) or not hlo.only_user(update.result, "stablehlo.return"):
        return False
    stack, row, index, *_ = update.operands
    return (
        stack == body.arguments[position]
        and update.result == hlo.returned(body)[position]
        and (hlo.shape(stack), hlo.shape(row)[0]) == ((trips, *hlo.shape(row)[1:]), 1)
        and _affine(index, counter) in ((1, 0), (-1, trips - 1))
    )


def _affine(value: ir.Value, counter: ir.Value) -> tuple[int, int] | None:
    """(a, b) such that the value is a * counter + b."""
    if value == counter:
        return 1, 0
    if (number := hlo.constant(value)) is not None:
        return 0, number
    for name, sign in (("stablehlo.add", 1), ("stablehlo.subtract", -1)):
        if op := hlo.producer(value, name):
            left, right = (_affine(operand, counter) for operand in op.operands)
            return (left[0] + sign * right[0], left[1] + sign * right[1]) if left and right else None
    return None
