"""Finds reshards of a scan's stacked inputs and outputs, and moves them inside the scan, where they act on rows.

w' = all_gather(w)                  scan(w) { row' = all_gather(row); ... }
scan(w') { ... }          ->
"""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace
from typing import TypeGuard

from meshcut.ir import ArrayType, Value
from meshcut.spmd.program import Array, Body, Instruction, Reshard, ScanLoop

Choose = Callable[[list[Reshard]], list[Reshard]]
"""Takes a chain of reshards, nearest to the scan first, and returns the prefix of it that should move inside."""


def sink_inputs(body: Body, scan: ScanLoop, choose: Choose) -> None:
    """Moves reshards of inputs into the scan. If later code uses a resharded stack too, the scan now outputs it."""
    (inner,) = scan.bodies
    for position, chain in input_chains(body, scan).items():
        row, steps = inner.params[position], list[Instruction]()
        for step in choose(chain):
            if len(_users(body)[step.results[0]]) > 1:
                inner.results.append(row)
                scan.results.append(step.results[0])
            steps.insert(0, Reshard([row_before := _row_of(step.operands[0])], [row], step.sources))
            scan.operands[position], inner.params[position], row = step.operands[0], row_before, row_before
            body.instructions.remove(step)
        inner.instructions[:0] = steps


def sink_outputs(body: Body, scan: ScanLoop, choose: Choose) -> None:
    """Moves reshards of outputs into the scan."""
    (inner,) = scan.bodies
    for position, chain in output_chains(body, scan).items():
        for step in choose(chain):
            inner.instructions.append(
                Reshard([inner.results[position]], [row := _row_of(step.results[0])], step.sources)
            )
            scan.results[position], inner.results[position] = step.results[0], row
            body.instructions.remove(step)


def input_chains(body: Body, scan: ScanLoop) -> dict[int, list[Reshard]]:
    """Maps each input's position to the reshards that lead to it, last first, and have no earlier user."""
    producers, users = {result: each for each in body.instructions for result in each.results}, _users(body)
    later = {None, *body.instructions[body.instructions.index(scan) + 1 :]}
    chains: dict[int, list[Reshard]] = {}
    for position in scan.op.split_operands(range(len(scan.operands)))[2]:
        array, chains[position] = scan.operands[position], []
        while _acts_on_rows(step := producers.get(array)) and sum(user not in later for user in users[array]) == 1:
            chains[position].append(step)
            array = step.operands[0]
    return chains


def output_chains(body: Body, scan: ScanLoop) -> dict[int, list[Reshard]]:
    """Maps each output's position to the reshards that all its uses go through."""
    users = _users(body)
    chains: dict[int, list[Reshard]] = {}
    for position in scan.op.split_results(range(len(scan.results)))[1]:
        array, chains[position] = scan.results[position], []
        while len(users[array]) == 1 and _acts_on_rows(step := users[array][0]):
            chains[position].append(step)
            array = step.results[0]
    return chains


def _acts_on_rows(instruction: Instruction | None) -> TypeGuard[Reshard]:
    if type(instruction) is not Reshard:
        return False
    return not any(array.sharding.dims[0] for array in (*instruction.operands, *instruction.results))


def _row_of(stack: Array) -> Array:
    value = Value(ArrayType(stack.value.shape[1:], stack.value.dtype), stack.value.name)
    return Array(value, replace(stack.sharding, dims=stack.sharding.dims[1:]))


def _users(body: Body) -> dict[Array, list[Instruction | None]]:
    """Maps each array to its users, with one entry for each use. None stands for a use as the body's result."""
    users: dict[Array, list[Instruction | None]] = defaultdict(list)
    for instruction in body.instructions:
        for operand in instruction.operands:
            users[operand].append(instruction)
    for result in body.results:
        users[result].append(None)
    return users
