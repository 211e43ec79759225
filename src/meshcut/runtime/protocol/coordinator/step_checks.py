"""Collects the machines' checks of each step, until the leader has judged them."""

from meshcut.runtime.protocol.repeats import Checks


class StepChecks:
    """The checks of one generation that the leader has not judged yet."""

    def __init__(self) -> None:
        self._by_step: dict[int, dict[str, Checks]] = {}
        self._passed = 0

    @property
    def first_step(self) -> int | None:
        """The first step that has any."""
        return min(self._by_step, default=None)

    def hear(self, agent: str, by_step: dict[int, Checks]) -> None:
        """Takes those of a status."""
        for step, checks in by_step.items():
            if step > self._passed:
                self._by_step.setdefault(step, {})[agent] = checks

    def of(self, step: int) -> dict[str, Checks]:
        """Returns each agent's checks of a step. They are all in once every machine has reported the step itself."""
        return self._by_step.get(step, {})

    def let_pass(self, step: int) -> None:
        """Forgets the checks of a step that may count as finished."""
        self._passed = step
        del self._by_step[step]
