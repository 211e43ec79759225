"""Passes over memory that XLA makes slowly, or need not make at all."""

from jax.extend.mlir import ir

from meshcut.backends.cpu.hlo import util, views
from meshcut.backends.cpu.hlo.ordering import ordered_call
from meshcut.backends.cpu.product import Axis, Product, dense_strides

LEAST_ELEMENTS = 1 << 16
"""Smaller arrays stay in the cache, where XLA's own loops are good enough."""

_KEEPS_VALUES = {f"stablehlo.{name}" for name in ("broadcast_in_dim", "reshape", "convert", "concatenate", "transpose")}


def replace_transposes(module: ir.Module) -> None:
    """XLA fuses a transpose into its users, which then read one element from each cache line."""
    for op in util.operations(module, "stablehlo.transpose"):
        shape, kind = util.shape(op.result), util.element(op.result)
        is_free = any(util.producer(op.operands[0], f"stablehlo.{name}") for name in ("broadcast_in_dim", "iota"))
        if is_free or util.size(op.result) < LEAST_ELEMENTS or util.bits(kind) not in (32, 64):
            continue
        with ir.InsertionPoint(op):
            source = views.look_behind(op.result, slices=False)
            axes = list(map(Axis, shape, source.elements.strides, [0] * len(shape), dense_strides(shape)))
            if copy := Product.transposing(axes):
                attributes = {name: util.dense(nest) for name, nest in copy.attributes().items() if name != "depth"}
                util.replace(op, ordered_call("meshcut_transpose", [source.array], [op.result.type], attributes, {}))


def store_broadcast_sines(module: ir.Module) -> None:
    """XLA takes sines for cheap, and would compute a table of them again for every element that it is broadcast to."""
    for op in util.operations(module, "stablehlo.sine", "stablehlo.cosine"):
        if _is_broadcast(op.result):
            with ir.InsertionPoint.after(op):
                (stored,) = util.ffi_call("meshcut_store", [op.result], [op.result.type], {}, {0: 0})
            op.result.replace_all_uses_except(stored, ir.OpResult(stored).owner.operation)


def _is_broadcast(value: ir.Value) -> bool:
    uses = [user.result for user in util.users(value) if user.name in _KEEPS_VALUES]
    return any(util.size(use) > 2 * util.size(value) or _is_broadcast(use) for use in uses)


def skip_filling_stacks(module: ir.Module) -> None:
    """A scan's stacked results start as zeros, every one of which is then overwritten."""
    for loop in util.operations(module, "stablehlo.while"):
        counter = _counter(loop)
        for position, initial in enumerate(loop.operands):
            is_filled = util.producer(initial, "stablehlo.broadcast_in_dim") and util.size(initial) >= LEAST_ELEMENTS
            if counter and is_filled and _is_overwritten(loop, position, *counter):
                with ir.InsertionPoint(loop):
                    (loop.operands[position],) = ordered_call("meshcut_fence", [], [initial.type], {}, {})


def _counter(loop: ir.Operation) -> tuple[ir.Value, int] | None:
    """The body's argument that counts from zero in ones, and how many times the body runs."""
    test, body = (region.blocks[0] for region in loop.regions)
    compare = util.producer(util.returned(test)[0], "stablehlo.compare")
    if not compare or "LT" not in str(compare.attributes["comparison_direction"]):
        return None
    trips = util.constant(compare.operands[1])
    for tested, counter, first, following in zip(
        test.arguments, body.arguments, loop.operands, util.returned(body), strict=True
    ):
        if tested == compare.operands[0] and util.constant(first) == 0 and _affine(following, counter) == (1, 1):
            return (counter, trips) if trips else None
    return None


def _is_overwritten(loop: ir.Operation, position: int, counter: ir.Value, trips: int) -> bool:
    """Whether each trip writes a different one of the array's rows, and nothing reads them."""
    test, body = (region.blocks[0] for region in loop.regions)
    update = util.only_user(body.arguments[position], "stablehlo.dynamic_update_slice")
    if not update or util.users(test.arguments[position]) or not util.only_user(update.result, "stablehlo.return"):
        return False
    stack, row, index, *_ = update.operands
    return (
        stack == body.arguments[position]
        and update.result == util.returned(body)[position]
        and (util.shape(stack), util.shape(row)[0]) == ((trips, *util.shape(row)[1:]), 1)
        and _affine(index, counter) in ((1, 0), (-1, trips - 1))
    )


def _affine(value: ir.Value, counter: ir.Value) -> tuple[int, int] | None:
    """(a, b) such that the value is a * counter + b."""
    if value == counter:
        return 1, 0
    if (number := util.constant(value)) is not None:
        return 0, number
    for name, sign in (("stablehlo.add", 1), ("stablehlo.subtract", -1)):
        if op := util.producer(value, name):
            left, right = (_affine(operand, counter) for operand in op.operands)
            return (left[0] + sign * right[0], left[1] + sign * right[1]) if left and right else None
    return None
