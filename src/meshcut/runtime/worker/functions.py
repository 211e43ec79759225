"""The functions that a worker holds: its bundle's own, and the additions that it has used last.

All ranks run the same functions in the same order, and each generation begins with the bundle alone. So they all lack
an addition at the same moment, and load it together with no word from the leader.
"""

from collections.abc import Callable

from meshcut.backends.additions import Addition, latest_that_fit, with_additions
from meshcut.backends.executable import Bundle
from meshcut.backends.interface import Device


class HeldFunctions:
    """Loads additions as they are needed, and unloads the least recently used to make room."""

    def __init__(
        self, bundle: Bundle, device: Device, fetch: Callable[[str], Addition], make_room: Callable[[Bundle], None]
    ) -> None:
        """`make_room` is given the bounds that hold from then on, before an addition is loaded."""
        self.bundle = bundle
        """The bundle with the additions that are loaded."""
        self.latest = ""
        """The function that was last required."""
        self._own, self._device, self._fetch, self._make_room = bundle, device, fetch, make_room
        self._held: dict[str, Addition] = {}

    def require(self, name: str) -> Bundle:
        """Makes a function ready to be called, and returns `bundle`. All ranks must do this together."""
        self.latest = name
        if name in self._held:
            self._held[name] = self._held.pop(name)
        elif name not in self._own.functions:
            *kept, new = latest_that_fit(self._own, [*self._held.values(), self._fetch(name)])
            self._keep_only(kept)
            self._held[name] = new
            self.bundle = with_additions(self._own, self._held.values())
            self._make_room(self.bundle)
            self._device.add(self.bundle, name)
        return self.bundle

    def reset(self) -> None:
        """Unloads every addition."""
        self._keep_only([])
        self.bundle = self._own

    def _keep_only(self, kept: list[Addition]) -> None:
        unused = self._held.keys() - {each.name for each in kept}
        self._held = {each.name: each for each in kept}
        if unused:
            self._device.drop(unused)
