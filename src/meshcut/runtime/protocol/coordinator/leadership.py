"""Where a coordinator stands: its phase, its generation and the settings in force."""

import enum
from dataclasses import dataclass

from meshcut.runtime.protocol.coordinator.auditing import Auditing
from meshcut.runtime.protocol.coordinator.commits import Commits
from meshcut.runtime.protocol.coordinator.config import CoordinatorConfig
from meshcut.runtime.protocol.coordinator.generation import GenerationState
from meshcut.runtime.protocol.messages import Fault


class Phase(enum.Enum):
    """What a coordinator is doing. machine.py shows the transitions."""

    STANDBY = enum.auto()
    CLAIMING = enum.auto()
    GATHERING = enum.auto()
    PLACING = enum.auto()
    RUNNING = enum.auto()
    DONE = enum.auto()


@dataclass
class Leadership:
    """The state that machine.py shares with gathering.py and assignments.py."""

    now: float
    """The time of the event that is being handled."""
    config: CoordinatorConfig
    commits: Commits
    auditing: Auditing
    phase: Phase = Phase.STANDBY
    generation: int = 0
    """The generation that this coordinator began last, or 0 while it does not lead."""
    state: GenerationState | None = None
    """The generation that is running, or the one that failed until its failure has been handled."""
    lost_until: int = 0
    """The last step that it has reported in any generation that has ended."""
    is_stopping: bool = False
    is_resigning: bool = False
    stopped_at: float = float("-inf")
    """Whether the whole run was told to stop, or only this coordinator, and when."""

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
