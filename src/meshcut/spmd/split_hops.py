"""Finds the hops of a pipeline that can be split into a send and a later receive.

A whole hop sends this tick's microbatch and waits for the next one, so whatever follows it waits too. Once it is split,
a stage receives only when it needs the data, in the next tick. Idle slots then send nothing.

    whole    x = layers(held); held = hop(x)
    split    held = receive(), if busy; x = layers(held); send(x), if busy

A stage is busy in a tick exactly if the one before it was busy in the last, so every send has its receive.
"""

from meshcut.sharding import num_shards
from meshcut.spmd.idle_stages import stays_in_stage
from meshcut.spmd.program import Compute, Program, ScanLoop, SplitHop, applies


def split_hops(program: Program) -> None:
    """Sets `Compute.split` in each open chain whose idle stages skip their layers."""
    for loop in program.main.walk():
        if isinstance(loop, ScanLoop):
            for split in splits_of(loop):
                split.hop.split = split.reader.split = split


def splits_of(ticks: ScanLoop) -> list[SplitHop]:
    """Returns the halves of each hop of a loop, or none unless all can be split.

    Nothing else may pass between stages in a tick, since it would reach a connection between a send and its receive.
    In a ring, every stage could wait for the next to take its message.
    """
    (tick,) = ticks.bodies
    hops = [each for each in tick.instructions if applies(each, "hop")]
    flags = [(each, each.only_if) for each in tick.instructions if isinstance(each, ScanLoop) and each.only_if]
    if not hops or not flags or hops[0].op.params["is_ring"]:
        return []
    layers, flag = flags[0]
    is_busy = layers.operands[flag.position]
    (stages,) = is_busy.sharding.dims
    if is_busy not in tick.params or num_shards(stages) != is_busy.type.size:
        return []
    if not all(each in hops or stays_in_stage(each, stages) for each in tick.walk()):
        return []
    carried = dict(zip(tick.results, ticks.op.split_operands(tick.params)[1], strict=False))
    uses, found = [*tick.results, *(array for each in tick.instructions for array in each.operands)], []
    for hop in hops:
        held = carried.get(hop.results[0])
        reader = next((each for each in tick.instructions if held in each.operands), None)
        is_plain = held and uses.count(held) == uses.count(hop.results[0]) == 1 and hop.strategy[0] == stages
        if not (held and is_plain and isinstance(reader, Compute) and hop.results[0].type.size):
            return []
        found.append(SplitHop(hop, reader, held, is_busy, flag.busy_fraction))
    # A connection keeps its messages in order, and each reader makes one receive.
    places = [tick.instructions.index(each.reader) for each in found]
    return found if places == sorted(set(places)) and places[-1] < tick.instructions.index(hops[0]) else []
