"""Adds the search for a NaN to a replay's program, within the memory cap, and reads its result."""

from itertools import groupby
from typing import TYPE_CHECKING

from meshcut.errors import DoesNotFit
from meshcut.runtime.protocol.findings import FirstNan, Inspection
from meshcut.support.units import describe_bytes

if TYPE_CHECKING:
    from meshcut.compiler import Compiled
    from meshcut.runtime.launch.inspecting.diagnosis import Diagnosis


class NeedsRoom(DoesNotFit):
    """The search is over the cap. It should fit beside a plan for the step that needs only `step_bytes`."""

    step_bytes: int


class Search:
    """A `Training.inspect` that has workers search the last step. `metrics` are as in `Inspection`."""

    def __init__(self, cap_bytes: int | None, metrics: tuple[str, ...], always_commits: bool) -> None:
        self._cap_bytes, self._metrics, self._always_commits = cap_bytes, metrics, always_commits

    def __call__(self, compiled: "Compiled") -> tuple["Compiled", Inspection]:
        from meshcut.compiler.probe import with_probe, without_saves

        probed, self._timetable = with_probe(compiled, cap_bytes := self._cap_bytes)
        self._mesh, times = probed.bundle.mesh, self._timetable.whole.length
        if cap_bytes is None or probed.peak_bytes <= cap_bytes:
            return probed, Inspection(times, self._metrics, "always" if self._always_commits else "if it has no NaN")
        if not self._always_commits and (unsaved := without_saves(probed)).peak_bytes <= cap_bytes:
            return unsaved, Inspection(times, self._metrics, "never")
        sizes = map(describe_bytes, (probed.peak_bytes, cap_bytes))
        error = NeedsRoom("Tracing a NaN by this plan needs {} a device, and the cap is {}.".format(*sizes))
        error.step_bytes = max(compiled.peak_bytes - 2 * (probed.peak_bytes - cap_bytes), 1)
        raise error

    def explain(self, found: list[FirstNan], step: int, leaf: str | None) -> tuple["Diagnosis", list[str]]:
        """Returns the earliest of the NaNs that workers have found, and the sentences about all of them.

        There are two if, say, a loss of 0 / 0 is NaN by itself, and its gradient only becomes one further on.
        """
        from meshcut.runtime.launch.inspecting.diagnosis import diagnose

        diagnoses, sentences, state = [], [], f'the leaf "{leaf}"' if leaf else "the state"
        for _, group in groupby(sorted(found, key=_time), key=_time):
            same = list(group)
            reached = " and ".join(f'the metric "{each.metric}"' if each.metric else state for each in same)
            diagnoses.append(diagnose(same[0], self._timetable, self._mesh))
            sentences += [f"At step {step}, a NaN reaches {reached}.", diagnoses[-1].text]
        return diagnoses[0], sentences


def _time(found: FirstNan) -> int:
    return -1 if found.time is None else found.time
