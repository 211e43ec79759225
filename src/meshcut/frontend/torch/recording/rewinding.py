"""Takes back what `make` and the steps do to the user's objects, so that a recording can start again."""

import contextlib
import copy
import warnings
from collections.abc import Iterator
from typing import Any

from meshcut.errors import BadInput
from meshcut.frontend.torch.recording.recorded import Recorded
from meshcut.frontend.torch.state.changes import definition_of
from meshcut.frontend.torch.state.heap import Place
from meshcut.frontend.torch.state.holders import Holder
from meshcut.frontend.torch.state.objects_in_c import restorer_of
from meshcut.frontend.torch.state.overlay import Overlay
from meshcut.frontend.torch.symbolic.recordings import calls_behind
from meshcut.frontend.torch.tracing.session import Code


class Rewinding:
    """One attempt at recording a job."""

    def __init__(self, code: Code) -> None:
        self._code = code
        self.before = code.snapshot()
        """All that the job's functions reach, as it would be if only `batch` had run."""
        self._unused, self._used = _copies_of_iterators(self.before.instances(Iterator)), list[Place]()
        self._caches: list[Holder] = []
        self._restorers = [restore for each in self.before.instances(object) if (restore := restorer_of(each))]

    @contextlib.contextmanager
    def lasting(self) -> Iterator[None]:
        """Returns a context whose changes stay. `batch` may fill a cache or start a thread."""
        self._used += self._changed_for_good()
        unmade = Overlay.back_to(self.before)
        self._caches = [each.holder for each in self.before.changed_groups() if each.holder.is_cache]
        yield
        with unmade.shown():
            self.before = self._code.snapshot()

    def restore(self) -> None:
        """Puts back all that can be assigned to."""
        self.before.restore()
        for cache in self._caches:
            assert cache.write
            cache.write({})

    def rewind(self) -> None:
        """Makes sure that `make` can be called again as if for the first time. An iterator gives way to its copy."""
        for restore in self._restorers:
            restore()
        used = {id(place.group.owner.thing): place for place in self._used + self._changed_for_good()}
        self.before.replace({key: iterator for key, iterator in self._unused.items() if key in used})
        now = self._code.snapshot() if used else self.before
        if left := [place.group.owner for place in used.values() if now.has(place.group.owner.thing)]:
            raise self._refusal(f"`make` or the step uses up `{left[0].path}`")

    def require_same(self, one: Recorded, other: Recorded) -> None:
        """Refuses a `make` whose second call has done other things than its first. Its constants may be random."""
        names = [name for name in one.state if name in other.state]
        first, second = ([call.routine for call in calls_behind(map(x.state.__getitem__, names))] for x in (one, other))
        if first != second:
            raise self._refusal("`make` does something else when it is called again")

    def _changed_for_good(self) -> list[Place]:
        found = (each for each in self.before.changes_until(self._code.snapshot()) if not each.before.is_writable)
        places = ([each.outermost_copy or each for each in change] for change in found)
        altered = (
            old for old, new in places if old.group.owner.thing is new.group.owner.thing and old.was is not new.was
        )
        return [place for place in altered if not place.group.is_in_cache]

    def _refusal(self, what: str) -> BadInput:
        reason = f"{what}, but it has to be run more than once."
        return BadInput(
            "\n".join([reason, *definition_of(self._code.make), "Create inside make() all that it changes."])
        )


def _copies_of_iterators(iterators: list[Any]) -> dict[int, Any]:
    copies = {}
    for iterator in iterators:
        with contextlib.suppress(TypeError), warnings.catch_warnings(action="ignore"):
            if type(iterator).__module__ in ("builtins", "itertools"):
                copies[id(iterator)] = copy.copy(iterator)
    return copies
