"""Compares a job's leaves with those of the commit that it is to go on from."""

import re
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from meshcut.checkpoint import Schema
from meshcut.checkpoint.formats.weight_files import some
from meshcut.checkpoint.formats.weight_names import outline


class StateChange(NamedTuple):
    """The names of the leaves, by what becomes of them."""

    kept: list[str]
    added: list[str]
    dropped: list[str]
    retyped: list[str]
    """A phrase for each leaf that has kept its name, but not its shape or dtype."""

    @staticmethod
    def between(saved: Schema, wanted: Schema) -> "StateChange":
        old, new = saved.types, wanted.types
        return StateChange(
            kept=[name for name in new if name in old],
            added=[name for name in new if name not in old],
            dropped=[name for name in old if name not in new],
            retyped=[f"{name} was {old[name]}, is now {now}" for name, now in new.items() if old.get(name, now) != now],
        )

    def __str__(self) -> str:
        """Describes the change, or returns "" if there is none."""
        parts = (
            self.retyped and some(self.retyped),
            self.added and f"new, and taken from `init`: {outline(self.added, self.kept)}",
            self.dropped and f"dropped: {outline(self.dropped, self.kept)}",
        )
        return "; ".join(str(part) for part in parts if part)


def moved_leaves(
    dropped: Mapping[str, tuple[int, ...]], added: Mapping[str, tuple[int, ...]]
) -> Iterator[tuple[str, str]]:
    """Yields the old and new names of leaves that look wrapped or unwrapped, given each leaf's shape.

    Such a pair has one shape, and one name is the other with more parts, as "params/base.q.layer.w" is of "params/q.w".
    """
    parts = {name: re.split(r"[/.]", name) for name in (*dropped, *added)}

    def is_within(short: str, long: str) -> bool:
        remaining = iter(parts[long])
        return all(part in remaining for part in parts[short])

    for new, shape in added.items():
        for old in dropped:
            if dropped[old] == shape and (is_within(old, new) or is_within(new, old)):
                yield old, new
