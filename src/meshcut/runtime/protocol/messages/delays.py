"""What an agent tells the leader about lost time: stalls, slowdowns, and the costs of its steps."""

import enum

import msgspec

from meshcut.rpc.links import Traffic
from meshcut.rpc.tcp import LONGEST_TIMEOUT_MS
from meshcut.runtime.protocol.messages.faults import Fault
from meshcut.runtime.protocol.messages.timing import Timing
from meshcut.runtime.protocol.repeats import ExtraRunStall


class Stall(msgspec.Struct, frozen=True, array_like=True):
    """The period in which no worker has made progress on a step, because each has finished it or waits in it.

    It normally lasts 0 s. If it lasts on every machine, the step is deadlocked.
    """

    step: int
    lasted_s: float
    """A lower bound on its length. Deadlock is declared from this, so that none is declared falsely."""
    since: float
    """A lower bound on when it began, on the coordinator's clock. Leases are limited by this, so that they end in time.
    """
    silent_link: Fault | None = None
    """A link that has been silent for much of the stall, and so explains it better than a divergence."""
    may_overrun: bool = False
    """Whether a worker that has not finished the step may be in a long operation, and not stalled at all."""
    is_idle: bool = False
    """Whether the workers all have their state, and only wait for the generation's first step to be granted."""
    traffic: Traffic = Traffic()
    """That of all the workers' links together."""
    unanswered_link: Fault | None = None
    """The link in `traffic`, if it has resent its data in vain for long enough to explain a stall."""
    feared_traffic: Traffic = Traffic()
    """What `traffic` is by now if nothing has changed since each worker's heartbeat. Leases are limited by this."""
    reported_at: float = float("inf")
    """A lower bound on when this was sent, on the coordinator's clock."""
    extra_run: ExtraRunStall | None = None

    def failed_link(self, timing: Timing) -> Fault | None:
        """Returns the link that explains a deadlock, or one that has lost its data for as long with no congestion.

        The second shows while some workers still compute or send. If there was congestion at first, or some link is
        silent, it gets as long as a silent link does, and time to resend once after the congestion.
        """
        calm_s, unanswered_s, *_ = self.traffic
        if unanswered_s >= timing.link_silence_s and calm_s >= LONGEST_TIMEOUT_MS / 1e3:
            return self.unanswered_link
        if self.lasted_s >= timing.deadlock_s:
            return self.silent_link or self.unanswered_link
        is_lost = min(calm_s, unanswered_s) >= timing.deadlock_s
        return self.unanswered_link if is_lost and not self.silent_link else None


class Slowdown(msgspec.Struct, frozen=True):
    """Something on one machine that is holding up the run, although every process there is alive."""

    reason: str
    """A clause that stays the same while the slowdown lasts, such as "worker 3 has waited for its disk"."""
    lasted_s: float
    is_stuck: bool
    """Whether it makes no progress at all. Only then does the stall limit apply."""
    is_batch: bool = False
    """Whether it is a wait for a batch, which says nothing against the machine's disk."""
    is_save: bool = False
    """Whether it is a wait for a save. That says something of this machine only once most others have finished."""

    def __str__(self) -> str:
        return f"{self.reason} for {self.lasted_s:.0f} s"


class Cost(enum.StrEnum):
    """Something on which one machine can spend more of a step than the others do. The value is how reports say it."""

    ALL_WORKERS = "its workers compute for"
    ONE_WORKER = "one of its workers computes for"
    """Computing is all of a step but the waits for other machines, so it includes collectives inside the machine."""
    STOLEN = "its host takes its cores away for"
    FROZEN = "it is paused for"
    LINK = "its link is busy for"
    DISK = "its workers wait for its disk for"
    COPIES = "its workers wait for the copies of its shards for"
    BATCHES = "its workers wait for its batches for"
    LOADING = "it makes a batch in"
    """This only limits `BATCHES`. Where all loaders are equally slow, the one that began last gets all the waiting."""
    NETWORK = "its workers wait for other machines for"
    """This never counts against a machine. It only shows whether the links are as the plan expects."""


class Costs(msgspec.Struct, frozen=True):
    """The seconds that a machine has spent on each `Cost` in a generation, up to the end of a step."""

    step: int
    seconds: dict[Cost, float]
