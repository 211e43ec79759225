"""Decides when a coordinator whose machine is being drained may exit and leave the run to a standby.

It tells the agents nothing. They lose their connection, and a standby takes over as after a crash. So all that a leader
has to do first is to commit the steps that would otherwise be run again.
"""

from meshcut.runtime.protocol.coordinator.generation import GenerationState


class Resignation:
    """A coordinator's wait for its last commit, under `--on-sigterm hand-over`."""

    def __init__(self, deadline: float, running: GenerationState | None) -> None:
        self._deadline = deadline
        self._generation = running if running and running.window.finished > running.window.settled else None
        if self._generation:
            self._generation.window.stop_soon()

    def is_due(self, now: float, running: GenerationState | None) -> bool:
        """Returns whether that save is settled, has been lost with its generation, or is stuck."""
        if running is None or running is not self._generation:
            return True
        return running.window.settled >= running.window.last_step or now >= self._deadline
