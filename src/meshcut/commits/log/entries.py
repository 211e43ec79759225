"""The entries of the commit log, and their encoding: a line of JSON, then a line with its checksum."""

import re
import zlib
from typing import Literal, Protocol, runtime_checkable

import msgspec
import xxhash

from meshcut.commits.log import upgrade
from meshcut.commits.records import Bar, Commit, Milestones, Nan, Placement, Recheck, Roster, Run, Save, Skipped
from meshcut.errors import BadInput

FORMAT = 5
"""The format that this release writes. upgrade.py converts the earlier ones."""


class LaterFormat(ValueError):
    """An entry is intact, but a later release wrote it. It must never be passed over as if it were damaged."""


@runtime_checkable
class NumbersGenerations(Protocol):
    """An `EntryStore` whose runs do not count their generations from 1."""

    def first_generation(self) -> int:
        """Returns the number of a new run's first generation."""


class EntryStore(Protocol):
    """Storage for numbered entries that are written once. Only a `compaction.Compactable` one ever deletes any.

    Every method may raise LogUnavailable.
    """

    def create(self, index: int, data: bytes) -> bool:
        """Durably creates the entry if it is absent, and returns whether it did.

        It returns False even if the entry is there from an earlier attempt at this same write.
        """

    def read(self, index: int) -> bytes | None:
        """Returns the entry, or None if it does not exist."""

    def last(self) -> int:
        """Returns the highest index, or -1 if there are no entries."""

    def place(self, index: int) -> str:
        """Returns where a person would find the entry, for error messages."""


class NewGeneration(msgspec.Struct, frozen=True, tag="epoch", omit_defaults=True):
    """The body of the entry with which a coordinator begins a generation, and so fences all earlier writers."""

    leader: str
    reason: str = ""
    back_to_step: int | None = None
    """The step that the user asked to go back to, giving up the later commits."""
    time_ms: int | None = None
    """The Unix time of the entry, which only reports use."""


class RunPart(msgspec.Struct, frozen=True, tag="run"):
    """One part of the compressed `Run` record, which can be larger than etcd allows a value to be."""

    data: bytes
    previous_at: int | None
    """The index of the entry with the part before this one, or None for the first part."""


class Rollback(msgspec.Struct, frozen=True, tag="rollback"):
    """The body of an entry that proposes going back to a step, or that carries out or withdraws that proposal."""

    stage: Literal["proposed", "done", "withdrawn"]
    step: int | None = None


class LeaderHeartbeat(msgspec.Struct, frozen=True, tag="heartbeat"):
    """The body of an entry that changes nothing, and only shows a rival that the leader is alive."""


class RecheckProgress(msgspec.Struct, frozen=True, tag="audit"):
    """The body of an entry that changes only the head's `recheck`."""


class BarsChanged(msgspec.Struct, frozen=True, tag="bars"):
    """The body of an entry that changes only the head's `bars`."""


class End(msgspec.Struct, frozen=True, tag="end"):
    """The body of an entry that tells standbys that the run was stopped, or has failed."""

    outcome: str


class Retirement(msgspec.Struct, frozen=True, tag="retire"):
    """The body of an entry that gives up a commit, to make room on a full disk."""

    step: int


class Head(msgspec.Struct, frozen=True, omit_defaults=True, rename={"generation": "epoch"}):
    """The state of the log after an entry. Every entry carries one, so opening a log never replays it.

    A field whose name ends in `_at` is the index of the entry that holds the current run, placement or latest commit.
    """

    generation: int = 0
    leader: str = ""
    run_at: int | None = None
    placement_at: int | None = None
    latest_at: int | None = None
    latest: Save | None = None
    oldest: Save | None = None
    """The oldest of the recent commits. Those before it are retired, unless a field below names them."""
    older: tuple[tuple[int, Save], ...] = ()
    """The entry and the save of each commit that is kept for its age, oldest first (see retention.py)."""
    milestone_at: int | None = None
    """The latest commit that is kept for good. The head before that entry points to the one before it."""
    milestones: tuple[Milestones, ...] = ()
    """The same commits, in a form that stays small."""
    protected: tuple[tuple[int, Save], ...] = ()
    """The entry and the save of each last commit before a NaN, and of each that a later --keep-every has kept."""
    run_id: str = ""
    """The run's random identifier. A generation that begins without one draws it."""
    proposed: "Head | None" = None
    """The run and the commits as they will be once a proposed rollback is done. Its other fields are not used."""
    skipped_at: int | None = None
    """The damaged entry that a command looked past in order to go back. Until it has, the commits are not known."""
    went_back_at: int | None = None
    """The entry in which the run last went back to a step, or proposed to if that took two."""
    rewritten: tuple[tuple[int, int], ...] = ()
    """For each record of the run that was found damaged, its entry and the one that holds it now."""
    recheck: Recheck | None = msgspec.field(default=None, name="audit")
    bases: tuple[Save, ...] = ()
    """The bases of `oldest`, and of the commits that are set aside. A later commit has no other before `oldest`."""
    milestone_bases: tuple[Save, ...] = ()
    latest_bases: tuple[Save, ...] = ()
    bars: tuple[Bar, ...] = ()
    ended_at: int | None = None
    """The latest `End`, unless a coordinator has taken the lead since."""
    gaps: tuple[tuple[Save, Save], ...] = ()
    """The last two commits, and the latest few pairs of commits between which a generation ended."""
    named_ms: int = 0
    """The Unix time at which a user last named the step to go on from, which accepts any loss before then."""
    roster_at: int | None = None
    restored_at: int | None = None
    """The entry with which the log went on when it was last restored from its copies. It counts as a rollback."""
    jumped: Skipped = ()
    """The entries that restorations have skipped since a user last named a step. They are taken to hold no commit."""


Body = (
    NewGeneration
    | RunPart
    | Placement
    | Roster
    | Commit
    | Nan
    | Rollback
    | LeaderHeartbeat
    | RecheckProgress
    | Retirement
    | BarsChanged
    | End
)


class Entry(msgspec.Struct, frozen=True):
    """One entry of the log: what happened (`body`), and the state of the log afterwards (`head`)."""

    format: int
    """The format in which it is stored. The other fields are always in today's."""
    index: int
    writer: str
    """A random identifier of the `CommitLog` object that wrote the entry."""
    attempt: int
    """That writer's count of its writes, by which it tells a retry from an earlier write that did land."""
    head: Head
    body: Body


class _Formatted(msgspec.Struct):
    """The one field that entries of every format have."""

    format: int


def encode(entry: Entry) -> bytes:
    """Returns the bytes that are stored for an entry."""
    return _sealed(msgspec.json.encode(entry))


def encode_readable(entry: Entry) -> bytes:
    """Does the same, or raises ValueError if no reader would take them. Such an entry would damage the log for good."""
    try:
        decode(data := encode(entry), entry.index)
    except ValueError as error:
        raise ValueError(f"An entry was not written, since it {error}: {entry.body!r:.200}") from None
    return data


def decode(data: bytes, index: int) -> Entry:
    """Parses and checks the entry that was stored at `index`.

    It raises ValueError with a message that completes the sentence "The entry ...".
    """
    text = data.partition(b"\n")[0]
    if data != _sealed(text):
        raise ValueError("fails its checksum")
    try:
        stored_format = msgspec.json.decode(text, type=_Formatted).format
        if stored_format < FORMAT:
            text = msgspec.json.encode(upgrade.entry(msgspec.json.decode(text), stored_format))
        entry = msgspec.json.decode(text, type=Entry) if stored_format <= FORMAT else None
    except (msgspec.DecodeError, ValueError, RecursionError):
        raise ValueError("is not in any format that Meshcut has written") from None
    if entry is None:
        raise LaterFormat(f"has format {stored_format}, and this version of Meshcut reads formats up to {FORMAT}")
    if entry.index != index:
        raise ValueError(f"is a copy of entry {entry.index}")
    if not _is_consistent(entry):
        raise ValueError("contradicts itself")
    return entry


def is_intact(data: bytes, index: int) -> bool:
    """Returns whether these bytes are an entry for this index."""
    try:
        decode(data, index)
    except ValueError:
        return False
    return True


def encode_run(run: Run) -> bytes:
    """Returns the bytes that the `RunPart`s of a run's record hold together. They are known to decode."""
    data = zlib.compress(msgspec.msgpack.encode(run))
    try:
        decode_run(data, FORMAT)
    except ValueError as error:
        raise BadInput(f"An argument has a type that a run cannot record: {error}. Correct it.") from None
    return data


def decode_run(data: bytes, stored_format: int) -> Run:
    """Parses a run's record, given the format of its entries. It raises ValueError if the bytes are not one."""
    try:
        packed = zlib.decompress(data)
        if stored_format < FORMAT:
            packed = msgspec.msgpack.encode(upgrade.run(msgspec.msgpack.decode(packed), stored_format))
        return msgspec.msgpack.decode(packed, type=Run)
    except (zlib.error, msgspec.DecodeError) as error:
        raise ValueError(str(error)) from None


def _is_consistent(entry: Entry) -> bool:
    """Returns whether the entry is well formed. It may point only backwards, so that following pointers ends."""
    head, body = entry.head, entry.body
    if isinstance(body, RunPart) and body.previous_at is not None and body.previous_at >= entry.index:
        return False
    if isinstance(body, Commit) and any(len(part.checksums) % 8 for part in body.parts):
        return False
    if any(series.every < 1 for each in (head, head.proposed) if each for series in each.milestones):
        return False
    machines = body.machines if isinstance(body, Placement) else ()
    if not all(0 <= partner < len(machines) for machine in machines for partner in machine.partners):
        return False
    if not re.fullmatch(r"[0-9a-f]{0,64}", head.run_id):  # It becomes part of a file's name.
        return False
    pointers = [*_pointers(head), *(_pointers(head.proposed) if head.proposed else ())]
    return all(at is None or at <= entry.index for at in pointers)


def _pointers(head: Head) -> tuple[int | None, ...]:
    listed = head.milestone_at, *(at for at, _ in (*head.protected, *head.older)), *(at for _, at in head.rewritten)
    listed += tuple(at for at, _ in head.recheck.held) if head.recheck else ()
    listed += head.roster_at, head.restored_at
    return head.run_at, head.placement_at, head.latest_at, head.skipped_at, head.went_back_at, head.ended_at, *listed


def _sealed(text: bytes) -> bytes:
    """Returns the line of text, followed by a line with its checksum."""
    return b"%s\n%s\n" % (text, xxhash.xxh3_64_hexdigest(text).encode())
