"""Replays the schedule that XLA has compiled for a GPU, at the target's rates. The result is an estimate.

The planner's timeline says what could overlap, and this says what will. Kernels run one after another, each for its
flops or for its bytes, whichever take longer. Collectives run one after another on a second stream. Each begins at
its `start`, and its `done` waits for it. Nothing slows a kernel that runs beside a collective, so a program that
overlaps as planned replays a little under its prediction.

XLA's text does not say how much work is in a library's kernel, or how many trips a loop will make. So `note_work`
writes the plan's own figures into the module, as attributes that XLA passes through.
"""

import math
import re
from collections import Counter
from collections.abc import Iterator
from functools import cache
from itertools import groupby
from typing import Any

from jax.extend.mlir import ir

from meshcut.backends import mlir
from meshcut.backends.accelerator import hlo_text
from meshcut.backends.accelerator.hlo_text import Instruction
from meshcut.backends.executable import WAITING
from meshcut.backends.interface import WORK_SCOPE
from meshcut.backends.jax.monitors.status import REPORT_CALL
from meshcut.backends.jax.traffic import trips_of
from meshcut.hardware.target import KERNEL_S, Target, Work, WorkKind

_OPAQUE = ("stablehlo.custom_call", "stablehlo.convolution", "stablehlo.while")
_COLLECTIVES = ("all-gather", "all-reduce", "all-to-all", "reduce-scatter", "collective-permute", "ragged-all-to-all")
_KERNELS = ("custom-call", "copy", "sort")
_NO_KERNEL = re.compile(f"{REPORT_CALL}|AllocateBuffer|Sharding|LayoutConstraint")
_ELEMENTWISE = ("bitcast", "convert", "select", "multiply", "add")
_UPDATE_OPERAND = {"dynamic-update-slice": 1, "scatter": 2}


def note_work(module: ir.Module) -> None:
    """Gives each loop of the program its trips, and shares the arithmetic of each rule among its kernels and loops."""
    functions = ir.SymbolTable(module.operation)

    def inside(op: ir.Operation) -> Iterator[ir.Operation]:
        if op.name == "func.call":
            op = functions[ir.FlatSymbolRefAttr(op.attributes["callee"]).value].operation
        return (each.operation for region in op.regions for block in region.blocks for each in block.operations)

    def communicates(op: ir.Operation) -> bool:
        return op.name.removeprefix("stablehlo.").replace("_", "-") in _COLLECTIVES or any(
            map(communicates, inside(op))
        )

    def kernels(ops: list[ir.Operation]) -> list[ir.Operation]:
        """A rule's loop that communicates is for what the first round has left over, unless it holds all the work."""
        rounds = [op for op in ops if op.name == "stablehlo.while" and communicates(op)]
        found = [op for op in ops if op.name in _OPAQUE and op not in rounds and not _does_nothing(op)]
        found += [each for op in ops if op.name not in _OPAQUE for each in kernels(list(inside(op)))]
        for loop in rounds:
            note(loop, "planned_trips", 0 if found else 1)
        return found or [each for loop in rounds for each in kernels(list(inside(loop)))]

    def visit(parent: ir.Operation) -> None:
        notable = (op for op in inside(parent) if op.name in (*_OPAQUE, "func.call") or len(op.regions))
        notable = (op for op in notable if op.name != "stablehlo.reduce_window")  # JAX gives a cumsum no scope.
        for scope, ops in groupby(notable, _scope_of):  # An unrolled loop has each scope twice, with a report between.
            if scope:
                for op in (sharing := kernels(list(ops))):
                    note(op, "planned_s", float(scope.rpartition("_")[2]) / len(sharing))
                continue
            for op in ops:
                if op.name == "stablehlo.while":
                    note(op, "planned_trips", trips_of(op))
                visit(op)

    with module.context:
        visit(mlir.main(module))


def _scope_of(op: ir.Operation) -> str:
    found = re.search(rf"{WORK_SCOPE}\d+_[\d.]+", str(op.location))
    return found[0] if found else ""


def _does_nothing(op: ir.Operation) -> bool:
    return "call_target_name" in op.attributes and bool(_NO_KERNEL.search(str(op.attributes["call_target_name"])))


def note(op: ir.Operation, name: str, figure: float | str) -> None:
    """Gives an operation an attribute that XLA passes through."""
    text, key = figure if isinstance(figure, str) else f"{figure:.6g}", "mhlo.frontend_attributes"
    known: Any = op.attributes[key] if key in op.attributes else ()  # noqa: SIM401  (it has no `get`)
    attributes = {each.name: each.attr for each in known}
    op.attributes[key] = ir.DictAttr.get(attributes | {name: ir.StringAttr.get(text)})


def _noted(instruction: Instruction, name: str) -> float | None:
    found = re.search(rf'\b{name}="([^"]+)"', instruction.attributes)
    return float(found[1]) if found else None


def replay(text: str, target: Target, devices: int) -> dict[str, float]:
    """Returns the seconds of one call, in parts that add up to it: kinds of kernel, and waits for collectives."""
    return {kind: seconds for kind, seconds in Replay(text, target, devices).run("ENTRY").items() if seconds}


class Replay:
    """The times of a compiled module's instructions and computations."""

    def __init__(self, text: str, target: Target, devices: int) -> None:
        self.computations, self._target, self._devices = hlo_text.parse(text), target, devices
        self.run, self.communicates = cache(self._run), cache(self._communicates)

    def _run(self, name: str) -> Counter[str]:
        parts, now_s, free_s, latest = Counter[str](), 0.0, 0.0, WAITING
        flights: dict[Instruction, tuple[str, float]] = {}
        for each in self.computations[name]:
            if collective := self.collective(each):
                latest, free_s = collective[0], max(free_s, now_s) + collective[1]
                flights[each] = latest, free_s
                is_awaited = each.opcode in _COLLECTIVES or '"is_sync":true' in each.attributes
                spent = Counter({latest: free_s - now_s} if is_awaited else {})
            elif each.opcode.endswith("-done") and each.operands[0] in flights:
                kind, stop_s = flights[each.operands[0]]
                spent = Counter({kind: max(stop_s - now_s, 0)})
            else:
                spent = Counter({latest: max(free_s - now_s, 0)} if self.communicates(each) else {})
                spent.update(self.computing(each))
            parts.update(spent)
            now_s += spent.total()
        return parts

    def _started(self, each: Instruction) -> Instruction:
        return self.computations[each.callees("calls")[0]][-1] if each.opcode == "async-start" else each

    def collective(self, each: Instruction) -> tuple[str, float] | None:
        """Returns what a wait for the collective that an instruction starts is called, and the collective's time."""
        is_collective = self._started(each).opcode.removesuffix("-start") in _COLLECTIVES
        return _collective(self._started(each), self._target, self._devices) if is_collective else None

    def bodies(self, each: Instruction) -> dict[str, float]:
        """Returns the computations that a loop, a branch or a call runs, each with its trips."""
        if each.opcode == "while":
            trips = hlo_text.trip_count(each, self.computations) or _noted(each, "planned_trips")
            return {each.callees("body")[0]: 1 if trips is None else trips}
        names = {"conditional": each.branches, "call": lambda: each.callees("to_apply")}.get(each.opcode, list)()
        return dict.fromkeys(names, 1)

    def _communicates(self, each: Instruction) -> bool:
        inner = (x for name, trips in self.bodies(each).items() if trips for x in self.computations[name])
        return bool(self.collective(each)) or any(map(self.communicates, inner))

    def computing(self, each: Instruction) -> dict[str, float]:
        """Returns the parts of the time for which an instruction holds the kernels' stream."""
        each, target = self._started(each), self._target
        planned_s = _noted(each, "planned_s") if each.opcode in ("while", "custom-call") else None
        if each.opcode == "while" and planned_s is not None:
            return {"library kernels": planned_s}
        if bodies := self.bodies(each):
            name = max(bodies, key=lambda name: self.run(name).total())
            return {kind: bodies[name] * seconds for kind, seconds in self.run(name).items()}
        if each.opcode == "fusion":
            body = self.computations[each.callees("calls")[0]]
            if any(inner.opcode == "custom-call" for inner in body):
                return dict(self.run(each.callees("calls")[0]))
            return {"other kernels": fusion_bytes(body) / target.memory_bytes_per_s + KERNEL_S}
        if each.opcode not in _KERNELS or _NO_KERNEL.search(each.attributes.partition("metadata=")[0]):
            return {}
        moved_bytes = sum(array.bytes() for array in (each, *each.operands))
        work_s = planned_s or target.seconds(_matmul_work(each))
        kind = "library kernels" if planned_s else "matmuls" if work_s else "other kernels"
        return {kind: max(work_s, moved_bytes / target.memory_bytes_per_s) + KERNEL_S}


def _matmul_work(call: Instruction) -> Work:
    summed = re.search(r'"lhs_contracting_dimensions":\[(.*?)\]', call.attributes)
    if not summed:
        return Work()
    terms = math.prod(call.operands[0].dims()[int(dim)] for dim in re.findall(r"\d+", summed[1]))
    is_float8 = all(each.shape.startswith("f8") for each in call.operands[:2])
    return Work(2 * terms * math.prod(call.dims()), WorkKind.FLOAT8_FLOP if is_float8 else WorkKind.FLOP)


def _collective(start: Instruction, target: Target, devices: int) -> tuple[str, float]:
    """Returns what a wait for a collective is called, and the collective's time. A ring leaves each machine once."""
    kind, per_machine = start.opcode.removesuffix("-start"), target.devices_per_machine
    given_bytes = sum(each.bytes() for each in start.operands)
    if kind == "collective-permute":
        crosses = any(one // per_machine != other // per_machine for one, other in hlo_text.pairs_of(start))
        sent_bytes, leaving_bytes = float(given_bytes), float(given_bytes * crosses)
    else:
        group = hlo_text.first_group(start, devices)
        size, machines = len(group), len({each // per_machine for each in group})
        sent_bytes = given_bytes * {"all-gather": size, "all-reduce": 2}.get(kind, 1) * (size - 1) / size
        if kind.endswith("all-to-all"):
            leaving_bytes = given_bytes * (1 - 1 / machines)
        else:
            leaving_bytes = sent_bytes * (machines > 1) * machines / size
    slowest = target.between if leaving_bytes else target.inside
    seconds = leaving_bytes / target.between.bytes_per_s + (sent_bytes - leaving_bytes) / target.inside.bytes_per_s
    return f"{WAITING} {kind} {'between' if leaving_bytes else 'inside'} machines", seconds + slowest.latency_s


def fusion_bytes(body: list[Instruction]) -> int:
    """Returns what a fusion reads and writes. A slice, a gather or an update in place touches only its own rows."""

    @cache
    def read(array: Instruction) -> int:
        return min(array.bytes(), sum(read_by(user, array) for user in array.users))

    def read_by(user: Instruction, array: Instruction) -> int:
        if user.opcode in _ELEMENTWISE and user.users:
            return read(user) * array.bytes() // max(user.bytes(), 1)
        if user.operands[0] is array and user.opcode in _UPDATE_OPERAND:
            return 0
        is_part = user.operands[0] is array and user.opcode in ("slice", "dynamic-slice", "gather")
        return user.bytes() if is_part else array.bytes()

    def written(result: Instruction) -> int:
        if result.opcode in ("tuple", "bitcast"):
            return sum(map(written, result.operands))
        return (result.operands[_UPDATE_OPERAND[result.opcode]] if result.opcode in _UPDATE_OPERAND else result).bytes()

    return sum(read(each) for each in body if each.opcode == "parameter") + written(body[-1])
