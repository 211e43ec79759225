"""Rewrites that avoid slow or needless passes over memory. They save time, and do not change any result."""

from collections.abc import Sequence

from jax.extend.mlir import ir
from jax.extend.mlir.dialects import stablehlo

from meshcut.backends import mlir
from meshcut.backends.kernels_version import revision
from meshcut.backends.native.contraction import Axis, Contraction, dense_strides
from meshcut.backends.native.hlo import views
from meshcut.backends.native.hlo.ordering import ordered_call

MIN_ELEMENTS = 1 << 16
"""Arrays with fewer elements stay in the cache, where XLA's own loops are good enough."""
MIN_VECTORIZED = 1 << 10
"""A loop over fewer elements takes less time than the call that would store them."""
MAX_CHAIN = 12
"""The most arithmetic operations in a row that XLA may repeat for each reader of a sum."""
_COUNTERS = ("tensor<i32>", "tensor<i64>")
MIN_PIECES = 8
MIN_FUSED = 16
"""A shorter computation, or one cut into fewer than `MIN_PIECES`, is quick to compile for each piece."""

_KEEPS_VALUES = {f"stablehlo.{name}" for name in ("broadcast_in_dim", "reshape", "convert", "concatenate", "transpose")}
_ARITHMETIC = {f"stablehlo.{name}" for name in ("add", "subtract", "multiply", "negate")}
_FUSED_ALONG = {f"stablehlo.{name}" for name in ("reshape", "slice", "convert", "select")}
_BEFORE_A_BROADCAST = _KEEPS_VALUES | _ARITHMETIC | _FUSED_ALONG | {"stablehlo.dynamic_slice"}


def wait_for_transposes(module: ir.Module) -> None:
    """Moves the read of a matmul's first element, by which the jax engine waits for it, behind the result's transposes.

    The matmul can then write its result transposed, as it does only if nothing else reads that.
    """
    for op in mlir.operations(module, "stablehlo.slice"):
        if mlir.size(op.result) != 1 or any(mlir.integers(op, "start_indices")):
            continue
        source = mlir.producer(op.operands[0], "stablehlo.dot_general")
        while source:
            others = [user for user in mlir.users(source.result) if user != op]
            if len(others) != 1 or others[0].name != "stablehlo.transpose" or others[0].block != source.block:
                break
            others[0].move_after(source)
            source = others[0]
            op.operands[0] = source.result


def replace_transposes(module: ir.Module) -> None:
    """Gives large transposes to a blocked kernel. XLA would fuse them into users that then miss the cache."""
    moves = mlir.operations(module, "stablehlo.transpose", "stablehlo.reshape")
    for op in moves[::-1] if revision.get() >= 1 else moves:  # The last of a chain does the work of all.
        if not mlir.users(op.result):
            op.erase()
            continue
        shape, kind = mlir.shape(op.result), mlir.element(op.result)
        is_free = any(mlir.producer(op.operands[0], f"stablehlo.{name}") for name in ("broadcast_in_dim", "iota"))
        is_free |= op.name == "stablehlo.reshape"
        if is_free or mlir.size(op.result) < MIN_ELEMENTS or mlir.bits(kind) not in (32, 64):
            continue
        with ir.InsertionPoint(op):
            source = views.view_of(op.result, slices=False)
            axes = list(map(Axis, shape, source.elements.strides, [0] * len(shape), dense_strides(shape)))
            if all(axis.lhs == axis.out for axis in axes if axis.size > 1):  # It undoes an earlier one.
                mlir.replace(op, [stablehlo.reshape(op.result.type, source.array)])
            elif copy := Contraction.transposing(axes):
                attributes = {name: mlir.dense(nest) for name, nest in copy.attributes().items() if name != "depth"}
                mlir.replace(op, ordered_call("meshcut_transpose", [source.array], [op.result.type], attributes, {}))


def join_padded_parts(module: ir.Module) -> None:
    """Turns the sum of two arrays that are padded to complete each other into a concatenation.

    Such a sum is the gradient of cutting an array in two, and XLA's loop for it tests every index. As when XLA drops
    the addition of a zero, -0.0 keeps its sign.
    """
    for op in mlir.operations(module, "stablehlo.add"):
        pads = [pad for operand in op.operands if (pad := mlir.producer(operand, "stablehlo.pad")) and _adds_zeros(pad)]
        if len(pads) == 2:
            first, second = sorted(pads, key=lambda pad: mlir.integers(pad, "edge_padding_low"))
            parts, shape = [first.operands[0], second.operands[0]], mlir.shape(op.result)
            dims = {dim for part in parts for dim, size in enumerate(mlir.shape(part)) if size != shape[dim]}
            if len(dims) == 1:
                (dim,) = dims
                starts = [mlir.integers(pad, "edge_padding_low")[dim] for pad in (first, second)]
                sizes = [mlir.shape(part)[dim] for part in parts]
                if starts == [0, sizes[0]] and sum(sizes) == shape[dim]:
                    with ir.InsertionPoint(op):
                        mlir.replace(op, [stablehlo.concatenate(parts, dim)])


def _adds_zeros(pad: ir.Operation) -> bool:
    """Returns whether a pad only puts zeros around its operand."""
    edges = [*mlir.integers(pad, "edge_padding_low"), *mlir.integers(pad, "edge_padding_high")]
    is_plain = min(edges, default=0) >= 0 and not any(mlir.integers(pad, "interior_padding"))
    return is_plain and mlir.float_constant(pad.operands[1]) == 0


def store_broadcast_sines(module: ir.Module) -> None:
    """Makes XLA store sines and cosines that are broadcast, such as a table for rotary embeddings.

    XLA takes them for cheap, and would compute them again for every element that they are broadcast to.
    """
    for op in mlir.operations(module, "stablehlo.sine", "stablehlo.cosine"):
        if _is_broadcast(op.result):
            store(op.result)


def unstack_results(module: ir.Module) -> None:
    """Copies all the rows of a stack into the function's results with one call, as rerolled layers return their state.

    XLA would compile a kernel for each row, and a model has thousands.
    """
    found: dict[ir.Value, dict[int, list[ir.Operation]]] = {}
    for op in mlir.operations(module, "stablehlo.slice"):
        stack, row = op.operands[0], mlir.only_user(op.result, "stablehlo.reshape")
        is_row = mlir.shape(op.result) == (1, *mlir.shape(stack)[1:])
        if is_row and row and all(user.name == "func.return" for user in mlir.users(row.result)):
            found.setdefault(stack, {})[mlir.integers(op, "start_indices")[0]] = [op, row]
    for stack, chains in found.items():
        has_whole_bytes = mlir.bits(mlir.element(stack)) % 8 == 0
        if len(chains) == mlir.shape(stack)[0] >= MIN_PIECES and mlir.size(stack) and has_whole_bytes:
            in_order = [chains[row] for row in range(len(chains))]
            with ir.InsertionPoint(next(iter(chains.values()))[0]):
                rows = mlir.ffi_call("meshcut_unstack", [stack], [chain[-1].result.type for chain in in_order], {}, {})
            for chain, copy in zip(in_order, rows, strict=True):
                mlir.replace_chain(chain, copy)


def store_much_sliced(module: ir.Module) -> None:
    """Makes XLA store a computed array that is cut into many pieces, such as random weights for all layers at once.

    XLA would fuse the whole computation into each slice, and so compile it once for every piece.
    """
    slices: dict[ir.Value, list[ir.Value]] = {}
    for op in mlir.operations(module, "stablehlo.slice"):
        slices.setdefault(op.operands[0], []).append(op.result)
    for array, pieces in slices.items():
        is_mostly_read = 2 * sum(map(mlir.size, pieces)) >= mlir.size(array)
        if len(pieces) >= MIN_PIECES and is_mostly_read and _is_long_computation(array):
            store(array)


def store_slices_before_joins(module: ir.Module) -> None:
    """Makes XLA store a dynamic slice from which a concatenation is computed, as when a saved query is rotated again.

    XLA's loop for a concatenation would read the slice's index anew for each element, and so not be vectorized.
    """
    joins = mlir.operations(module, "stablehlo.concatenate")
    waiting, seen = [(part, False) for op in joins for part in op.operands], set()
    while waiting:
        value, is_computed_on = visit = waiting.pop()
        if visit not in seen and mlir.size(value) >= MIN_ELEMENTS and not mlir.is_in_memory(value):
            seen.add(visit)
            op = ir.OpResult(value).owner.operation
            if op.name in _ARITHMETIC or op.name in _FUSED_ALONG:
                waiting += [(operand, is_computed_on or op.name in _ARITHMETIC) for operand in op.operands]
            elif op.name == "stablehlo.dynamic_slice" and is_computed_on:
                store(value)


def store_rows_before_cuts(module: ir.Module) -> None:
    """Makes XLA store a dynamic slice that is then cut into parts, as a scan's row is into a recurrent cell's gates.

    XLA does not vectorize a loop that reads one dynamic slice in two places.
    """
    for op in mlir.operations(module, "stablehlo.dynamic_slice"):
        waiting = [op.result] if mlir.size(op.result) >= MIN_VECTORIZED else []
        seen, cuts = {op.result}, set[tuple[int, ...]]()
        while waiting and len(cuts) < 2:
            for user in mlir.users(waiting.pop()):
                if user.name == "stablehlo.slice":
                    cuts.add(tuple(mlir.integers(user, "start_indices")))
                elif (user.name in _ARITHMETIC or user.name in _FUSED_ALONG) and user.result not in seen:
                    seen.add(user.result)
                    waiting.append(user.result)
        if len(cuts) > 1:
            store(op.result)


def store_long_chains(module: ir.Module) -> None:
    """Makes XLA store a sum that is long to compute and has several readers, such as an unrolled recurrence's carry.

    XLA would fuse the whole chain before it into each reader, so time and code would grow with the chain's square.
    """
    lengths: dict[ir.Value, int] = {}
    for op in mlir.walk(module):
        if op.name in _ARITHMETIC or op.name in _FUSED_ALONG:
            length = (op.name in _ARITHMETIC) + max(lengths.get(operand, 0) for operand in op.operands)
            is_shared = op.name == "stablehlo.add" and len(set(mlir.users(op.result))) > 2
            if length >= MAX_CHAIN and is_shared and mlir.size(op.result) >= MIN_VECTORIZED:
                store(op.result)
            else:
                lengths[op.result] = length


def store_results_that_are_read(module: ir.Module) -> None:
    """Makes a large result's other readers take it from memory, as when a step reports the norm of its new weights.

    XLA would compute it again in each, from the old leaf. It then copies that leaf, since the result overwrites it.
    """
    for result in dict.fromkeys(mlir.returned(mlir.main(module).regions[0].blocks[0])):
        is_read = any(user.name != "func.return" for user in mlir.users(result))
        is_wide = mlir.bits(mlir.element(result)) >= 32  # A narrow float would be stored twice.
        if is_read and is_wide and mlir.size(result) >= MIN_ELEMENTS and not mlir.is_in_memory(result):
            store(result)


def store(value: ir.Value) -> ir.Value:
    """Makes XLA store a computed value, and returns the one that its users now read."""
    with ir.InsertionPoint.after(ir.OpResult(value).owner):
        (stored,) = mlir.ffi_call("meshcut_store", [value], [value.type], {}, {0: 0})
    value.replace_all_uses_except(stored, ir.OpResult(stored).owner.operation)
    return stored


def _is_long_computation(array: ir.Value) -> bool:
    """Returns whether at least `MIN_FUSED` operations on arrays of its shape lead to an array."""
    computed, waiting = set[ir.Value](), [array]
    while waiting and len(computed) < MIN_FUSED:
        value = waiting.pop()
        if isinstance(value, ir.OpResult) and value not in computed and mlir.shape(value) == mlir.shape(array):
            op = value.owner.operation
            if op.name != "stablehlo.custom_call" and not op.regions:
                computed.add(value)
                waiting += op.operands
    return len(computed) >= MIN_FUSED


def _is_broadcast(table: ir.Value) -> bool:
    """Returns whether an array's elements, perhaps scaled or cut first, are repeated to over twice its size."""
    waiting, seen = [table], {table}
    while waiting:
        for user in mlir.users(waiting.pop()):
            if user.name in _KEEPS_VALUES and mlir.size(user.result) > 2 * mlir.size(table):
                return True
            if user.name in _BEFORE_A_BROADCAST and user.result not in seen:
                seen.add(user.result)
                waiting.append(user.result)
    return False


def skip_filling_stacks(module: ir.Module) -> None:
    """Leaves a scan's stacked outputs uninitialized, in place of filling them with zeros that are all overwritten."""
    for loop in mlir.operations(module, "stablehlo.while"):
        counter = _counter(loop)
        for position, initial in enumerate(loop.operands):
            is_filled = mlir.producer(initial, "stablehlo.broadcast_in_dim") and mlir.size(initial) >= MIN_ELEMENTS
            if counter and is_filled and _is_overwritten(loop, position, *counter):
                with ir.InsertionPoint(loop):
                    (loop.operands[position],) = ordered_call("meshcut_fence", _varying(loop), [initial.type], {}, {})


def _varying(op: ir.Operation) -> Sequence[ir.Value]:
    """Returns an integer that changes with the trips of the loop around an operation, if there is one.

    XLA would move a stack that depends on none out of that loop, and then hold it and a copy of it for each trip.
    """
    if op.parent is None or op.parent.name != "stablehlo.while" or op.block != op.parent.regions[1].blocks[0]:
        return []
    pairs = zip(op.block.arguments, mlir.returned(op.block), strict=True)
    return [before for before, after in pairs if before != after and str(before.type) in _COUNTERS][:1]


def _counter(loop: ir.Operation) -> tuple[ir.Value, int] | None:
    """Returns the body's argument that counts up from zero, and the number of iterations, if the loop has one."""
    test, body = (region.blocks[0] for region in loop.regions)
    compare = mlir.producer(mlir.returned(test)[0], "stablehlo.compare")
    if not compare or "LT" not in str(compare.attributes["comparison_direction"]):
        return None
    trips = mlir.constant(compare.operands[1])
    for tested, counter, first, following in zip(
        test.arguments, body.arguments, loop.operands, mlir.returned(body), strict=True
    ):
        if tested == compare.operands[0] and mlir.constant(first) == 0 and _affine(following, counter) == (1, 1):
            return (counter, trips) if trips else None
    return None


def _is_overwritten(loop: ir.Operation, position: int, counter: ir.Value, trips: int) -> bool:
    """Returns whether each iteration writes a different row of the array, and nothing in the loop reads it."""
    test, body = (region.blocks[0] for region in loop.regions)
    update = mlir.only_user(body.arguments[position], "stablehlo.dynamic_update_slice")
    if not update or mlir.users(test.arguments[position]) or not mlir.only_user(update.result, "stablehlo.return"):
        return False
    stack, row, index, *_ = update.operands
    return (
        stack == body.arguments[position]
        and update.result == mlir.returned(body)[position]
        and (mlir.shape(stack), mlir.shape(row)[0]) == ((trips, *mlir.shape(row)[1:]), 1)
        and _affine(index, counter) in ((1, 0), (-1, trips - 1))
    )


def _affine(value: ir.Value, counter: ir.Value, depth: int = 4) -> tuple[int, int] | None:
    """Returns (a, b) if the value is a * counter + b, by a formula as shallow as those of a scan's rows."""
    if value == counter:
        return 1, 0
    if (number := mlir.constant(value)) is not None:
        return 0, number
    for name, sign in (("stablehlo.add", 1), ("stablehlo.subtract", -1)):
        if depth and (op := mlir.producer(value, name)):
            left, right = (_affine(operand, counter, depth - 1) for operand in op.operands)
            return (left[0] + sign * right[0], left[1] + sign * right[1]) if left and right else None
    return None
