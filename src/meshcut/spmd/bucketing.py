"""Groups reshards into buckets, so that many small transfers pay for only one round of messages.

A reshard is delayed until some heavy instruction needs its result, and light instructions that depend on it are delayed
with it. When one reshard has to go, all that are ready go together, along with later ones whose operands exist already:

    a' = all_reduce(a)                  b = f(x)
    b = f(x)                  ->        a', b' = all_reduce(a, b)
    b' = all_reduce(b)                  c = matmul(a', b')
    c = matmul(a', b')

Delaying a reshard and issuing one early both hold memory, so each is limited.
"""

from collections import deque
from collections.abc import Container
from itertools import groupby
from typing import TypeGuard

from meshcut.spmd.memory import block_bytes, peak_bytes
from meshcut.spmd.program import Body, Instruction, Program, Reshard, bodies_of, is_light

MOST_SLACK_BYTES = 4 << 20
"""The most memory that bucketing may add. For messages larger than this, latency no longer matters."""
SLACK_FRACTION = 0.06
"""The most memory that bucketing may add, as a fraction of what the program needs anyway."""
LOOKAHEAD = 32
"""How many later reshards are considered for going early."""


def bucket_reshards(program: Program, fences: Container[Instruction] = ()) -> None:
    """Reorders the program's instructions in place, and merges reshards that end up adjacent. None passes a fence."""
    _bucket_in(program.main, min(MOST_SLACK_BYTES, SLACK_FRACTION * peak_bytes(program.main)), fences)


def _bucket_in(body: Body, slack_bytes: float, fences: Container[Instruction]) -> None:
    for instruction in body.instructions:
        for inner in bodies_of(instruction):
            _bucket_in(inner, slack_bytes, fences)
    ordered: list[Instruction] = []
    for _, run in groupby(body.instructions, fences.__contains__):
        defined = [*body.params, *(array for each in ordered for array in each.results)]
        ordered += _Bucketer(Body(defined, list(run), []), slack_bytes).run()
    body.instructions = ordered


class _Bucketer:
    """Reorders one body. `ordered` is the result so far, and `waiting` holds the delayed instructions."""

    def __init__(self, body: Body, slack_bytes: float):
        self.body, self.slack_bytes = body, slack_bytes
        self.ordered: list[Instruction] = []
        self.params, self.defined = set(body.params), set(body.params)
        self.upcoming = deque(filter(_communicates, body.instructions))
        self.early: dict[Instruction, int] = {}
        """The reshards that were issued ahead of their turn, with the bytes that their results hold meanwhile."""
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
        return all(operand in self.defined for operand in instruction.operands)

    def issue(self, instruction: Instruction) -> None:
        self.ordered.append(instruction)
        self.defined.update(instruction.results)

    def wait(self, instruction: Instruction) -> None:
        self.waiting.append(instruction)
        self.waiting_bytes += self.held_by(instruction)
        while self.waiting_bytes > self.slack_bytes:
            self.send_bucket()

    def held_by(self, instruction: Instruction) -> int:
        """Returns the bytes that stay in memory for as long as `instruction` is delayed."""
        return block_bytes([each for each in instruction.operands if each in self.defined and each not in self.params])

    def send_bucket(self) -> None:
        """Issues every reshard that is ready as one bucket, and then the light instructions that waited for them."""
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
