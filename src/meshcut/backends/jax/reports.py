"""Makes a module report to its worker while it runs, so that a fault is found long before the call would end.

The host cannot see whether a GPU is making progress: a kernel that waits in a collective spins, the host's threads are
idle either way, and the bytes bypass its sockets. So the module counts, and copies the count to the host in every trip
of a loop and after every `REPORT_S` of predicted work. A call is stalled for as long as that count stands still.

The same report says whether the devices have found damaged messages. They learn that by comparing checksums, which
costs a collective. An accelerator does so before every report that follows a message. So however wrong the prediction
is, damage is either reported or holds the count still. CPUs compare only after every `COMPARE_S`, since Gloo's frames
show damage as it arrives.
"""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import jax

from meshcut.backends.jax.monitors.status import Status
from meshcut.backends.jax.transfers import ShardMapCollectives, Token
from meshcut.backends.kernels_version import revision
from meshcut.hardware.target import Target, WorkKind
from meshcut.planner.cost import transfer_seconds
from meshcut.rules.registry import has_built_in_rule
from meshcut.rules.rounding import name_of, wraps_code
from meshcut.spmd import Body, Branch, Compute, Instruction, PipelinedScan, Program, WhileLoop
from meshcut.spmd.memory import block_bytes
from meshcut.spmd.program import Control, bodies_of, communicates, needs_agreement

REPORT_S = 0.25
"""The predicted time between reports. A device may be 25 times as slow before it looks stalled."""
COMPARE_S = 4.0
"""The predicted time for which a message between CPUs may go without a comparison."""
LONG_OPERATION_S = 0.6
"""An operation cannot report. One that is predicted to take longer looks like a stall on a device 10 times as slow."""
LAUNCH_S = 2e-6
"""The least time that an instruction takes."""
CPU_CAUTION = 4
"""CPUs are often shared, so their predicted times are multiplied by this."""
IRREGULAR_NAMES = ("scatter", "cum", "igamma", "polygamma", "regularized_incomplete_beta", "zeta", "conv_")
IRREGULAR_WORK = (WorkKind.FACTORIZATION, WorkKind.COMPARISON, WorkKind.CANDIDATE)
"""These can take many times their prediction, since it depends on the data or on the kernel that XLA picks."""


class Point(NamedTuple):
    """A report that is made before an instruction."""

    compares: bool
    """Whether the devices first compare their checksums."""
    is_pinned: bool = True
    """Whether XLA must keep the report in its place. At the start of a body, any place in that body will do."""
    may_overrun: bool = False
    """Whether an operation that is long, or hard to predict, comes before the next report. `--longest-operation`
    applies only there.
    """


class Reports:
    """Chooses the places at which a program reports, and traces those reports."""

    def __init__(self, collectives: ShardMapCollectives, target: Target, platform_name: str) -> None:
        self._collectives, self._target = collectives, target
        self._is_on_cpu = platform_name == "cpu"
        self._spares_fusions = not target.accelerator and revision.get() >= 1
        self._rates = Target() if self._is_on_cpu and target.accelerator else target

    def points(self, program: Program) -> dict[Instruction, Point]:
        points: dict[Instruction, Point] = {}
        self._place(program.main, points, compares_first=False)
        if self._target.accelerator:
            return points
        # The kernel shows whether a CPU is computing, so it reports only to compare. Each report would split a fusion.
        if not self._spares_fusions:
            return {each: point for each, point in points.items() if point.compares or point.is_pinned}
        return {each: point._replace(may_overrun=False) for each, point in points.items() if point.compares}

    def report(self, token: Token, point: Point, blocks: Sequence[jax.Array]) -> tuple[Token, list[jax.Array]]:
        ordering = self._collectives.ordering
        token = self._collectives.compare(token) if point.compares else token
        ready, words, blocks = token.ready, token.status, list(blocks)
        is_pinned, at = point.is_pinned and blocks, len(blocks) - 1
        if is_pinned and self._spares_fusions:  # XLA copies the block that waits, and a comparison may be early.
            at = min(range(len(blocks)), key=lambda position: blocks[position].size)
        if is_pinned:
            ready, (words, blocks[at]) = ordering.together(ready, [words, blocks[at]])
        status = Status(*words)._replace(may_overrun=point.may_overrun)
        words = status._replace(is_computing=self._is_on_cpu).posted()
        if is_pinned:
            ready, (words, blocks[at]) = ordering.together(ready, [words, blocks[at]])
        return token._replace(ready=ready, status=words), blocks

    def _place(
        self, body: Body, points: dict[Instruction, Point], compares_first: bool, is_beside_messages: bool = False
    ) -> None:
        """Adds the points of a body and of those inside it. Each body begins with one.

        A pipelined scan's main body `is_beside_messages`, since those of its other bodies are spread over it.
        """
        unreported_s, unchecked_s = 0.0, None
        reporter: Instruction | None = None  # The last that has a point, unless a loop has reported since.
        for position, instruction in enumerate(body.instructions):
            whole_s = self._seconds(instruction)
            reports_itself = _reports_itself(instruction, whole_s)
            own_s = 0.0 if reports_itself else whole_s
            is_long_operation = isinstance(instruction, Compute) and own_s > LONG_OPERATION_S
            may_overrun = not reports_itself and (_is_irregular(instruction) or is_long_operation)
            is_due = unreported_s + whole_s > REPORT_S or (may_overrun and reporter is None)
            always_compares = self._target.accelerator is not None
            compares = unchecked_s is not None and (is_due if always_compares else unchecked_s + whole_s > COMPARE_S)
            if self._spares_fusions and isinstance(instruction, Compute) and instruction.op.name == "transpose":
                compares = (
                    False  # It is part of a matmul, unless a report comes between them. So the next one compares.
                )
            if position == 0:
                points[instruction] = Point(compares_first, whole_s > REPORT_S)
            elif compares or (is_due and instruction.operands):
                points[instruction] = Point(compares)
                unreported_s, unchecked_s = 0.0, None if compares else unchecked_s
            reporter = None if reports_itself else instruction if instruction in points else reporter
            if may_overrun and reporter:
                points[reporter] = points[reporter]._replace(may_overrun=True)
            unreported_s += own_s
            if unchecked_s is not None or communicates(instruction) or (always_compares and is_beside_messages):
                unchecked_s = (unchecked_s or 0.0) + whole_s
            if reports_itself:
                is_long_loop = always_compares or whole_s > COMPARE_S
                # The devices compare at each decision of a `while` or a branch anyway.
                each_trip = is_long_loop and communicates(instruction) and not needs_agreement(instruction)
                bodies = bodies_of(instruction)
                is_pipelined = isinstance(instruction, PipelinedScan)
                repeated = bodies[1] if is_pipelined else bodies[-1]
                for inner in bodies if isinstance(instruction, Branch) else [repeated]:
                    self._place(inner, points, each_trip, is_beside_messages=is_pipelined and each_trip)
                if isinstance(instruction, WhileLoop):  # Its test may hold loops too, which come before the decision.
                    is_long_test = sum(map(self._seconds, bodies[0].instructions)) > REPORT_S
                    self._place(bodies[0], points, always_compares and is_long_test and communicates(instruction))

    def _seconds(self, instruction: Any) -> float:
        """Returns a rough time for an instruction on the device that runs it. A `while` may take any time."""
        rates = self._rates
        if isinstance(instruction, WhileLoop):
            return math.inf
        if isinstance(instruction, Control):
            bodies_s = [sum(map(self._seconds, body.instructions)) for body in instruction.bodies]
            return max(bodies_s) if isinstance(instruction, Branch) else max(instruction.trips, 1) * sum(bodies_s)
        seconds = LAUNCH_S + block_bytes(instruction.results) / rates.memory_bytes_per_s
        if isinstance(instruction, Compute):
            seconds += instruction.work_s * self._target.flops_per_s / rates.flops_per_s
        if communicates(instruction):
            for transfer, dtype in instruction.transfers:
                seconds += transfer_seconds(transfer, dtype.itemsize, self._collectives.mesh, rates)
        return CPU_CAUTION * seconds if self._is_on_cpu else seconds


def _reports_itself(instruction: Instruction, seconds: float) -> bool:
    """Returns whether an instruction's bodies report. Those of a short loop need not, which keeps its trips cheap."""
    return bool(bodies_of(instruction)) and seconds > REPORT_S


def _is_irregular(instruction: Instruction) -> bool:
    """Returns whether an instruction has a kernel that iterates, serialises on its data, or is the user's own."""
    if not isinstance(instruction, Compute):
        return any(_is_irregular(each) for body in bodies_of(instruction) for each in body.instructions)
    name = name_of(instruction.op)
    is_users = wraps_code(instruction.op) or not has_built_in_rule(name)
    return is_users or name.startswith(IRREGULAR_NAMES) or instruction.rule.work.kind in IRREGULAR_WORK
