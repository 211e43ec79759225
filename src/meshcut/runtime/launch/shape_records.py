"""What a commit records of the step for each shape that was compiled in mid-run: the entries of `DataRecord.steps`.

"step//6x4"                      "9f3c…"                 the hash of the trace, as 0.3.0 wrote it
"step//6x4"                      "9f3c… 51d0… 0a7e…"     with that of the plan it was added to, and of its own
'step//8x4 [2000, {"data": 2}]'  "77b1… c4e9… 18f2…"     for the shapes from batch 2000 on, or for another mesh
"""

import dataclasses
import json
from collections.abc import Mapping
from typing import NamedTuple

from meshcut.frontend.function import TracedFunction
from meshcut.frontend.reshaping import Reshaper
from meshcut.job import Job


class Where(NamedTuple):
    """An addition's name, and the part of the run that it was traced for."""

    name: str
    first: int = 0
    """The first batch of the declared shapes that it was added to."""
    mesh: Mapping[str, int] | None = None
    """It is None for the run's own plan."""

    @classmethod
    def parse(cls, key: str) -> "Where":
        name, _, part = key.partition(" ")
        return cls(name, *json.loads(part or "[]"))

    @property
    def key(self) -> str:
        return self.name if self.mesh is None else f"{self.name} {json.dumps([self.first, dict(self.mesh)])}"

    def of(self, job: Job) -> Job:
        """Returns the job as this part of the run has it."""
        return dataclasses.replace(job.with_shapes_of(self.first), mesh=dict(self.mesh or job.mesh))


class Hashes(NamedTuple):
    """What the step was. An empty hash is one that is not known."""

    graph: str = ""
    beside: str = ""
    plan: str = ""
    cap: str = ""
    """The memory cap that it was planned for, if the run's first had no room for it. No cap is 0."""

    @classmethod
    def parse(cls, text: str) -> "Hashes":
        return cls(*text.split())

    @property
    def text(self) -> str:
        return " ".join(self).rstrip()

    def has_other_plan_than(self, earlier: "Hashes") -> bool:
        """A shape's plan follows from the plan that it was added to, whose changes are judged by themselves."""
        return self.beside == earlier.beside and self.plan != earlier.plan


def without_plans(steps: Mapping[str, str]) -> dict[str, str]:
    """Returns the records of a run that may plan anew."""
    return {key: Hashes(Hashes.parse(text).graph).text for key, text in steps.items()}


def graph_hash(traced: TracedFunction) -> str:
    return traced.fingerprint.digest[:16]


def first_changed(steps: Mapping[str, str], own: Reshaper) -> str | None:
    """Traces the step for all the shapes that are recorded, and returns the name of the first for which it differs."""
    reshapers = {"": own}
    for key, text in steps.items():
        where = Where.parse(key)
        if (part := where._replace(name="").key) not in reshapers:
            reshapers[part] = own.for_job(where.of(own.job))
        if graph_hash(reshapers[part].trace(where.name)) != Hashes.parse(text).graph:
            return where.name
    return None
