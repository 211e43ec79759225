"""The records that the commit log holds, as plain data that can also be sent to agents and workers.

These are the stored format, in which a few fields have other names. A change here needs a step in log/upgrade.py.
"""

import functools
import hashlib
import itertools
import struct
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import msgspec

from meshcut.commits.course import Course, StoredPlan
from meshcut.commits.schema import Schema
from meshcut.data.cursor import Cursor
from meshcut.data.old_places import OldPlaces
from meshcut.hardware.target import Target
from meshcut.job.hashes import DataRecord
from meshcut.job.weights import Weights
from meshcut.rpc import Address
from meshcut.sharding import Mesh

NO_FILE = 0
"""The checksum that is committed for a rank that has nothing to save, and so writes no file."""

_CHECKSUM = struct.Struct("<Q")


class Save(NamedTuple):
    """The identity of one attempt to save a step, which also names the directory of its shards.

    It includes the generation, so a worker of a fenced coordinator writes to another directory and can overwrite
    nothing. Saves are ordered by generation and then by step.
    """

    generation: int
    step: int


NanCounts = tuple[tuple[str, int], ...]
"""The names of leaves, each with a number of NaNs."""


Skipped = tuple[tuple[int, int], ...]
"""Ranges of a log's entries, each from its start up to its stop (see replication/passed_over.py)."""


class Identity(msgspec.Struct, frozen=True):
    """What tells a run's directory from other runs' and from copies of itself (see ownership.py)."""

    run: str
    """The random identifier that the run was given when it was first recorded."""
    entry: int
    """The index of a recent entry of the commit log."""
    writer: str
    """The random identifier of that entry's writer."""
    etcd_name: str | None = None
    """The name of the log in etcd, or None if the log is in the directory."""
    skipped: Skipped = ()
    """The log's `Head.jumped`."""

    @property
    def has_local_disks(self) -> bool:
        """Whether each machine keeps shards in a directory of its own."""
        return bool(self.etcd_name)

    @property
    def log_place(self) -> str:
        """Where the log is, in the words of a message."""
        return f"etcd, as {self.etcd_name}" if self.etcd_name else "its directory"


class Commit(msgspec.Struct, frozen=True, tag="commit", rename={"generation": "epoch"}):
    """The log's record that every shard of a save is on disk, with the checksums that identify those shards."""

    generation: int
    step: int
    checksums: bytes
    """The checksum of each rank's shard, as eight bytes a rank."""
    digest: str = ""
    """A hash of the whole state that does not depend on the mesh (see shards/digest.py)."""
    nans: NanCounts = ()
    """The NaNs that training has added to this state, so that a resume does not report them as new."""
    data: DataRecord | None = None
    """Hashes of the corpus, of batch(0), and of the batches up to this step, by which a resume notices other data."""
    bases: tuple["Commit", ...] = ()
    """The earlier saves that hold its unchanged pieces, newest first, with the checksums of just the shards that do."""

    @staticmethod
    def of(
        save: Save, checksums: Sequence[int], digest: str = "", nans: NanCounts = (), data: DataRecord | None = None
    ) -> "Commit":
        """Returns the commit of a save whose shards have these checksums, in the order of their ranks."""
        return Commit(save.generation, save.step, b"".join(map(_CHECKSUM.pack, checksums)), digest, nans, data)

    @property
    def save(self) -> Save:
        """The save that this commit confirms."""
        return Save(self.generation, self.step)

    @property
    def saves(self) -> tuple[Save, ...]:
        """The saves whose files a reader of this commit needs."""
        return self.save, *(base.save for base in self.bases)

    @property
    def parts(self) -> tuple["Commit", ...]:
        """The shards that it needs of each of those saves, in the form of a commit that has no bases."""
        return (msgspec.structs.replace(self, bases=()) if self.bases else self), *self.bases

    @property
    def by_rank(self) -> tuple[int, ...]:
        """The checksum of every rank, in order."""
        return tuple(checksum for (checksum,) in _CHECKSUM.iter_unpack(self.checksums))

    @property
    def shards(self) -> dict[int, int]:
        """The checksum of each shard by rank, leaving out the ranks that had nothing to save."""
        return {rank: checksum for rank, checksum in enumerate(self.by_rank) if checksum != NO_FILE}


class Reused(NamedTuple):
    """A rank's file of an earlier save, which a later save uses in place of writing the same pieces again."""

    save: Save
    rank: int
    checksum: int


def bases_of(files: Iterable[Reused], ranks: int) -> tuple[Commit, ...]:
    """Returns the `Commit.bases` of a save that uses these files."""
    by_save: dict[Save, list[int]] = defaultdict(lambda: [NO_FILE] * ranks)
    for file in files:
        by_save[file.save][file.rank] = file.checksum
    return tuple(Commit.of(save, by_save[save]) for save in sorted(by_save, reverse=True))


class SlurmAllocation(NamedTuple):
    """One of the times that a Slurm job has run."""

    job: str
    restarts: str


class Recheck(msgspec.Struct, frozen=True, omit_defaults=True):
    """The latest pass over a resumed run's earlier batches (see job/recheck.py), and how far it has come."""

    generation: int
    """The generation in which it began."""
    checked: int = 0
    chained: int = 0
    """The last step whose batch has been made again, and the hash of the chain up to there."""
    held: tuple[tuple[int, Save], ...] = ()
    """The entry and the save of each commit that is kept until it has passed.

    The last is the one that was resumed. An earlier command may have left its recheck open, and then its commit comes
    first, because the steps since then may have had other data.
    """
    allocation: SlurmAllocation | None = None
    failure: str = ""
    """The change in the data that it has found. The commits after the first that is held may have trained on that."""

    @property
    def is_open(self) -> bool:
        """Whether it has yet to pass."""
        return bool(self.held)

    @property
    def steps_held(self) -> list[int]:
        return [save.step for _, save in self.held]


class Nan(msgspec.Struct, frozen=True, tag="nan"):
    """A step at which the state gained a NaN, and the first leaf, by name, that gained one."""

    step: int
    leaf: str


class Bar(msgspec.Struct, frozen=True, omit_defaults=True):
    """A machine that gets no ranks, because it computed wrongly in this generation and step."""

    machine: str
    generation: int
    step: int
    agent: str = ""
    """If several agents had that machine's name, the only one of them that is barred."""

    def covers(self, machine: str, agent: str) -> bool:
        """Returns whether this agent is barred."""
        return machine == self.machine and self.agent in ("", agent)


class Machine(msgspec.Struct, frozen=True, omit_defaults=True):
    """A machine with a local disk, and the ranks that run on it."""

    name: str
    address: Address
    """The address of its `CopyService`."""
    ranks: tuple[int, ...]
    domain: str = ""
    """The failure domain for which its copies count, or "" if they do not count."""
    partners: tuple[int, ...] = ()
    """The positions, in the placement, of the machines that keep the other copies of its ranks' shards."""


class Placement(msgspec.Struct, frozen=True, dict=True, tag="placement"):
    """The assignment of shards to machines, when machines have only local disks.

    A shard is kept in `copies` distinct failure domains: on its writer's machine, and on that machine's partners. The
    machines form a ring, and one that cannot take a copy is replaced by the next whose domain has none.
    """

    machines: tuple[Machine, ...]
    copies: int = 2
    heirs: tuple[Machine, ...] = ()
    """Other machines, to which one that was leaving may have handed its copies."""

    def ring(self, rank: int) -> list[Machine]:
        """Returns all machines, starting with the rank's own and its partners."""
        return [self.machines[position] for position in dict.fromkeys(self._walk(rank))]

    def holders(self, rank: int) -> list[Machine]:
        """Returns the machines that should keep the rank's shard."""
        by_domain: dict[str, Machine] = {}
        for machine in map(self.machines.__getitem__, self._walk(rank)):
            if machine.domain:
                by_domain.setdefault(machine.domain, machine)
            if len(by_domain) == self.copies:
                break
        return list(by_domain.values())

    def position_of(self, rank: int) -> int:
        """Returns the position of a rank's machine. Ranks of an earlier, larger mesh wrap around."""
        return self._position_of_rank.get(rank % (len(self._position_of_rank) or 1), 0)

    def _walk(self, rank: int) -> Iterator[int]:
        """Yields the positions of `ring`, some of them twice."""
        first = self.position_of(rank)
        preferred = (first, *self.machines[first].partners) if self.machines else ()
        return itertools.chain(preferred, range(first + 1, len(self.machines)), range(first))

    @functools.cached_property
    def _position_of_rank(self) -> dict[int, int]:
        return {rank: position for position, machine in enumerate(self.machines) for rank in machine.ranks}


class Roster(msgspec.Struct, frozen=True, tag="roster"):
    """Every machine that may have confirmed a commit, or may yet, when machines have only local disks.

    A spare is listed as soon as it joins. A machine that falls silent stays, since it may return and take over from
    one that then never hears of it. The machines have no ranks here.
    """

    machines: tuple[Machine, ...] = ()

    def updated(self, present: Iterable[Machine], gone: Iterable[str] = ()) -> "Roster":
        """Returns it with the `present` machines as they are now, and without those that have left for good."""
        dropped = set(gone)
        by_name = {one.name: one for one in self.machines if one.name not in dropped}
        by_name |= {one.name: Machine(one.name, one.address, (), one.domain) for one in present}
        return Roster(tuple(by_name[name] for name in sorted(by_name)))


class Checkpoint(msgspec.Struct, frozen=True):
    """A commit, with everything else that a worker needs to find and read its shards."""

    commit: Commit
    schema: Schema
    written: Placement | None = None
    """The placement at the time of the commit, or None on a shared file system."""
    current: Placement | None = None
    """The placement now, which differs if machines have been replaced."""
    spares: tuple[Machine, ...] = ()
    """The machines that have no ranks. One that has come back from a failure may have the only copy."""
    run: str = ""
    """The run's identifier, if it has drawn one."""
    former: tuple[Machine, ...] = ()
    """The machines that have had ranks or been heirs since the commit. They may have its only copies."""
    own_mesh: Mesh | None = None
    """The run's own mesh, if the commit was made on another."""
    is_confirmed: bool = True
    """Whether its entry is known to have its copies. If not, a machine that lacks the entry has not healed."""

    @property
    def batch_mesh(self) -> Mesh:
        """The mesh for which the job that made the batches was built."""
        return self.own_mesh or self.schema.mesh

    @property
    def parts(self) -> list["Checkpoint"]:
        """The `Commit.parts`, each of which is copied and healed as if it were a commit."""
        return [msgspec.structs.replace(self, commit=part) for part in self.commit.parts]


class LogExtent(msgspec.Struct, frozen=True):
    """How far a commit log has come. Neither number ever falls, so a log that is behind an earlier extent is damaged.

    The length alone would not do: every command appends a few entries, and so hides a loss of as many.
    """

    length: int = 0
    """The number of entries."""
    committed: int = 0
    """The number of entries up to the last one that committed a step, went back to one, or restored the log."""

    def exceeds(self, other: "LogExtent") -> bool:
        """Returns whether either number is greater than the other's."""
        return self.length > other.length or self.committed > other.committed

    def __or__(self, other: "LogExtent") -> "LogExtent":
        return LogExtent(max(self.length, other.length), max(self.committed, other.committed))


class Milestones(NamedTuple):
    """The commits from `first` to `last` whose steps are multiples of `every`, which --keep-every keeps for good."""

    first: Save
    last: Save
    every: int

    def includes(self, save: Save) -> bool:
        """Returns whether a save is one of them, if it was committed."""
        return self.first <= save <= self.last and save.step % self.every == 0


class Retained(msgspec.Struct, frozen=True):
    """A summary of the log from which a garbage collector can tell which saves are no longer needed.

    A save that is garbage stays garbage, so it is safe to act on a summary that is out of date.
    """

    generation: int
    oldest: Save | None
    latest: Save | None
    extent: LogExtent = LogExtent()
    """How far the log has come. Collectors note it on disk, so that a truncated log is noticed."""
    protected: tuple[Save, ...] = ()
    """Saves that are kept although they are older than `oldest`, such as the last before a NaN, or a commit's base."""
    identity: Identity | None = None
    """The log that this summary is of, as of its last entry."""
    milestones: tuple[Milestones, ...] = ()
    new_base: Save | None = None
    """The save that the next may add to its bases. It is `latest`, unless that has as many as a commit may have."""
    latest_bases: tuple[Save, ...] = ()
    """The bases of `latest`, which the next commit may use too."""
    is_confirmed: bool = True
    """On local disks, whether the entry of `latest` is known to have its copies. If not, losing etcd may undo it."""
    gaps: tuple[tuple[Save, Save], ...] = ()
    """Pairs of commits of which one followed the other. No commit names a save between them."""

    def is_garbage(self, save: Save) -> bool:
        """Returns whether a save is a retired commit, or was passed over by a later commit or generation."""
        if any(before < save < after for before, after in self.gaps):  # Even at a step that is kept for good.
            return True
        if save in self.protected or any(series.includes(save) for series in self.milestones):
            return False
        if self.oldest is not None and save < self.oldest:
            return True
        return save.generation < self.generation and (self.latest is None or save > self.latest)


class InitialArray(msgspec.Struct, frozen=True, array_like=True):
    """Where the first value of one leaf is stored, and a checksum of it."""

    path: str
    """A safetensors file, or the directory of an Orbax checkpoint."""
    place: int | str
    """The array's offset in that file, or its name in that checkpoint."""
    shape: tuple[int, ...]
    dtype: str
    checksum: str


class InitialWeights(msgspec.Struct, frozen=True):
    """The arrays that `--init-from` named, as the command found them. Every machine must find the same."""

    sources: tuple[Weights, ...]
    """What the flags said, with absolute paths. A job may declare more."""
    arrays: dict[str, InitialArray]
    """The arrays by the names of the leaves that they initialise."""
    stamps: dict[str, str]
    """A hash of each path's inodes, sizes and times. A worker that sees the same one need not compute the checksums."""
    tables: dict[str, tuple[int, int]] = {}
    """For each Orbax array, the range of `table_data` that says where its chunks are."""
    table_data: memoryview | None = None
    """It is too large for the commit log, so only workers get it. As one value, none of it is touched by decoding."""
    absent: dict[str, InitialArray] = {}
    """Earlier arrays whose files were gone when the state last changed. They are known again if they come back."""


class Invocation(msgspec.Struct, frozen=True):
    """How `meshcut train` was last called on a run. The next call is compared with it, and inherits from it."""

    policy: dict[str, int | float | str | tuple[Bar, ...] | None]
    """The fields of `runtime.protocol.policy.Policy`."""
    settings: dict[str, str]
    code_hash: str
    """A hash of the job's source files."""
    data_hash: str = ""
    """A hash of the first batch, as of when the data was last allowed to change. It tells two commands' data apart."""
    weights: InitialWeights | None = None
    cap_bytes: int | None = None
    """The memory cap, which `replay` and `eval` keep to."""
    model: str = ""
    """The file that describes a PyTorch job's model, which is named for its hash (see descriptions.py)."""


class Parent(NamedTuple):
    """The commit of another run at which a fork began."""

    run_dir: str
    run: str
    save: Save
    places: OldPlaces
    """What an earlier format had in place of the `cursor`."""
    encoded_cursor: bytes = b""

    @property
    def cursor(self) -> Cursor | None:
        """Where the fork began in its data."""
        return msgspec.msgpack.decode(self.encoded_cursor, type=Cursor) if self.encoded_cursor else None

    def with_cursor(self, cursor: Cursor) -> "Parent":
        """Returns the record of a fork that begins at a cursor."""
        return self._replace(places=(), encoded_cursor=msgspec.msgpack.encode(cursor))


class Run(msgspec.Struct, frozen=True, rename={"target": "links"}):
    """The record of everything that decides a run's results, against which a resume is checked."""

    program_hash: str
    seed: int
    numerics: dict[str, str]
    engine: str
    plan_hash: str
    plan_file: bytes
    target: Target
    schema: Schema
    invocation: Invocation = msgspec.field(default_factory=lambda: Invocation({}, {}, ""))
    plan_flags: dict[str, int | bool] = {}
    """The flags that forced or forbade rewrites when the plan was made."""
    versions: dict[str, str] = {}
    """The versions of the packages that traced the program. They only explain a program that has changed."""
    parent: Parent | None = None
    schedule: tuple[StoredPlan, ...] = ()
    """The other plans that were certified before the run started, for later shapes or for meshes that it replays."""
    course: Course = Course()
    plan_cap_bytes: int | msgspec.UnsetType | None = msgspec.UNSET
    """The cap when the plan was made. New shapes are planned for that one, so that they round alike after a resume."""

    @property
    def saved_schema(self) -> Schema:
        """The layout of the commits that are made under this record."""
        return self.course.schema or self.schema

    @property
    def key(self) -> bytes:
        """A hash that two records share if shards that were computed under one may be committed under the other."""
        called = self.invocation
        inputs = (
            self.seed,
            called.weights and called.weights.arrays,
            called.settings,
            called.code_hash,
            called.data_hash,
            self.parent,
        )
        decisive = self.program_hash, self.numerics, self.engine, self.plan_hash, self.schema, inputs
        scheduled = (plan.identity for plan in self.schedule)
        return hashlib.blake2b(msgspec.msgpack.encode((*decisive, *scheduled), order="sorted"), digest_size=16).digest()

    def has_program_of(self, other: "Run") -> bool:
        """Returns whether two records have one step. The same code may trace differently on another mesh or release."""
        ours, theirs = ((each.invocation.code_hash, each.invocation.settings) for each in (self, other))
        is_retraced = (self.schema.mesh, self.numerics) != (other.schema.mesh, other.numerics)
        is_same = self.program_hash == other.program_hash or (is_retraced and ours == theirs)
        return is_same and self.schema.types == other.schema.types

    def differences(self, new: "Run") -> dict[str, str]:
        """Returns what `new` changes, such as {"seed": "was 0, is now 1"}."""
        links = _changes(msgspec.to_builtins(self.target), msgspec.to_builtins(new.target))
        found = {
            "program": _change(self.program_hash, new.program_hash),
            "seed": _change(self.seed, new.seed),
            "numerics": _changes(self.numerics, new.numerics),
            "engine": _change(self.engine, new.engine),
            "mesh": _change(self.schema.mesh, new.schema.mesh),
            "plan": _change(self.plan_hash, new.plan_hash) or links,
            "state": _changes(self.schema.types, new.schema.types),
        }
        return {what: change for what, change in found.items() if change}


def _change(old: object, new: object) -> str:
    return "" if old == new else f"was {old}, is now {new}"


def _changes(old: dict[Any, Any], new: dict[Any, Any], shown: int = 4) -> str:
    lines = [
        f"{key} {change}" for key in old | new if (change := _change(old.get(key, "absent"), new.get(key, "absent")))
    ]
    return "; ".join(lines[:shown]) + (f"; and {len(lines) - shown} more" if len(lines) > shown else "")
