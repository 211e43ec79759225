"""What the commit log says, as plain data that can be sent to agents and workers."""

import struct
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from meshcut.checkpoint.shards.schema import Schema
from meshcut.checkpoint.shards.shard_file import NO_FILE
from meshcut.rpc import Address
from meshcut.target import Target

_CHECKSUM = struct.Struct("<Q")


class Save(NamedTuple):
    """One attempt to save a step. A fenced worker's files carry its old generation, so they can replace nothing."""

    generation: int
    step: int


class Commit(msgspec.Struct, frozen=True, tag="commit", rename={"generation": "epoch"}):
    generation: int
    step: int
    checksums: bytes
    """Eight bytes for each rank. The schema says what each shard holds."""
    digest: str = ""
    """Of the whole state: see digest.py."""

    @staticmethod
    def of(save: Save, checksums: Sequence[int], digest: str = "") -> "Commit":
        return Commit(save.generation, save.step, b"".join(map(_CHECKSUM.pack, checksums)), digest)

    @property
    def save(self) -> Save:
        return Save(self.generation, self.step)

    @property
    def shards(self) -> dict[int, int]:
        """The checksum of each rank that wrote a file."""
        by_rank = enumerate(_CHECKSUM.iter_unpack(self.checksums))
        return {rank: checksum for rank, (checksum,) in by_rank if checksum != NO_FILE}


class Nan(msgspec.Struct, frozen=True, tag="nan"):
    """A step at which the state gained a NaN, and the first leaf, by name, that gained one."""

    step: int
    leaf: str


class Machine(msgspec.Struct, frozen=True):
    name: str
    address: Address
    """Of its copy service."""
    ranks: tuple[int, ...]


class Placement(msgspec.Struct, frozen=True, tag="placement"):
    """Where shards are kept when machines have only local disks: on the writer's machine and the next ones."""

    machines: tuple[Machine, ...]
    copies: int = 2

    def ring(self, rank: int) -> list[Machine]:
        """All machines, starting with the rank's own. Ranks of an earlier, larger mesh wrap around."""
        rank %= sum(len(machine.ranks) for machine in self.machines) or 1
        first = next((index for index, machine in enumerate(self.machines) if rank in machine.ranks), 0)
        return list(self.machines[first:] + self.machines[:first])

    def holders(self, rank: int) -> list[Machine]:
        return self.ring(rank)[: self.copies]


class Checkpoint(msgspec.Struct, frozen=True):
    """All that is needed to read a commit."""

    commit: Commit
    schema: Schema
    written: Placement | None = None
    """Where the shards were when they were committed."""
    current: Placement | None = None
    """Where they belong now."""
    spares: tuple[Machine, ...] = ()
    """Machines without ranks. One that has come back may have the only copy."""


class Retained(msgspec.Struct, frozen=True):
    """Says which saves can never be needed again. That stays true, so acting on an old one is safe."""

    generation: int
    oldest: Save | None
    latest: Save | None
    log_length: int = 0
    protected: tuple[Save, ...] = ()
    """Commits that are kept however old they are, because each was the last before a NaN."""

    def is_garbage(self, save: Save) -> bool:
        if save in self.protected:
            return False
        if self.oldest is not None and save < self.oldest:
            return True
        return save.generation < self.generation and (self.latest is None or save > self.latest)


class Invocation(msgspec.Struct, frozen=True):
    """How `meshcut train` was last called on a run. The next call is compared with it, and inherits from it."""

    policy: dict[str, int | float | str | None]
    """The fields of `runtime.launch.policy.Policy`."""
    settings: dict[str, str]
    code_hash: str
    """A hash of the job's source files."""
    data_sample: dict[str, bytes]
    """Some values of the first batch."""


class Run(msgspec.Struct, frozen=True, rename={"target": "links"}):
    """Everything that decides a run's bits."""

    program_hash: str
    seed: int
    numerics: dict[str, str]
    engine: str
    plan_hash: str
    plan_file: bytes
    target: Target
    schema: Schema
    invocation: Invocation | None = None
    """Runs from the first version of Meshcut have none."""

    def differences(self, new: "Run") -> dict[str, str]:
        """What changed, such as {"seed": "was 0, is now 1"}."""
        found = {
            "program": _change(self.program_hash, new.program_hash),
            "seed": _change(self.seed, new.seed),
            "numerics": _changes(self.numerics, new.numerics),
            "engine": _change(self.engine, new.engine),
            "mesh": _change(self.schema.mesh, new.schema.mesh),
            "plan": _change(self.plan_hash, new.plan_hash),
            "links": _changes(msgspec.to_builtins(self.target), msgspec.to_builtins(new.target)),
            "state": _changes(self.schema.types, new.schema.types),
        }
        return {what: change for what, change in found.items() if change}


def _change(old: object, new: object) -> str:
    return "" if old == new else f"was {old}, is now {new}"


def _changes(old: dict, new: dict, shown: int = 4) -> str:
    lines = [
        f"{key} {change}" for key in old | new if (change := _change(old.get(key, "absent"), new.get(key, "absent")))
    ]
    return "; ".join(lines[:shown]) + (f"; and {len(lines) - shown} more" if len(lines) > shown else "")
