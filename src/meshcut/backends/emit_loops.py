"""Emits the scans that `lax.scan` cannot express: one whose trips a pipeline may skip, and a software-pipelined one.

The three bodies of the latter (spmd/overlap/loop_pipelining.py) run one iteration apart.

    before the loop   prefetch(0)
    iteration i       prefetch(i + 1) and drain(i - 1) communicate while main(i) computes
    after the loop    drain(last)

On CPUs no transfer is in flight between iterations, because XLA may copy what a loop carries. On GPUs a transfer in
flight is only its arrays, so the loop carries the gathered weights as they arrived, and the gradients once they have
been summed inside the machine.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, Protocol

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.backends.emit_streams import Iteration
from meshcut.backends.interface import Collectives
from meshcut.ir import Scan
from meshcut.spmd import Array, AsyncDone, Body, Compute, Instruction, PipelinedScan, ScanLoop

Block = jax.Array


def emit_skippable_scan(
    loop: ScanLoop, blocks: list[Block], trips: Block, token: Any, iteration: Iteration, collectives: Collectives
) -> tuple[Any, list[Any]]:
    """Emits a scan that makes only its first few trips, or none. Under a `cond`, XLA would copy its carries."""
    length, (consts, carries, stacks) = loop.op.length, loop.op.split_operands(blocks)

    def one_iteration(number: Block, state: Any) -> Any:
        (token, carried, outputs), row = state, length - 1 - number if loop.op.reverse else number
        rows = [lax.dynamic_index_in_dim(each, row, keepdims=False, allow_negative_indices=False) for each in stacks]
        token, results = iteration(token, [*consts, *carried, *rows])
        carried, made = loop.op.split_results(results)
        write = partial(lax.dynamic_update_index_in_dim, index=row, axis=0, allow_negative_indices=False)
        return token, carried, list(map(write, outputs, made))

    unfilled, in_turn = collectives.kernel("unfilled"), loop.fills_bubbles and collectives.kernel("in_turn")
    if in_turn:  # No data orders such a loop and the halves of a hop, and XLA would run it between the two.
        trips = in_turn(trips)
    handed = loop.results[len(loop.results) - loop.handed :]

    def blank(stack: Array) -> Any:
        if unfilled and stack in handed and _is_plain(stack):
            return unfilled(jax.ShapeDtypeStruct(*stack.block_type), trips)
        return jnp.zeros(*stack.block_type)

    start = token, carries, list(map(blank, loop.op.split_results(loop.results)[1]))
    with jax.named_scope(f"trips={float(loop.due_trips)}"):  # jax/traffic.py reads this.
        token, carried, outputs = lax.fori_loop(jnp.int32(0), trips, one_iteration, start)
    if in_turn and (last := next((n for n in range(-len(handed), 0) if _is_plain(handed[n])), None)):
        outputs[last] = in_turn(outputs[last])
    return token, [*carried, *outputs]


def _is_plain(array: Array) -> bool:
    return not (array.type.is_key or array.type.is_packed)


class Emitter(Protocol):
    """The part of `emit`'s emitter that this module needs."""

    token: Any

    def step(self, instruction: Instruction, blocks: dict[Array, Any], when: Block | bool) -> None:
        """Emits one instruction, and adds its results to `blocks`. Its transfers are needed only if `when` holds."""


class _Cut:
    """A position in a body, at which its emission can stop and later go on."""

    def __init__(self, body: Body, position: int = 0) -> None:
        self.body, self.position = body, position
        later = body.instructions[position:]
        # All the operands of an AsyncDone stand for the same handle, which must be carried only once.
        read = (array for each in later for array in each.operands[: 1 if isinstance(each, AsyncDone) else None])
        made = {result for each in later for result in each.results}
        needed = [array for array in dict.fromkeys([*read, *body.results]) if array not in made]
        self.live = needed if position else body.params


def _finishes(body: Body) -> list[int]:
    return [position for position, each in enumerate(body.instructions) if isinstance(each, AsyncDone)]


class _PartialBody:
    """A body that is emitted a few instructions at a time. Its transfers are needed only if `when` holds."""

    def __init__(self, emitter: Emitter, start: _Cut, live: Sequence[Any], when: Block | bool = True):
        self.emitter, self.body, self.position, self.when = emitter, start.body, start.position, when
        self.finishes = _finishes(self.body)
        awaited = (array for position in self.finishes for array in self.body.instructions[position].operands)
        self.blocks: dict[Array, Any] = dict.fromkeys(awaited) | dict(zip(start.live, live, strict=True))

    def stop_at(self, cut: _Cut) -> list[Any]:
        """Emits the instructions before a cut, and returns the blocks that those after it need."""
        self.advance(cut.position)
        return [self.blocks[array] for array in cut.live]

    def advance(self, stop: int) -> None:
        """Emits the instructions before position `stop` that have not been emitted yet."""
        for instruction in self.body.instructions[self.position : stop]:
            self.emitter.step(instruction, self.blocks, self.when)
        self.position = max(self.position, stop)

    def keep_pace(self, fraction_done: float) -> None:
        """Advances in step with the main body, so that each collective overlaps an equal part of that body's work."""
        if self.finishes:
            self.advance(self.finishes[min(int(fraction_done * len(self.finishes)), len(self.finishes) - 1)])

    def results(self) -> list[Block]:
        """Emits the rest of the body, and returns its results."""
        self.advance(len(self.body.instructions))
        return [self.blocks[result] for result in self.body.results]


def emit_pipelined_scan(
    loop: PipelinedScan, blocks: list[Block], token: Any, new_emitter: Callable[[Any], Emitter], carries_transfers: bool
) -> tuple[Any, list[Block]]:
    """Emits the loop with its prologue and epilogue, and returns the token and the loop's results."""
    prefetch, main, drain = loop.bodies
    length, reverse = loop.op.length, loop.op.reverse
    consts, carries, stacks = loop.op.split_operands(blocks)
    num_kept = len(main.results) - len(drain.params)
    # These are the places at which the two side bodies pass from one iteration to the next.
    fetched = _Cut(prefetch, max(_finishes(prefetch) if carries_transfers else (), default=len(prefetch.instructions)))
    sent = _Cut(drain, min(_finishes(drain) if carries_transfers else (), default=0))

    def row_of(iteration: Any) -> Block:
        return jnp.clip(length - 1 - iteration if reverse else iteration, 0, length - 1)

    def fetch(emitter: Emitter, iteration: Any) -> _PartialBody:
        rows = (lax.dynamic_index_in_dim(stack, row_of(iteration), keepdims=False) for stack in stacks)
        return _PartialBody(emitter, _Cut(prefetch), [*consts, *rows], when=iteration < length)

    def send(emitter: Emitter, to_drain: list[Block]) -> list[Any]:
        return _PartialBody(emitter, _Cut(drain), to_drain).stop_at(sent)

    def written(outputs: list[Block], rows: list[Block], iteration: Any) -> list[Block]:
        return [
            lax.dynamic_update_index_in_dim(*pair, row_of(iteration), 0) for pair in zip(outputs, rows, strict=True)
        ]

    def one_iteration(state: Any, stacked: Any) -> tuple[Any, list[Block]]:
        (token, carried, in_flight, outputs), (iteration, rows) = state, stacked
        emitter, (arriving, leaving) = new_emitter(token), jax.tree.unflatten(structure, in_flight)
        prefetched = _PartialBody(emitter, fetched, arriving).results()
        computing = _PartialBody(emitter, _Cut(main), [*consts, *carried, *rows, *prefetched])
        if carries_transfers:
            # The first instruction compares the checksums so far, which must not wait for this trip's messages.
            computing.advance(1)
            arriving = fetch(emitter, iteration + 1).stop_at(fetched)
            drained = _PartialBody(emitter, sent, leaving).results()
        else:
            draining = _PartialBody(emitter, sent, leaving, when=iteration > 0)
            _interleave(computing, [prefetching := fetch(emitter, iteration + 1), draining])
            arriving, drained = prefetching.stop_at(fetched), draining.results()
        # The first iteration has nothing to write. What it puts in the first layer is replaced by the second.
        results, outputs = computing.results(), written(outputs, drained, iteration - 1)
        in_flight = jax.tree.leaves((arriving, send(emitter, results[num_kept:])))
        carried, kept_rows = loop.op.split_results(results[:num_kept])
        return (emitter.token, carried, in_flight, outputs), kept_rows

    emitter = new_emitter(token)
    nothing = jax.eval_shape(lambda: send(new_emitter(token), _zeros(drain.params)))
    first = fetch(emitter, 0).stop_at(fetched), jax.tree.map(lambda each: jnp.zeros(each.shape, each.dtype), nothing)
    in_flight, structure = jax.tree.flatten(first)
    # XLA's GPU compiler would fill these with zeros long before the loop, and hold them all that time.
    blank = lax.empty if carries_transfers else jnp.zeros
    start = (emitter.token, carries, in_flight, [blank(*each.block_type) for each in loop.results[num_kept:]])
    if carries_transfers:
        stacked_results = loop.results[len(carries) : num_kept]
        state, kept = scan_flat_stacks(one_iteration, start, stacks, stacked_results, loop.op, in_pairs=True)
    else:
        iterations = jnp.arange(length, dtype=jnp.int32)
        stacked = (iterations[::-1] if reverse else iterations, stacks)
        state, kept = lax.scan(one_iteration, start, stacked, length, reverse)
    token, carried, in_flight, outputs = state
    emitter, (_, leaving) = new_emitter(token), jax.tree.unflatten(structure, in_flight)
    outputs = written(outputs, _PartialBody(emitter, sent, leaving).results(), length - 1)
    return emitter.token, [*carried, *kept, *outputs]


def scan_flat_stacks(
    one_iteration: Callable[..., Any],
    start: Any,
    stacks: Sequence[Block],
    outputs: Sequence[Array],
    scan: Scan,
    in_pairs: bool = False,
) -> tuple[Any, list[Block]]:
    """Runs a scan for a GPU, whose iterations get their number with their rows.

    The stacks' rows are flat, or XLA might give a stack another layout in each loop, and copy all of it. So they need
    no zeros to begin with either.

    Two iterations in each trip make double buffering. An iteration that receives the next weights while it reads its
    own cannot leave them in the same buffer, and XLA would copy them there. The second iteration of a pair can.
    """

    def single(iteration: Block, state: Any, written: list[Block]) -> tuple[Block, Any, list[Block]]:
        row = scan.length - 1 - iteration if scan.reverse else iteration
        read = partial(lax.dynamic_index_in_dim, index=row, allow_negative_indices=False)
        rows = [read(each).reshape(stack.shape[1:]) for each, stack in zip(flat_stacks, stacks, strict=True)]
        state, made = one_iteration(state, (iteration, rows))
        write = partial(lax.dynamic_update_index_in_dim, index=row, axis=0, allow_negative_indices=False)
        return iteration + 1, state, list(map(write, written, map(jnp.ravel, made)))

    @jax.jit  # This traces the body only once.
    def half(*carried: Any) -> Any:
        return single(*lax.optimization_barrier(carried))  # It tells XLA that the half before has ended.

    def trip(carried: Any, _: None) -> tuple[Any, None]:
        return half(*half(*carried)) if in_pairs else single(*carried), None

    flat_stacks = [each.reshape(scan.length, each.size // scan.length) for each in stacks]
    types = [each.block_type for each in outputs]
    begun = jnp.int32(0), start, [lax.empty((scan.length, each.size // scan.length), each.dtype) for each in types]
    ended, _ = lax.scan(trip, begun, length=scan.length // (1 + in_pairs))
    _, state, written = half(*ended) if in_pairs and scan.length % 2 else ended
    return state, [stack.reshape(each.shape) for stack, each in zip(written, types, strict=True)]


def _work(body: Body) -> list[float]:
    return [each.work_s if isinstance(each, Compute) else 0 for each in body.instructions]


def _interleave(main: _PartialBody, sides: list[_PartialBody]) -> None:
    """Emits the main body with the side bodies spread evenly over its work."""
    work = _work(main.body)
    total, done = sum(work) or 1.0, 0.0
    for position, work_s in enumerate(work):
        for side in sides:
            side.keep_pace(done / total)
        main.advance(position + 1)
        done += work_s


def _zeros(arrays: Sequence[Array]) -> list[Block]:
    return [jnp.zeros(*array.block_type) for array in arrays]
