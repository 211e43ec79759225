"""Reshards of whole stacks, just before or after a scan, and how to move them into it one layer at a time."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace
from typing import TypeGuard

from meshcut.ir import ArrayType, Value
from meshcut.spmd.program import Array, Body, Control, Instruction, Reshard

Choose = Callable[[list[Reshard]], list[Reshard]]
"""From a chain of reshards that starts at the scan, picks the leading ones."""


def sink_inputs(body: Body, scan: Control, choose: Choose) -> None:
    """If later code uses the resharded stack too, the scan now makes it."""
    (inner,) = scan.bodies
    for position, chain in input_chains(body, scan).items():
        layer, hops = inner.params[position], list[Instruction]()
        for hop in choose(chain):
            if len(_users(body)[hop.results[0]]) > 1:
                inner.results.append(layer)
                scan.results.append(hop.results[0])
            hops.insert(0, Reshard([layer_before := _layer_of(hop.operands[0])], [layer], hop.sources))
            scan.operands[position], inner.params[position], layer = hop.operands[0], layer_before, layer_before
            body.instructions.remove(hop)
        inner.instructions[:0] = hops


def sink_outputs(body: Body, scan: Control, choose: Choose) -> None:
    (inner,) = scan.bodies
    for position, chain in output_chains(body, scan).items():
        for hop in choose(chain):
            inner.instructions.append(
                Reshard([inner.results[position]], [layer := _layer_of(hop.results[0])], hop.sources)
            )
            scan.results[position], inner.results[position] = hop.results[0], layer
            body.instructions.remove(hop)


def input_chains(body: Body, scan: Control) -> dict[int, list[Reshard]]:
    """For each stacked operand, the reshards that lead to it, last first, and serve nothing else until it ends."""
    makers, users = {result: each for each in body.instructions for result in each.results}, _users(body)
    later = {None, *body.instructions[body.instructions.index(scan) + 1 :]}
    chains: dict[int, list[Reshard]] = {}
    for position in range(scan.op.params["num_consts"] + scan.op.params["num_carry"], len(scan.operands)):
        array, chains[position] = scan.operands[position], []
        while _acts_on_layers(hop := makers.get(array)) and sum(user not in later for user in users[array]) == 1:
            chains[position].append(hop)
            array = hop.operands[0]
    return chains


def output_chains(body: Body, scan: Control) -> dict[int, list[Reshard]]:
    """For each stacked result, the reshards that all its uses go through."""
    users = _users(body)
    chains: dict[int, list[Reshard]] = {}
    for position in range(scan.op.params["num_carry"], len(scan.results)):
        array, chains[position] = scan.results[position], []
        while len(users[array]) == 1 and _acts_on_layers(hop := users[array][0]):
            chains[position].append(hop)
            array = hop.results[0]
    return chains


def _acts_on_layers(instruction: Instruction | None) -> TypeGuard[Reshard]:
    if type(instruction) is not Reshard:
        return False
    return not any(array.sharding.dims[0] for array in (*instruction.operands, *instruction.results))


def _layer_of(stack: Array) -> Array:
    value = Value(ArrayType(stack.type.shape[1:], stack.type.dtype), stack.value.name)
    return Array(value, replace(stack.sharding, dims=stack.sharding.dims[1:]))


def _users(body: Body) -> dict[Array, list[Instruction | None]]:
    """One entry for each use. None stands for the body's results."""
    users: dict[Array, list[Instruction | None]] = defaultdict(list)
    for instruction in body.instructions:
        for operand in instruction.operands:
            users[operand].append(instruction)
    for result in body.results:
        users[result].append(None)
    return users
