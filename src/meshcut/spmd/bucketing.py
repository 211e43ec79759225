"""Groups reshards into buckets, so that many small transfers pay for one round of messages.

A reshard waits until some real work needs its result, and light work that depends on it waits with it. When one
has to go, all that are ready go together, and take along later ones whose operands exist already. Waiting and
going early both hold memory, so each is limited to a small share of what the program needs anyway.
"""

from collections import deque
from collections.abc import Iterable
from typing import TypeGuard

from meshcut.spmd.program import Array, AsyncDone, AsyncStart, Body, Compute, Control, Instruction, Program, Reshard

MOST_SLACK_BYTES = 4 << 20
"""Beyond this, bandwidth decides and a bucket gains nothing."""
SLACK_SHARE = 0.05
LOOKAHEAD = 32
"""How many later reshards are considered for going early."""


def schedule(program: Program) -> None:
    _schedule(program.main, min(MOST_SLACK_BYTES, SLACK_SHARE * live_bytes(program.main)))


def _schedule(body: Body, slack_bytes: float) -> None:
    for instruction in body.instructions:
        for inner in instruction.bodies if isinstance(instruction, Control) else ():
            _schedule(inner, slack_bytes)
    body.instructions = _Scheduler(body, slack_bytes).run()


class _Scheduler:
    def __init__(self, body: Body, slack_bytes: float):
        self.body, self.slack_bytes = body, slack_bytes
        self.ordered: list[Instruction] = []
        self.params, self.made = set(body.params), set(body.params)
        self.upcoming = deque(filter(_communicates, body.instructions))
        self.early: dict[Instruction, int] = {}
        """Reshards that have gone ahead of their turn, and the bytes that this holds."""
        self.waiting: list[Instruction] = []
        self.waiting_bytes = 0

    def run(self) -> list[Instruction]:
        for instruction in self.body.instructions:
            if self.upcoming and instruction is self.upcoming[0]:
                self.upcoming.popleft()
                if self.early.pop(instruction, None) is None:
                    self.wait(instruction)
            elif is_light(instruction) and not self.is_ready(instruction):
                self.wait(instruction)
            else:
                while not self.is_ready(instruction):
                    self.send_bucket()
                self.issue(instruction)
        while self.waiting:
            self.send_bucket()
        return self.ordered

    def is_ready(self, instruction: Instruction) -> bool:
        return all(operand in self.made for operand in instruction.operands)

    def issue(self, instruction: Instruction) -> None:
        self.ordered.append(instruction)
        self.made.update(instruction.results)

    def wait(self, instruction: Instruction) -> None:
        self.waiting.append(instruction)
        self.waiting_bytes += self.held_by(instruction)
        while self.waiting_bytes > self.slack_bytes:
            self.send_bucket()

    def held_by(self, instruction: Instruction) -> int:
        return block_bytes([each for each in instruction.operands if each in self.made and each not in self.params])

    def send_bucket(self) -> None:
        bucket = [each for each in self.waiting if isinstance(each, Reshard) and self.is_ready(each)]
        still_waiting = [each for each in self.waiting if each not in bucket]
        for _, later in zip(range(LOOKAHEAD), self.upcoming, strict=False):
            size = block_bytes(later.results)
            if later not in self.early and self.is_ready(later) and sum(self.early.values()) + size <= self.slack_bytes:
                self.early[later] = size
                bucket.append(later)
        operands, results = [each.operands[0] for each in bucket], [each.results[0] for each in bucket]
        self.issue(Reshard(operands, results, [each.source for each in bucket]))
        self.waiting = []
        for instruction in still_waiting:
            if not _communicates(instruction) and self.is_ready(instruction):
                self.issue(instruction)
            else:
                self.waiting.append(instruction)
        self.waiting_bytes = sum(map(self.held_by, self.waiting))


def _communicates(instruction: Instruction) -> TypeGuard[Reshard]:
    return type(instruction) is Reshard and not instruction.is_local


def is_light(instruction: Instruction) -> bool:
    """Whether it can be moved to another place without moving real work, or a rule's own collectives."""
    if isinstance(instruction, Compute):
        return not instruction.rule.flops and not instruction.transfers
    return not isinstance(instruction, Control | AsyncStart | AsyncDone)


def block_bytes(arrays: Iterable[Array]) -> int:
    return sum(array.block_type.bytes for array in arrays)


def live_bytes(body: Body) -> int:
    """Roughly the most that the body holds at once."""
    live, held_bytes, peak_bytes = set(body.results), block_bytes(body.results), 0
    for instruction in reversed(body.instructions):
        added = [operand for operand in dict.fromkeys(instruction.operands) if operand not in live]
        live.update(added)
        held_bytes += block_bytes(added)
        inside = map(live_bytes, instruction.bodies) if isinstance(instruction, Control) else ()
        peak_bytes = max(peak_bytes, held_bytes + max(inside, default=0))
        held_bytes -= block_bytes([result for result in instruction.results if result in live])
    return peak_bytes
