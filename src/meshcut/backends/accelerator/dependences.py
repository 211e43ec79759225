"""Says which orders of a compiled computation give its results, and what memory each needs.

By the time that XLA has a schedule, it has dropped each copy that this schedule makes needless. So an instruction may
overwrite an array that an earlier one reads, and another order must keep that read before the write. XLA does not say
where that happens, but two arrays share their memory only if they have the same size, and

- one is an operand and the other a result of the same instruction, or
- one is a parameter and the other a result of the computation, such as the two ends of a loop's carry.

Every such pair is taken to share. An asynchronous collective reads and writes until its `done`.
"""

import ast
import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

from meshcut.backends.accelerator.hlo_text import ARRAY, Instruction, array_bytes

VIEWS = ("get-tuple-element", "tuple", "bitcast", "parameter", "constant")
"""These only name arrays, so they can stand anywhere before their users."""
CONTROL = ("while", "conditional", "call")


@dataclass(eq=False)
class Array:
    """One array that an instruction makes. Steps are known by their places in XLA's order."""

    bytes: int
    writer: int | None
    readers: list[int] = field(default_factory=list)
    earlier: list["Array"] = field(default_factory=list)
    """The arrays that it may overwrite."""
    later: list["Array"] = field(default_factory=list)


class Dependences:
    """The *steps* of a computation, which are all its instructions but the views, with what each must follow."""

    def __init__(self, body: list[Instruction], is_loop: bool) -> None:
        self.steps = [each for each in body if each.opcode not in VIEWS]
        self.before: list[set[int]] = []
        self.arrays: list[Array] = []
        self._held: dict[Instruction, Any] = {}
        """For each instruction, nested lists as in its shape. A leaf is a tuple of the arrays that it may be."""
        self._sources: dict[Instruction, set[int]] = {}
        self._last_effect: set[int] = set()
        for each in body:
            self._add(each)
        root = next(each for each in body if each.is_root)
        self.results = set(_arrays(self._held[root]))
        given = [self._held[each] for each in body if each.opcode == "parameter"]
        if is_loop:
            for start, end in zip(_leaves(given), _leaves(self._held[root]), strict=True):
                self._share(start, end)
        else:
            for size in {each.bytes for each in self.results}:
                self._share(*([x for x in side if x.bytes == size] for side in (_arrays(given), self.results)))

    def _add(self, instruction: Instruction) -> None:
        sources = set[int]().union(*(self._sources[each] for each in (*instruction.operands, *instruction.follows)))
        operands = [self._held[each] for each in instruction.operands]
        if instruction.opcode in VIEWS:
            self._sources[instruction], self._held[instruction] = sources, self._view(instruction, operands)
            return
        step = len(self.before)
        self.before.append(sources)
        self._sources[instruction] = {step}
        if instruction.opcode == "opt-barrier":
            self._held[instruction] = operands[0]
            return
        if instruction.opcode in CONTROL or "custom_call_has_side_effect=true" in instruction.attributes:
            self.before[step] |= self._last_effect
            self._last_effect = {step}
        if instruction.opcode.endswith("-start"):
            self._held[instruction] = operands
            return
        start = instruction.operands[0] if instruction.opcode.endswith("-done") else None
        self._held[instruction] = self._make(instruction, operands, min(self._sources[start]) if start else step)
        for array in dict.fromkeys(_arrays([operands, self._held[instruction] if start else []])):
            array.readers.append(step)

    def _view(self, view: Instruction, operands: list[Any]) -> Any:
        if view.opcode == "get-tuple-element":
            return operands[0][int(re.findall(r"index=(\d+)", view.attributes)[0])]
        if view.opcode == "tuple":
            return operands
        return operands[0] if operands else self._new(_sizes(view), None)

    def _new(self, sizes: Any, writer: int | None) -> Any:
        if isinstance(sizes, list):
            return [self._new(each, writer) for each in sizes]
        self.arrays.append(Array(sizes, writer))
        return (self.arrays[-1],)

    def _make(self, instruction: Instruction, operands: list[Any], writer: int) -> Any:
        """Returns an instruction's results, and makes it follow the readers of whatever it may overwrite."""
        made, read = self._new(_sizes(instruction), writer), list(dict.fromkeys(_arrays(operands)))
        is_control = instruction.opcode in CONTROL  # Its body may use any operand for scratch, or pass it through.
        for array in read if is_control else ():
            self._follow(writer, array)
        if instruction.opcode == "while":
            alike = dict(zip(_leaves(made), _leaves(operands), strict=True))
        else:
            alike = {leaf: tuple(x for x in read if x.bytes == leaf[0].bytes) for leaf in _leaves(made)}
        for (new,), olds in alike.items():
            for old in olds:
                self._follow(writer, old)
                new.earlier.append(old)
                old.later.append(new)
        return _joined(made, alike) if is_control else made

    def _share(self, starts: Iterable[Array], ends: Iterable[Array]) -> None:
        """Makes the writers of some results' memory follow the readers of what the parameters left there."""
        readers = {reader for each in _reached(starts, "later") for reader in each.readers}
        for writer in {each.writer for each in _reached(ends, "earlier")}:
            if writer is not None:
                self.before[writer] |= {reader for reader in readers if reader < writer}

    def _follow(self, writer: int, array: Array) -> None:
        self.before[writer].update(reader for reader in array.readers if reader < writer)

    def buffers(self) -> list[tuple[int, int, set[int]]]:
        """Returns the size, the writer and the readers of each piece of temporary memory, as an estimate."""
        owners: dict[Array, Array] = {}
        for array in self.arrays:
            is_in_place = array.writer is not None and not self.steps[array.writer].opcode.endswith("-start")
            dying = (old for old in array.earlier if old.readers[-1:] == [array.writer] and old.later[0] is array)
            owners[array] = owners.get(next(dying, array) if is_in_place else array, array)
        readers: dict[Array, set[int]] = {each: set() for each in owners.values()}
        for array, owner in owners.items():
            readers[owner].update(array.readers)
        kept = {owners[each] for each in self.results}
        temporary = (each for each in readers if each not in kept and readers[each])
        return [(each.bytes, each.writer, readers[each]) for each in temporary if each.writer is not None]


def _sizes(instruction: Instruction) -> Any:
    """Returns the bytes of each array of a result, in nested lists."""
    plain = re.sub(r"\{.*?\}|/\*.*?\*/", "", instruction.shape).replace("token[]", "0")
    return ast.literal_eval(ARRAY.sub(lambda found: str(array_bytes(found[0])), plain).translate({40: "[", 41: "]"}))


def _leaves(held: Any) -> Iterator[tuple[Array, ...]]:
    if isinstance(held, list):
        for each in held:
            yield from _leaves(each)
    else:
        yield held


def _arrays(held: Any) -> Iterator[Array]:
    return (array for leaf in _leaves(held) for array in leaf)


def _joined(made: Any, alike: dict[Any, tuple[Array, ...]]) -> Any:
    return [_joined(each, alike) for each in made] if isinstance(made, list) else (*made, *alike[made])


def _reached(arrays: Iterable[Array], direction: str) -> set[Array]:
    found, waiting = set[Array](), list(arrays)
    while waiting:
        if (array := waiting.pop()) not in found:
            found.add(array)
            waiting += getattr(array, direction)
    return found
