"""Lets a run go on from a state that lacks some of what a first step makes, as when a fork unfreezes a layer.

A step makes such a leaf lazily, as in `if not state: state["copy"] = p.clone()`, so `init` has no value for it. The
next step is therefore recorded by itself, with those variables as `make` has left them, and all others as steps do.
Each such leaf gets a flag, such as "made/1/optimizer/weight/copy", which is false until that step. The flags stay in
the state, so a resume finds the same program. Their number tells apart the changes of a run that has had several.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator, Set
from typing import Any, Literal, NamedTuple

import torch

from meshcut.frontend.torch.recording.recorded import Moment
from meshcut.frontend.torch.state.heap import Change, Snapshot
from meshcut.frontend.torch.state.overlay import ABSENT, Overlay
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.job.saved_leaves import MADE


class Unmade(NamedTuple):
    """The leaves that are still to be made while a flag is false."""

    flag: str
    leaves: frozenset[str]


def flags_for(missing: Collection[str], saved: Collection[str]) -> tuple[str, ...]:
    """Returns the saved flags, and a new one for each missing leaf."""
    flags = [name for name in saved if name.startswith(MADE)]
    number = 1 + max((int(name.split("/")[1]) for name in flags), default=0)
    return tuple(sorted([*flags, *(f"{MADE}{number}/{name}" for name in missing)]))


def unmade_by(flags: Collection[str]) -> Iterator[Unmade]:
    """Yields each change of the run, the latest first. If no step has followed one, none has followed later ones."""
    by_number, leaves = defaultdict[int, list[str]](list), frozenset[str]()
    for flag in flags:
        by_number[int(flag.split("/")[1])].append(flag)
    for _, own in sorted(by_number.items(), reverse=True):
        leaves |= {flag.split("/", 2)[2] for flag in own}
        yield Unmade(own[0], leaves)


class FirstChanges:
    """What the steps have done to Python's variables since `make`. They must be as they are at the `steady` moment."""

    def __init__(self, start: Moment, steady: Moment, now: Snapshot) -> None:
        self._names = {id(tensor): name for name, tensor in steady.slots.items()}
        found = start.snapshot.changes_until(now)
        self._changes = [each for each in found if each.after.is_variable and each.before.was is not each.after.was]
        self._holders = {id(group.owner.thing): group.holder for group in reversed(list(now.groups()))}

    def guarded(self, missing: Set[str]) -> set[str]:
        """Returns the leaves of each new module in which the first step sets a flag, as after initialising them."""
        flagged = (each for each in self._changes if type(each.after.was) is bool)
        return {name for each in flagged if (own := self._concerned(each)) <= missing for name in own}

    def without(self, missing: Set[str], flags: Literal["all", "beside", "none"]) -> Overlay:
        """Returns the overlay that takes back the making of some leaves, and the setting of some `flags`."""
        chosen = [each for each in self._changes if (own := self._concerned(each)) and own <= missing]
        beside = {id(each.after.group) for each in {"all": self._changes, "beside": chosen, "none": []}[flags]}
        chosen += [each for each in self._changes if id(each.after.group) in beside and type(each.after.was) is bool]
        items = (item for each in self._changes for item in self._items(each.after.was, missing))
        return Overlay.of(items) | Overlay.undoing(chosen)

    def _items(self, thing: Any, missing: Set[str]) -> Iterator[tuple[Any, Any, Any]]:
        """Yields the items to take out of a dict that the first step makes, and that has saved leaves too."""
        if isinstance(thing, dict) and not self._leaves_in(thing) <= missing:
            for key, item in thing.items():
                if (own := self._leaves_in(item)) and own <= missing:
                    yield self._holders[id(thing)], key, ABSENT
                elif own & missing:
                    yield from self._items(item, missing)

    def _concerned(self, change: Change) -> set[str]:
        owner = change.after.group.owner.thing
        return self._leaves_in(change.after.was) or self._leaves_in(isinstance(owner, torch.nn.Module) and owner)

    def _leaves_in(self, outer: Any) -> set[str]:
        waiting, seen = [outer], {id(outer)}
        for thing in waiting:
            items = thing.values() if isinstance(thing, dict) else thing if isinstance(thing, list | tuple) else ()
            is_data = isinstance(thing, torch.nn.Module | Number) or not hasattr(thing, "__name__")
            parts = [*items, *(getattr(thing, "__dict__", {}).values() if is_data else ())]
            waiting += [part for part in parts if id(part) not in seen]
            seen.update(map(id, parts))
        return {self._names[each] for each in seen & self._names.keys()}
