"""Shows the loop of an open run where the steps keep their state, so that a reset does not pass for no change.

The loop sees the variables as they were before the first step. So `optimizer.state.clear()` or `model.hidden = None`
would leave them as they are, and do nothing. While a run is open, each such place holds a stand-in instead.
"""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

import torch

from meshcut.frontend.torch.recording.recorded_run import RecordedRun
from meshcut.frontend.torch.state.heap import Place, Snapshot
from meshcut.frontend.torch.state.holders import Holder, attributes
from meshcut.frontend.torch.state.overlay import Overlay
from meshcut.frontend.torch.symbolic import refusals
from meshcut.frontend.torch.symbolic.refusals import Crossing
from meshcut.frontend.torch.symbolic.tripwires import Alarm, Tripwire
from meshcut.frontend.torch.tracing.session import LEAST_DATASET, leaf_name


def _refusal(verb: str, path: str) -> Crossing:
    return Crossing(
        "\n".join([
            f"Code outside make() and the step {verb} `{path}`, but the run's workers have the only copy of that.",
            *refusals.lines_of_the_job(),
            "Read it with run.call, and reset it in the step, by a factor in the batch.",
        ])
    )  # fmt: skip


class _Refusing(Alarm):
    def ring(self, path: str) -> None:
        raise _refusal("uses", path)


class StandIns:
    """What the loop has in place of the state that one step leaves for the next."""

    def __init__(self, run: RecordedRun) -> None:
        self._run, self._hidden = run, Overlay()
        """What the stand-ins have displaced."""
        self._placed: list[tuple[str, Holder, Any, Any]] = []

    @contextlib.contextmanager
    def placed(self) -> Iterator[None]:
        """Returns the context of an open run. The recorded variables must not be shown."""
        self._placed = list({(id(x[1]), x[0]): x for x in self._find()}.values())
        self._hidden = Overlay.of(each[1:] for each in self._placed).apply()
        try:
            yield
        finally:
            self._hidden.apply()
            self._hidden, self._placed = Overlay(), []

    def lifted(self) -> contextlib.AbstractContextManager[None]:
        """Returns a context without the stand-ins."""
        return self._hidden.shown()

    def require_in_place(self) -> None:
        """Refuses a loop that has removed or replaced a stand-in."""
        for path, holder, key, stand_in in self._placed:
            is_there = holder.read().get(key) is stand_in
            if not is_there or (type(stand_in) is torch.Tensor and not stand_in.isnan().all()):
                raise _refusal("has changed", path)

    def _find(self) -> Iterator[tuple[str, Holder, Any, Any]]:
        """Yields each place with what it is to hold. A container of stand-ins has to stay in its own places too."""
        run = self._run
        with run.variables.shown():
            inside = run.recorder.session.snapshot()
            with run.start.variables.shown():
                made = run.recorder.session.snapshot()
        outside, read = Snapshot(run.roots(), most_items=LEAST_DATASET), run.leaves_read(run.steady[0].step)
        real = {id(inside.tensors[path]): x for path, x in run.recorder.adopted.items() if path in inside.tensors}
        tensors = [x for path, x in inside.tensors.items() if leaf_name(path) in read and id(x) not in real]
        carried = [place for tensor in tensors for place in inside.places_of(tensor)]
        carried += [place for path, place in inside.numbers.items() if leaf_name(path) in read]
        seen = (_nearest(place, lambda owner: outside.has(owner) or id(owner) in real) for place in carried)
        for path, place in {each.path: each for each in seen if each and each.is_variable}.items():
            owner, first = place.group.owner.thing, made.counterpart(place)
            if first and first.was is place.was and made.has(place.was):
                continue  # `make` has put that there, and the loop has never seen it.
            if id(owner) not in real:
                yield path, place.group.holder, real.get(id(place.key), place.key), Tripwire(_Refusing(), path, None)
            elif place.key == "grad":
                yield path, attributes(real[id(owner)], ["grad"]), "grad", torch.full_like(real[id(owner)], torch.nan)
            if isinstance(owner, dict | list):
                yield from ((each.path, each.group.holder, each.key, owner) for each in outside.places_of(owner))


def _nearest(place: Place | None, is_seen: Callable[[Any], bool]) -> Place | None:
    """Returns the first place at or above this one whose owner the loop can see."""
    while place and not is_seen(place.group.owner.thing):
        place = place.group.owner.place
    return place
