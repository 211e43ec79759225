"""Why a generation is aborted, and which of several faults explains that best."""

import enum

import msgspec


class Cause(enum.IntEnum):
    """The kind of a fault.

    One fault sets off others, so the causes are ordered: a later one explains an abort better.
    """

    LINK = enum.auto()
    COORDINATOR = enum.auto()
    MACHINE = enum.auto()
    MOVE = enum.auto()
    """This one is no fault. The generation ended after a commit, so that ranks could move to a spare."""
    HANG = enum.auto()
    CRASH = enum.auto()
    SLOT = enum.auto()
    """A rescue has found a slot missing or changed."""
    STRAGGLER = enum.auto()
    DEADLINE = enum.auto()
    STORAGE = enum.auto()
    DIVERGENCE = enum.auto()
    CORRUPTION = enum.auto()
    """A worker is known to have computed wrongly, and its machine is barred."""
    MESH = enum.auto()
    """A smaller mesh cannot take the shapes of a batch. The run waits for a larger one."""
    ERROR = enum.auto()
    DATA = enum.auto()
    """The data cannot make a batch, and trying again would not help."""
    DAMAGE = enum.auto()
    MEMORY = enum.auto()
    """A worker was refused an allocation that would have broken its bound."""
    RULE = enum.auto()
    """A batch has broken a rule of the job's front end."""


class Fault(msgspec.Struct, frozen=True):
    """Why a generation was aborted."""

    cause: Cause
    reason: str
    suspect: int | None = None
    """The rank of the worker that is probably to blame, if one is known."""
    step: int | None = None
    """The step of the worker that found the fault. It may be ahead of what the coordinator has heard."""
    found_by: int | None = None
    """The rank of that worker. If a link has failed, it is at the other end, and may be to blame as well."""
    awaits_shards: bool = False
    """Whether the machines that may have a shard's only copies are away. They are waited for with no limit."""

    @property
    def leaves_state_sound(self) -> bool:
        """Whether it is the loss of a process or a link. Any other fault may come of wrong bits in an earlier step."""
        is_silence = self.cause is Cause.HANG and self.suspect is not None  # A deadlock names nobody.
        return is_silence or self.cause in (Cause.LINK, Cause.COORDINATOR, Cause.MACHINE, Cause.CRASH, Cause.STRAGGLER)


def root_cause(known: Fault | None, new: Fault) -> Fault:
    """Returns whichever of two faults better explains an abort. The known one wins a tie."""
    return new if known is None or (new.cause, new.awaits_shards) > (known.cause, known.awaits_shards) else known
