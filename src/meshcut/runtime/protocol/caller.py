"""The state machine of a caller, which turns a program's requests into orders (see calls.py), through any failure.

It keeps the batches of the steps since the last commit. If step 20 is committed and a worker dies in a call after 22:

    generation 4   step 21, step 22, call 7 ...
    generation 5   step 21, step 22, call 7       the program sees only this answer

If slots hold step 22, generation 5 commits that and begins with the call. A lost machine takes its slots with it, so
the batches are kept all the same.

Requests are answered in order. The arrays in them and in the answers are opaque here.
"""

from collections import deque
from typing import Any, NamedTuple

from msgspec.structs import replace

from meshcut.runtime.protocol.calls import Attending, Order, Standing, Wishes

MOST_HELD_BYTES = 1 << 29
"""Once the uncommitted batches take this much, the next step waits for a commit."""
STEP_OVERHEAD_BYTES = 1 << 10


class Step(NamedTuple):
    """Asks for the next step. If `arguments` is None, it is taken on the job's own batch."""

    arguments: Any
    size_bytes: int = 0
    function: str = "step"


class Call(NamedTuple):
    """Asks for a call of a function on the state."""

    arguments: Any
    function: str


class Commit(NamedTuple):
    """Asks for a commit of the steps so far."""

    is_impatient: bool = False
    """Whether the steps and calls before it, for which nobody waits any more, are dropped if machines are missing."""


class Settle(NamedTuple):
    """Asks for nothing. It is answered once the run's step is known, and all earlier requests are answered."""

    is_impatient: bool = False


Request = Step | Call | Commit | Settle
Results = dict[tuple[int, ...], Any]
"""Each machine's answer, by its ranks."""


class SendOrder(NamedTuple):
    """Send an order on an agent's connection, with those parts of the arguments that its ranks need."""

    link: Any
    ranks: tuple[int, ...]
    order: Order
    arguments: Any


class Reply(NamedTuple):
    """The oldest request is answered."""

    order: Order | None
    results: Results
    error: str = ""


Action = SendOrder | Reply | Wishes
"""What the caller's service must do. Wishes are sent to the leader."""


def _is_impatient(request: Request) -> bool:
    return isinstance(request, Commit | Settle) and request.is_impatient


class Caller:
    """Each method takes one thing that has happened, and returns the actions that follow from it."""

    def __init__(self, most_held_bytes: int = MOST_HELD_BYTES) -> None:
        self.steps_done = 0
        self.held_bytes = 0
        self.standing: Standing | None = None
        self.wishes = Wishes()
        self._most_held_bytes = most_held_bytes
        self._requests: deque[Request] = deque()
        self._uncommitted: deque[Step] = deque()
        """The steps that lead up to `steps_done`."""
        self._calls_done = 0
        self._agents: dict[Any, Attending] = {}
        self._order: Order | None = None
        self._arguments: Any = None
        self._results: Results = {}

    def ask(self, request: Request) -> list[Action]:
        """Takes a request of the program's."""
        self._requests.append(request)
        return self._advance()

    def end(self) -> list[Action]:
        """Makes the latest step the run's last."""
        self.wishes = replace(self.wishes, last_step=self.steps_done)
        return [self.wishes]

    def hear_leader(self, standing: Standing) -> list[Action]:
        """Takes the leader's report. An order of any other generation is void from then on."""
        if self.standing is None:
            self.steps_done = standing.finished
        self.standing = standing
        if self._order and self._order.generation != standing.generation:
            self._order = None
        while self._uncommitted and len(self._uncommitted) > self.steps_done - (standing.committed or 0):
            self.held_bytes -= self._uncommitted.popleft().size_bytes + STEP_OVERHEAD_BYTES
        return self._advance()

    def hear_agent(self, link: Any, attending: Attending) -> list[Action]:
        """Takes an agent's report. A connection that is new to the generation gets the order that is under way."""
        is_new, self._agents[link] = self._agents.get(link) != attending, attending
        return self._send_order([link]) if is_new else []

    def link_of(self, attending: Attending) -> Any:
        """Returns the newest connection of the agent that has these ranks in this generation, or None.

        A machine that has been replaced goes on reporting the ranks that it had.
        """
        return next((link for link, each in reversed(self._agents.items()) if each == attending), None)

    def lose_agent(self, link: Any) -> None:
        """Forgets a connection that has closed."""
        self._agents.pop(link, None)

    def hear_results(self, link: Any, order: Order, results: Any) -> list[Action]:
        """Takes one machine's answer. A large one may outlast its connection, and is then sent again."""
        if order != self._order or link not in self._agents or self._agents[link].generation != order.generation:
            return []
        self._results[self._agents[link].ranks] = results
        return self._advance()

    def _advance(self) -> list[Action]:
        if (standing := self.standing) is None:
            return []
        wished, actions = self.wishes, list[Action]()
        if self._order and standing.finished >= self._order.step and sum(map(len, self._results)) == standing.workers:
            actions += self._complete(self._order)
        while self._requests and (error := self._answer_without_order(self._requests[0], standing)) is not None:
            self._requests.popleft()
            actions.append(Reply(None, {}, error))
        if not self._order and standing.generation:
            actions += self._begin_order(standing)
        if any(
            self.wishes.heard < (step or 0) <= self.steps_done for step in (standing.awaited_step, standing.kept_step)
        ):
            self.wishes = replace(self.wishes, heard=self.steps_done)
        return actions if self.wishes == wished else [self.wishes, *actions]

    def _complete(self, order: Order) -> list[Action]:
        results, self._order, self._arguments, self._results = self._results, None, None, {}
        if not order.call and order.step <= self.steps_done:
            return []  # It was a replay.
        if isinstance(request := self._requests.popleft(), Step):
            self._uncommitted.append(request)
            self.steps_done, self.held_bytes = order.step, self.held_bytes + request.size_bytes + STEP_OVERHEAD_BYTES
        self.wishes = replace(
            self.wishes, save=None
        )  # It may have asked for one, which a later request must not share.
        self._calls_done = max(self._calls_done, order.call)
        return [Reply(order, results)]

    def _answer_without_order(self, request: Request, standing: Standing) -> str | None:
        """Makes the wishes that a request needs. Returns None while it waits, and otherwise its error or ""."""
        match request:
            case Settle():
                return ""
            case Commit():
                return self._commit(standing)
            case Step() | Call() if standing.lacks_machines and any(map(_is_impatient, self._requests)):
                return "It was dropped, since the mesh is not whole."
            case Step() if self._is_full:
                return self._commit(standing) or None
        return None

    def _commit(self, standing: Standing) -> str | None:
        """Asks for a commit of the latest step. Returns None while that is under way, and then its error or ""."""
        wishes, step = self.wishes, self.steps_done
        if wishes.save != step:
            self.wishes = replace(wishes, heard=step, save=step, saves_asked=wishes.saves_asked + 1)
        elif standing.committed == step and standing.saves_confirmed == wishes.saves_asked:
            self.wishes = replace(wishes, save=None)
            return ""
        elif standing.failed_save and standing.failed_save[0] == wishes.saves_asked:
            self.wishes = replace(wishes, save=None)
            return f"Could not save step {step}: {standing.failed_save[1]}"
        return None

    @property
    def _is_full(self) -> bool:
        return self.held_bytes >= self._most_held_bytes

    def _begin_order(self, standing: Standing) -> list[Action]:
        """Orders the next step that the workers have lost, or else the oldest request."""
        behind = self.steps_done - standing.finished
        assert 0 <= behind <= len(self._uncommitted), "the run stands at a step that the caller cannot go on from"
        request = self._uncommitted[-behind] if behind else self._requests[0] if self._requests else None
        if isinstance(request, Step) and (behind or not self._is_full):
            has_arguments = request.arguments is not None
            self._order = Order(standing.generation, standing.finished + 1, 0, request.function, has_arguments)
        elif isinstance(request, Call):
            self._order = Order(standing.generation, standing.finished, self._calls_done + 1, request.function)
        else:
            return []
        self._arguments, self._results = request.arguments, {}
        return self._send_order(list(self._agents))

    def _send_order(self, links: list[Any]) -> list[Action]:
        if (order := self._order) is None:
            return []
        present = (link for link in links if self._agents[link].generation == order.generation)
        return [SendOrder(link, self._agents[link].ranks, order, self._arguments) for link in present]
