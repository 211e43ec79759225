"""Prints a per-device program as text. A collective's line ends with the bytes that it sends, times its trips:

%12 : bf16[1024/data, 4096/model, 5120] = reduce_scatter(%11)      model.py:88  587 MB x 48
"""

from collections import defaultdict
from collections.abc import Iterator

from meshcut.hardware.target import Target
from meshcut.ir.printer import describe_constant, describe_params
from meshcut.spmd.program import (
    Array,
    AsyncDone,
    AsyncStart,
    Body,
    Constant,
    Control,
    Instruction,
    MakePartial,
    PipelinedScan,
    Program,
    Reshard,
    Stream,
    bodies_of,
)
from meshcut.spmd.traffic import Sending, sendings
from meshcut.support.units import describe_bytes


def print_program(program: Program, target: Target) -> str:
    """Returns the program as text, with source lines and traffic."""
    sent: dict[Instruction, list[Sending]] = defaultdict(list)
    for sending in sendings(program, target):
        sent[sending.instruction].append(sending)
    lines = []
    for text, instruction in _Printer().lines(program.main, ""):
        notes = [str(instruction.source)] if instruction else []
        if moves := sent.get(instruction):  # type: ignore[arg-type]
            notes.append(f"{describe_bytes(sum(move.bytes_each_time for move in moves))} x {moves[0].trips}")
        lines.append(f"{text:<100}  {'  '.join(notes)}".rstrip())
    return "\n".join(lines)


class _Printer:
    def __init__(self) -> None:
        self.names: dict[Array, str] = {}

    def define(self, array: Array) -> str:
        self.names[array] = f"%{len(self.names)}"
        return f"{self.names[array]} : {array}"

    def use(self, arrays: list[Array]) -> str:
        return ", ".join(self.names[array] for array in arrays)

    def lines(self, body: Body, indent: str) -> Iterator[tuple[str, Instruction | None]]:
        for param in body.params:
            yield f"{indent}{self.define(param)} = argument({param.value.name})", None
        for instruction in body.instructions:
            if isinstance(instruction, Constant):
                self.names[instruction.results[0]] = describe_constant(instruction.results[0].value)
                continue
            call = f"{self.verb(instruction)}({self.use(instruction.operands)})"
            yield f"{indent}{', '.join(map(self.define, instruction.results))} = {call}", instruction
            for inner in bodies_of(instruction):
                yield from self.lines(inner, indent + "    ")
        yield f"{indent}return {self.use(body.results)}", None

    def verb(self, instruction: Instruction) -> str:
        if isinstance(instruction, Reshard):
            kinds = "+".join(dict.fromkeys(transfer.kind.value for transfer, _ in instruction.transfers))
            if isinstance(instruction, Stream):
                return f"stream {kinds} in slabs of {','.join(str(len(slab)) for slab in instruction.slabs)}"
            return f"start {kinds}" if isinstance(instruction, AsyncStart) else kinds
        if isinstance(instruction, AsyncDone | MakePartial | Constant):
            return "done" if isinstance(instruction, AsyncDone) else "make_partial"
        name = "pipelined_scan" if isinstance(instruction, PipelinedScan) else instruction.op.name
        return name + (describe_params(instruction.op) if isinstance(instruction, Control) else "")
