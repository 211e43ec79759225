"""Everything besides the job that decides what is compiled."""

from dataclasses import dataclass
from typing import Literal

from meshcut.target import Target


@dataclass(frozen=True)
class Options:
    memory: int | Literal["job"] | None = "job"
    """The cap on each device, in bytes. None is no cap."""
    target: Target = Target()
    engine: str = "native"
    numerics: dict[str, str] | None = None
    """None takes the best that this machine can do."""
    replay: bytes | None = None
    """An earlier `Compiled.plan_file`. It brings its own links, and nothing is searched for."""
    cache: bool = True

    def cap_bytes(self, jobs_own: int | None = None) -> int | None:
        return jobs_own if self.memory == "job" else self.memory
