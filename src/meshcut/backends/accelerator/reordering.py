"""Orders the kernels and the collectives of Meshcut's modules for GPUs, in a pass that follows XLA's own scheduler.

XLA keeps one collective in flight, and guesses the time of a library's kernel, so it often starts a collective too late
and leaves the links idle. This pass knows the plan's times, and queues collectives behind each other on their stream.
It changes no kernel, and so no result. XLA assigns the buffers afterwards, so the memory bound is that of our order.

The order depends only on the module, which carries its target. So every machine that compiles it finds the same.
"""

import logging
import re
from collections import defaultdict
from functools import cache
from itertools import filterfalse
from pathlib import Path
from typing import Any

import msgspec
import xxhash
from jax.extend.mlir import ir

from meshcut.backends import mlir
from meshcut.backends.accelerator import schedule
from meshcut.backends.accelerator.dependences import VIEWS, Dependences
from meshcut.backends.accelerator.hlo_text import Instruction
from meshcut.backends.accelerator.list_scheduling import Graph, Scheduler
from meshcut.backends.interface import DeviceFunction
from meshcut.hardware.target import Target
from meshcut.jax_compat import PASSES_LOSE_ALIASES, HloModule, add_pass_after_scheduling

logger = logging.getLogger(__name__)

LEAST_WAITING = 0.001
"""A computation keeps XLA's order unless it waits for this part of the whole call."""
PRICE_OF_MEMORY = 0.2
"""The part of a call's time that all of a device's memory is worth, as it is when kept activations fill it."""
MOST_SIMULATED_STEPS = 1_500_000
"""The effort for one module, which is a few seconds."""
MOST_DOUBLED = 0.1
"""The largest part of a device's memory that the state may have, if our order costs a second copy of it."""
MARK = "meshcut_target"
_DONATION = "tf.aliasing_output", "jax.buffer_donor"
_ODD_ONES = re.compile(r"send|recv|infeed|outfeed|after-all|add-dependency|.*-update")


def mark(module: ir.Module, target: Target, devices: int) -> None:
    """Asks for a module to be reordered at a target's rates, by any process that has called `install`."""
    schedule.note_work(module)
    target = msgspec.convert(msgspec.to_builtins(target), Target)  # A stored target has floats for whole numbers.
    with module.context:
        schedule.note(module.operation, MARK, msgspec.msgpack.encode((target, devices, identity())).hex())


def is_doubled(state_bytes: float, target: Target, devices: int) -> bool:
    """Returns whether a step keeps its old state beside the new one, so that it can have our order."""
    is_small = target.accelerator is not None and state_bytes <= MOST_DOUBLED * target.accelerator.memory_bytes
    return PASSES_LOSE_ALIASES and target.platform == "cuda" and is_small and devices > 1


def make_possible(module: ir.Module, function: DeviceFunction) -> None:
    """Gives up the donation of a small state, where XLA cannot take an order for a module that overwrites arguments."""
    state_bytes = sum(leaf.block_bytes for leaf in function.inputs[: function.donated])
    if function.donated and is_doubled(state_bytes, function.target, function.mesh.size):
        attributes: Any = mlir.main(module).attributes
        with module.context:
            kept = ({x.name: x.attr for x in each if x.name not in _DONATION} for each in attributes["arg_attrs"])
            attributes["arg_attrs"] = ir.ArrayAttr.get(list(map(ir.DictAttr.get, kept)))


def install() -> None:
    """Adds the pass to this process's compiler for GPUs, which JAX must have loaded."""
    add_pass_after_scheduling(_reordered)


@cache
def identity() -> str:
    """Returns a hash of the code that decides the order. Devices whose collectives came in two orders would hang."""
    names = "dependences", "hlo_text", "list_scheduling", "reordering", "schedule"
    return xxhash.xxh3_128_hexdigest(b"".join(Path(__file__).with_stem(name).read_bytes() for name in names))


def _reordered(serialized: bytes) -> bytes | None:
    if MARK.encode() not in serialized:
        return None
    try:
        return _with_our_order(HloModule.from_serialized_hlo_module_proto(serialized))
    except Exception as error:  # XLA's own order is right too.
        logger.warning("Meshcut cannot order what this XLA has compiled, so collectives may overlap less: %r", error)
        return None


def _with_our_order(module: HloModule) -> bytes | None:
    text = module.to_string()
    if PASSES_LOSE_ALIASES and "input_output_alias=" in text.partition("\n")[0]:
        return None
    orders = orders_for(text)
    sequences = module.schedule()
    for computation in module.make_nonfusion_computations():
        if names := orders.get(computation.name):
            instructions = {each.name: each for each in sequences.sequence(computation)}
            sequences.set_sequence(computation, [instructions[name] for name in names])
    sequences.verify()
    module.set_schedule(sequences)
    return bytes(module.as_serialized_hlo_module_proto()) if orders else None


def orders_for(text: str) -> dict[str, list[str]]:
    """Returns the names of the instructions in a better order, for each computation that has one."""
    marked = bytes.fromhex(re.findall(f'{MARK}="(.*?)"', text)[0])
    target, devices, _ = msgspec.msgpack.decode(marked, type=tuple[Target, int, str])
    assert target.accelerator
    replay = schedule.Replay(text, target, devices)
    trips, loops = defaultdict[str, float](float), set[str]()

    def count(name: str, times: float) -> None:
        trips[name] += times
        for each in replay.computations[name]:
            loops.update(each.callees("body") if each.opcode == "while" else ())
            for inner, inner_trips in replay.bodies(each).items():
                count(inner, times * inner_trips)

    count("ENTRY", 1)
    whole_s = replay.run("ENTRY").total()
    waits = {name: times * _own_waiting_s(replay, name) for name, times in trips.items()}
    waits = {name: seconds for name, seconds in waits.items() if seconds > LEAST_WAITING * whole_s}
    orders = {}
    for name, waiting_s in waits.items():
        body = replay.computations[name]
        if any(_ODD_ONES.fullmatch(each.opcode) for each in body):
            continue
        dependences = Dependences(body, name in loops)
        scheduler = Scheduler(_graph(dependences, replay))
        byte_s = PRICE_OF_MEMORY * whole_s / target.accelerator.memory_bytes / trips[name]
        effort = MOST_SIMULATED_STEPS * waiting_s / sum(waits.values())
        best = scheduler.best(byte_s, int(effort / len(dependences.steps)))
        if best is not scheduler.given:
            orders[name] = _with_views(body, [dependences.steps[each] for each in best.steps])
    for name in (name for name in trips if name not in orders):
        body = replay.computations[name]
        if any(map(_is_blank, body)) and not any(_ODD_ONES.fullmatch(each.opcode) for each in body):
            orders[name] = _with_views(body, [each for each in body if each.opcode not in VIEWS])
    entry = re.findall(r"^ENTRY %(\S+)", text, re.MULTILINE)[0]
    return {entry if name == "ENTRY" else name: order for name, order in orders.items()}


def _own_waiting_s(replay: schedule.Replay, name: str) -> float:
    """Returns how long a computation waits for the collectives that it starts itself."""
    body = replay.computations[name]
    if not any(replay.collective(each) for each in body if each.opcode.endswith("-start")):
        return 0
    return replay.run(name).total() - sum(sum(replay.computing(each).values()) for each in body)


def _graph(dependences: Dependences, replay: schedule.Replay) -> Graph:
    places = {each: place for place, each in enumerate(dependences.steps)}
    seconds = [(replay.collective(each) or ("", sum(replay.computing(each).values())))[1] for each in places]
    ends = (each for each in places if each.opcode.endswith("-done") and replay.collective(each.operands[0]))
    dones = dict(sorted((places[each.operands[0]], places[each]) for each in ends))
    blocking = {place for each, place in places.items() if place not in dones and replay.communicates(each)}
    return Graph(dependences.before, seconds, dones, blocking, dependences.buffers())


def _is_blank(instruction: Instruction) -> bool:
    """Returns whether an instruction only takes memory, as `lax.empty` does. XLA puts those first, and so holds all."""
    return not instruction.operands and 'custom_call_target="AllocateBuffer"' in instruction.attributes


def _with_views(body: list[Instruction], steps: list[Instruction]) -> list[str]:
    """Returns the names of all instructions, with each view and each blank array just before its first user."""
    names: dict[str, None] = {}

    def add(instruction: Instruction) -> None:
        if instruction.name not in names:
            for each in (*instruction.operands, *instruction.follows):
                add(each)
            names[instruction.name] = None

    parameters = (each for each in body if each.opcode == "parameter")
    for each in (*parameters, *filterfalse(_is_blank, steps), *body):
        add(each)
    return list(names)
