"""Compares a job's leaves with those of the commit that it is to go on from."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from meshcut.commits import Schema
from meshcut.errors import BadInput
from meshcut.weights.weight_files import some
from meshcut.weights.weight_names import outline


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


def _depth(name: str) -> tuple[bool, int]:
    """Orders names so that weights come before an optimizer's leaves, as far as names can tell."""
    return not name.startswith("params"), name.count("/")


def refuse_unnamed_drops(dropped: Sequence[str], untrained: Sequence[str], patterns: Sequence[str]) -> None:
    """Refuses to drop a leaf that the user has not named, if a new leaf that starts afresh may be the same one."""
    unnamed = [name for name in dropped if not any(re.search(pattern, name) for pattern in patterns)]
    if unnamed and untrained:
        unnamed, untrained = sorted(unnamed, key=_depth), sorted(untrained, key=_depth)
        raise BadInput(
            f"The commit's {some(unnamed)} would be dropped, and this job's {some(untrained)} would start untrained. "
            "If leaves were renamed, as when a model is wrapped for LoRA, export them with --rename to the new names, "
            "and add --init-from here. Or export with --huggingface, and give that folder to a new run's "
            f"`from_pretrained`. To drop them on purpose, name them, as with --drop-leaves '^{re.escape(unnamed[0])}$'."
        )
