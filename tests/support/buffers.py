"""Checks the buffers that XLA has assigned to a module, from XLA's own account of each value's place and uses."""

import re
from collections import defaultdict
from itertools import combinations
from pathlib import Path

from meshcut.backends.accelerator import hlo_text


def overwritten_too_early(dump: Path) -> list[str]:
    """Returns the pairs of values that share memory, and are alive at once in one computation of a dumped module."""

    def read(ending):
        return "".join(each.read_text() for each in dump.glob(f"*after_optimizations{ending}.txt"))

    computations, assignment = hlo_text.parse(read("")), read("-buffer-assignment*")
    places = {x.name: (name, place, x) for name, body in computations.items() for place, x in enumerate(body)}
    spans = {}
    for number, listing in re.findall(r"^allocation (\d+):.*\n((?: value: .*\n)*)", assignment, re.M):
        for value, size, offset in re.findall(r"value: <(\d+) .*?> \(size=(\d+),offset=(\d+)\)", listing):
            spans[value] = number, int(offset), int(offset) + int(size)
    lives = defaultdict(list)
    pattern = r"^<(\d+) (\S+?)(\{[\d,]*\})? .*\n positions:\n((?:  .*\n)*) uses:\n((?:  .*\n)*)"
    for value, maker, index, positions, uses in re.findall(pattern, assignment, re.M):
        if value not in spans or (not index and places[maker][2].shape.startswith("(")):
            continue
        times = defaultdict(list)
        for name in filter(places.get, (maker, *re.findall(r"^  (\S+), operand", uses, re.M))):
            computation, place, instruction = places[name]
            is_async = instruction.opcode.endswith("-start") and (name == maker or "all-reduce" not in name)
            ends = [places[each.name][1] for each in instruction.users if is_async]  # An all-reduce works in place.
            times[computation] += [-1 if instruction.opcode == "parameter" else place, *ends]
        for name in filter(places.get, re.findall(r"^  (\S+)", positions, re.M)):  # A dump may leave out views.
            computation, _, instruction = places[name]
            times[computation] += [-1] * (instruction.opcode == "parameter") + [len(places)] * instruction.is_root
        for computation, each in times.items():
            if each:
                lives[computation, spans[value][0]].append((min(each), max(each), *spans[value][1:], maker + index))
    assert lives, "XLA's dump has changed"
    return [
        f"{later[4]} overwrites {earlier[4]}"
        for values in lives.values()
        for earlier, later in combinations(sorted(values), 2)
        if later[0] < earlier[1] and max(earlier[2], later[2]) < min(earlier[3], later[3])
    ]
