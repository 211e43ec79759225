"""Reads the text that XLA prints for a compiled module."""

import json
import math
import re
from collections import defaultdict
from dataclasses import dataclass, field
from functools import lru_cache

import numpy as np

ARRAY = re.compile(r"\b(pred|[a-z]+(\d+)\w*)\[([\d,]*)\]")
_HEADER = re.compile(r"(ENTRY )?%(\S+) .*\{$")
_INSTRUCTION = re.compile(r"\s+(ROOT )?%(\S+) = (.*?) ([a-z][a-z0-9-]*)\((.*?)\)(, .*)?$")
_NAME = re.compile(r"%([\w.-]+)")
_OPERAND = re.compile(r"%([\w.-]+)((?:#\d+)*)")
"""In its dumps, JAX 0.11 writes an element of a tuple as `%name#2`, with no instruction of its own."""


@dataclass(eq=False)
class Instruction:
    """One line of a computation. Its shape, arguments and attributes are kept as text."""

    name: str
    shape: str
    opcode: str
    arguments: str
    attributes: str
    is_root: bool = False
    follows: list["Instruction"] = field(default_factory=list, repr=False)
    """Its control predecessors."""
    operands: list["Instruction"] = field(default_factory=list, repr=False)
    users: list["Instruction"] = field(default_factory=list, repr=False)

    def arrays(self) -> list[tuple[int, int]]:
        """Returns the elements and the bytes of each array in the result."""
        counts = [(math.prod(_numbers(dims)), bits) for _, bits, dims in ARRAY.findall(self.shape)]
        return [(count, count * int(bits or 8) // 8) for count, bits in counts]

    def bytes(self) -> int:
        return array_bytes(self.shape)

    def dims(self) -> list[int]:
        """Returns the dimensions of the first array in the result."""
        return _numbers(ARRAY.findall(self.shape)[0][2])

    def callees(self, key: str) -> list[str]:
        """Returns the computations that an attribute names, such as "body"."""
        match = re.search(rf"\b{key}=(\{{[^}}]*\}}|%[\w.-]+)", self.attributes)
        return _NAME.findall(match[1]) if match else []

    def branches(self) -> list[str]:
        keys = "branch_computations", "true_computation", "false_computation"
        return [name for key in keys for name in self.callees(key)]


def array_bytes(shape: str) -> int:
    """Returns the bytes of all the arrays in a shape."""
    return sum(math.prod(_numbers(dims)) * int(bits or 8) // 8 for _, bits, dims in ARRAY.findall(shape))


def _numbers(text: str) -> list[int]:
    return [int(each) for each in text.split(",") if each]


def parse(text: str) -> dict[str, list[Instruction]]:
    """Returns the instructions of each computation, by its name. The entry computation is named "ENTRY"."""
    computations: dict[str, list[Instruction]] = defaultdict(list)
    body, scope = list[Instruction](), dict[str, Instruction]()
    for line in text.splitlines():
        if header := _HEADER.match(line):
            body, scope = computations["ENTRY" if header[1] else header[2]], {}
        elif match := _INSTRUCTION.match(line):
            root, name, shape, opcode, arguments, attributes = match.groups("")
            instruction = scope[name] = Instruction(name, shape, opcode, arguments, attributes, bool(root))
            named = _OPERAND.findall(arguments)
            instruction.operands = [_element(scope[name], path) for name, path in named if name in scope]
            if "control-predecessors=" in attributes:
                instruction.follows = [scope[name] for name in instruction.callees("control-predecessors")]
            for operand in instruction.operands:
                operand.users.append(instruction)
            body.append(instruction)
    return dict(computations)


def _element(whole: Instruction, path: str) -> Instruction:
    for index in path.split("#")[1:]:
        shape = _elements(whole.shape)[int(index)]
        whole = Instruction(f"{whole.name}#{index}", shape, "get-tuple-element", "", f"index={index}", operands=[whole])
    return whole


@lru_cache(maxsize=16)
def _elements(shape: str) -> list[str]:
    """Returns the shapes in a tuple's shape."""
    elements = [""]
    for part in shape[1:-1].split(", "):
        elements[-1] += part
        if elements[-1].count("(") == elements[-1].count(")"):
            elements.append("")
        else:
            elements[-1] += ", "
    return [re.sub(r"/\*.*?\*/", "", each) for each in elements[:-1]]


def group_size(collective: Instruction, devices: int) -> int:
    """Returns the number of devices in each of a collective's groups, which XLA writes in four ways."""
    groups = collective.attributes.partition("replica_groups=")[2]
    if match := re.match(r"\[\d+,(\d+)\]<=", groups):
        return int(match[1])
    if match := re.match(r"mesh\[(.*?)\].*?\{(.*?)\}", groups):
        sizes = dict(re.findall(r"'([^']+)'=(\d+)", match[1]))
        return math.prod(int(sub or sizes[axis]) for axis, sub in re.findall(r"'([^']+)'(?::\(\d+\)(\d+))?", match[2]))
    if match := re.match(r"\{\{([\d,]+)\}", groups):
        return match[1].count(",") + 1
    if groups.startswith("{}"):
        return devices
    raise ValueError(f"unknown replica groups in {collective.name}")


def first_group(collective: Instruction, devices: int) -> frozenset[int]:
    """Returns the devices that are in one group with device 0."""
    groups = collective.attributes.partition("replica_groups=")[2]
    if match := re.match(r"\{\{([\d,]+)\}", groups):
        return frozenset(_numbers(match[1]))
    order = np.arange(devices)
    if match := re.match(r"(?:\[[\d,]+\]<=|mesh\[[^]]*\], device_ids=\()(\[[\d,]+\])T\(([\d,]+)\)", groups):
        order = order.reshape(json.loads(match[1])).transpose(_numbers(match[2]))
    if match := re.match(r"mesh\[(.*?)\].*?\{(.*?)\}", groups):
        sizes = dict(re.findall(r"('[^']+')=(\d+)", match[1]))
        grid = order.reshape([int(size) for size in sizes.values()])
        order = grid[tuple(slice(None) if axis in match[2] else 0 for axis in sizes)]
    return frozenset(order.ravel()[: group_size(collective, devices)].tolist())


def pairs_of(permute: Instruction) -> list[tuple[int, int]]:
    """Returns the sender and the receiver of each of a permute's messages."""
    found = re.findall(r"\{(\d+),(\d+)\}", permute.attributes.partition("source_target_pairs=")[2])
    return [(int(sender), int(receiver)) for sender, receiver in found]


def trip_count(loop: Instruction, computations: dict[str, list[Instruction]]) -> int | None:
    """Returns the trips of a `while`, if they are known."""
    if match := re.search(r'"known_trip_count":\{"n":"(\d+)"', loop.attributes):
        return int(match[1])
    # Before optimisation, a scan's condition is `counter < constant`, counting from 0.
    root = computations[loop.callees("condition")[0]][-1]
    if "direction=LT" in root.attributes and root.operands[1].opcode == "constant":
        return int(root.operands[1].arguments)
    return None
