"""Where a coordinator stands: its phase, its generation and the settings in force."""

import enum
from dataclasses import dataclass, field
from typing import NamedTuple

from meshcut.runtime.protocol.coordinator.commits import Commits
from meshcut.runtime.protocol.coordinator.config import CoordinatorConfig
from meshcut.runtime.protocol.coordinator.generation import GenerationState
from meshcut.runtime.protocol.coordinator.rechecking import Rechecking
from meshcut.runtime.protocol.messages import Fault


class Phase(enum.Enum):
    """What a coordinator is doing. machine.py shows the transitions."""

    STANDBY = enum.auto()
    CLAIMING = enum.auto()
    GATHERING = enum.auto()
    PLACING = enum.auto()
    RUNNING = enum.auto()
    DONE = enum.auto()


class Order(NamedTuple):
    """A signal that the coordinator has had, or that it has inherited from a dead leader."""

    hands_over: bool
    """Whether only this coordinator is to exit. Otherwise the whole run is."""
    at: float
    is_the_leaders: bool = False
    """Whether the signal was meant for the leader. If another leads by now, that one has to carry out a stop."""


@dataclass
class Leadership:
    """The state that machine.py shares with the policies."""

    now: float
    """The time of the event that is being handled."""
    config: CoordinatorConfig
    commits: Commits
    rechecking: Rechecking
    phase: Phase = Phase.STANDBY
    generation: int = 0
    """The generation that this coordinator began last, or 0 while it does not lead."""
    state: GenerationState | None = None
    """The generation that is running, or the one that failed until its failure has been handled."""
    reported: int = 0
    """The furthest step that was reported in a generation that has ended, under any leader."""
    order: Order | None = None
    first_followed: float = float("inf")
    """The first generation of another leader's that it has seen alive."""
    goes_back_in: int = 0
    """The generation in which it has found a rollback to carry out. What was reached before that is given up."""
    terms: list[range] = field(default_factory=list)
    """The generations that it has begun itself."""

    @property
    def is_stopping(self) -> bool:
        """Whether the whole run was told to stop."""
        return self.order is not None and not self.order.hands_over

    @property
    def passes_stop_on(self) -> bool:
        """Whether the whole run was told to stop, by way of a coordinator that no longer leads."""
        return self.is_stopping and not self.generation and bool(self.order and self.order.is_the_leaders)

    @property
    def told_at(self) -> float:
        """When the order came."""
        return self.order.at if self.order else float("-inf")

    def begin(self, generation: int) -> None:
        """Notes that the log has accepted a generation of this coordinator's."""
        first = self.terms.pop().start if self.generation else generation
        self.terms.append(range(first, generation + 1))
        self.generation, self.phase = generation, Phase.GATHERING

    def has_led(self, generation: int) -> bool:
        """Returns whether this coordinator began a generation."""
        return any(generation in term for term in self.terms)

    def is_of_this_command(self, generation: int) -> bool:
        """Returns whether a generation has run since this coordinator's command started."""
        is_recent = generation > self.config.generation_at_start or generation >= self.first_followed
        return is_recent and generation >= self.goes_back_in

    def is_of_predecessor(self, generation: int) -> bool:
        """Returns whether such a generation came right before this leader's, so that nothing has happened since."""
        return generation == self.generation - 1 and self.is_of_this_command(generation)

    @property
    def running(self) -> GenerationState | None:
        """The generation that is running, if one is."""
        return self.state if self.phase is Phase.RUNNING else None

    @property
    def fault(self) -> Fault | None:
        """What has ended the last generation, until that failure has been handled."""
        return self.state.fault if self.state else None

    @property
    def start_step(self) -> int:
        """The step that the next generation goes on from."""
        parent = self.config.parent
        return parent.step if parent and self.commits.step is None else self.commits.step or 0

    @property
    def is_trained(self) -> bool:
        """Whether the run's last step is committed."""
        return self.commits.step is not None and self.commits.step >= self.config.last_step

    @property
    def has_last_commit(self) -> bool:
        """Whether the running generation has settled its last save."""
        return (state := self.running) is not None and state.window.settled >= state.window.last_step
