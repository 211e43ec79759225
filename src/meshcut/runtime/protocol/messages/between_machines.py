"""The messages between an agent and the coordinators. Any of them may be lost, duplicated or reordered."""

from typing import Literal

import msgspec

from meshcut.commits import LogExtent, Machine, Placement, Retained, Save
from meshcut.commits.records import Bar
from meshcut.job.hashes import DataRecord
from meshcut.rpc import Address
from meshcut.runtime.protocol.batch_hashes import BatchHashes
from meshcut.runtime.protocol.messages.common import (
    Confirm,
    Endpoint,
    Message,
    NanChanges,
    Room,
    SaveReport,
    Start,
    StepMetrics,
)
from meshcut.runtime.protocol.messages.delays import Costs, Slowdown, Stall
from meshcut.runtime.protocol.messages.faults import Fault
from meshcut.runtime.protocol.messages.slots import FetchCopy, Kept, SlotOffer
from meshcut.runtime.protocol.messages.timing import STALL_LIMIT_S
from meshcut.runtime.protocol.repeats import Checks, Repeats
from meshcut.runtime.protocol.set_batches import SetGrant, SetOffer


class Outcome(msgspec.Struct, frozen=True):
    """How a run ended: its latest commit and measurements, and the error if it failed."""

    committed_step: int | None = None
    state_digest: str | None = None
    measured_sent_bytes: int | None = None
    measured_process_bytes: int | None = None
    error: str | None = None
    note: str | None = None
    """What the user should know although it is no error."""
    unverified: str | None = None
    """Why the agents have not verified the commit with which a command that had nothing to do is to end."""
    unchecked: Literal["stopped", "no machines"] | None = msgspec.field(default=None, name="unaudited")
    """Why the run has ended without an error although its recheck has not passed."""
    unsaved: int | None = None
    """The furthest step that was reported, if a stop or a hand-over has ended without a commit of it."""
    bounds: dict[str, int] = {}
    """The worst figures of the plans, other than the run's own, on which the measurements may have been made."""


class Status(Message, frozen=True, omit_defaults=True):
    """An agent's report of its whole state. Every coordinator gets one as a heartbeat, and the leader gets each change
    too.
    """

    agent: str
    """The agent's name, which is unique to its process. A restarted agent has a new one."""
    machine: str
    slots: int
    """How many workers the machine can run."""
    serial: int = 0
    """A number that grows with each status, so that the receiver can drop one that was overtaken."""
    sent_at: float = 0.0
    copy_address: Address | None = None
    """Where the machine serves its copies of shards, if machines have local disks."""
    failure_domain: str = ""
    """What its disk fails together with, or "" if that is not known."""
    directory: str = ""
    """The identifier of its run directory, by which the leader tells whether two agents share one."""
    free_bytes: int | None = None
    """The room that its local disk had for a new run when the program came."""
    program: str | None = None
    """The id of the program that it has fetched."""
    generation: int = 0
    """The highest generation that the agent has heard of."""
    led: bool = False
    """Whether the agent holds a lease from that generation's coordinator."""
    leader_silence_s: float = 0.0
    """How long ago it last heard from that coordinator."""
    leader_needs_help: bool = False
    is_loaded: bool = False
    """Whether it has a worker for each slot that is idle or running, and so could soon take part in a generation."""
    stepped_in: int = 0
    """The latest `Assignment.stepped_in` that it has heard for its program."""
    unrecorded_bars: tuple[Bar, ...] = ()
    reported: int = 0
    committed: int = 0
    is_stopping: bool = False
    """These four are those of its latest Assignment, for that leader's successor."""
    leaving: bool = False
    """Whether the agent was told to stop, and is waiting for a commit before it exits."""
    is_released: bool = False
    """Whether it has been let go, or has begun to hand its copies over. It must then never get ranks again."""
    is_handing_over: bool = False
    """Whether it is leaving, and has neither handed over the copies on its local disk nor given up on that."""
    heirs_serial: tuple[int, int] | None = None
    """That of the `Heirs` which it has heard of."""
    ranks: tuple[int, ...] = ()
    endpoints: dict[int, Endpoint] = {}
    """The address of each rank's worker. It is empty unless all of them are idle and ready to join."""
    all_alive_at: float = float("-inf")
    """The latest time at which the agent and all its workers and links were certainly alive, on the leader's clock."""
    slowdown: Slowdown | None = None
    disk_stall: Slowdown | None = None
    """The worst of the slowdowns that are waits for storage. A batch that has been stuck for longer would hide it."""
    is_transferring: bool = False
    """Whether a save, a copy or a restore has just got further on this machine."""
    log_extent: LogExtent = LogExtent()
    """How far the commit log is known to have come. It reveals a log that has lost entries."""
    slot_offer: SlotOffer = SlotOffer()
    slowness: float = 1.0
    """The latest `Assignment.slowness`."""
    speedup: float = 1.0
    """How many times as fast its cores have become since that was found."""
    prepared: tuple[int, int] | None = None
    """The serial of the last `Preparation` that it has carried out."""
    joined: int = 0
    """The latest generation that the machine has joined. The remaining fields are about that generation."""
    finished: int = 0
    """The last step that all of the machine's workers have finished."""
    batches_until: int = 0
    """The machine has the batches of all steps up to this one."""
    batch_hashes: dict[int, BatchHashes] = {}
    """The hashes of the next few of those steps that the leader has not compared."""
    batches_failed: bool = False
    """Whether it cannot make the next batch. It then aborts once the steps before that batch are committed."""
    call: int = 0
    """The number of the caller's call whose arguments the machine has, if that is its latest order (see calls.py)."""
    sets: SetOffer = SetOffer()
    stall: Stall | None = None
    costs: Costs | None = None
    metrics: tuple[StepMetrics, ...] = ()
    nan_changes: dict[int, NanChanges] = {}
    """For each unacknowledged step, the changes summed over the machine's workers."""
    checks: dict[int, Checks] = {}
    """What they have found in the unacknowledged steps that were repeated or had a self-test."""
    saves: tuple[SaveReport, ...] = ()
    failed_saves: tuple[int, ...] = ()
    """The steps whose saves have failed here, even if some worker is still writing."""
    late_receiver: str = ""
    """The machine that its oldest unfinished save waits for, if that one has proved slow to take copies."""
    room: Room | None = None
    """That of its local disk, once it has been measured."""
    save_retries: int = 0
    """The `Grant.save_retries` that `saves` answer, so that a report of an earlier try is not taken for a new one."""
    confirmed: tuple[int, str] | None = None
    """Once all its workers have answered `Grant.confirm`, its serial and their first error, if any."""
    is_healed: bool = False
    """Whether the machine has verified or restored its copies of the kept commits on its local disk."""
    healing_fault: Fault | None = None
    """Why it has failed to. It tries again only for a save."""
    fault: Fault | None = None
    overrun: str | None = None
    """What a worker has said that is over its memory bound, and can still save."""

    @property
    def is_running(self) -> bool:
        """Whether its workers take part in its leader's generation."""
        return self.led and self.joined == self.generation and not self.fault


class LargeMetrics(Message, frozen=True):
    """One step's metrics that are too large for a Status. They have their own connection, so heartbeats never wait."""

    agent: str
    generation: int
    metrics: StepMetrics


class Grant(msgspec.Struct, frozen=True, array_like=True):
    """The steps that workers may run without asking, and the leader's acknowledgement of their progress."""

    run_until: int
    """The last step that may be run."""
    saves: tuple[int, ...]
    """The unsettled steps to save. A step is never added once a worker may be past it."""
    finished: int
    """The last step that every worker in the mesh has finished."""
    settled: int
    """All saves up to this step have been committed or abandoned."""
    save_retries: int = 0
    """How often a failed save has been asked for again. It only grows while `run_until` is the one step to save."""
    computed: int = 0
    """The last step that every worker has run. It is beyond `finished` while large metrics are on their way."""
    call: int = 0
    """The latest call that every machine has the arguments of."""
    repeats: Repeats = Repeats()
    sets: SetGrant = SetGrant()
    confirm: Confirm | None = None
    keeps: tuple[int, ...] = ()
    """The unfinished steps that are to be copied into slots."""
    held_saves: tuple[int, ...] = ()
    """The saves that are not to be written yet, since the disks may have room only for those before them."""
    failed_saves: tuple[int, ...] = ()
    """The saves that have failed somewhere, or that a stop will not wait for. Each machine leaves them, and reports."""


class Heirs(msgspec.Struct, frozen=True):
    """The machines to which one that is leaving is to hand its copies."""

    serial: tuple[int, int]
    """The leader's generation, and a number that grows whenever it names other machines."""
    placement: Placement


class Preparation(msgspec.Struct, frozen=True):
    """Tells a spare to fetch the bases of the latest commit that it will need once it has taken over in a move."""

    serial: tuple[int, int]
    """The leader's generation, and a number that grows with each preparation."""
    placement: Placement
    """The one that is expected after the move."""
    leaving: tuple[Machine, ...]


class MadeAgain(Message, frozen=True):
    """A rechecker's answer to MakeAgain, which its agent passes on to the leader."""

    agent: str
    recheck: int
    first: int
    last: int
    batches: tuple[int, ...]
    """The hash of each step's batch, unless `error` is set."""
    seconds: float
    error: str | None


class MakeAgain(Message, frozen=True):
    """Tells a machine's rechecker to hash the batches of the steps `first` to `last`, which the run has trained on."""

    recheck: int
    """The generation in which the recheck began."""
    first: int
    last: int
    record: DataRecord
    mesh: dict[str, int]
    """The mesh to build the job for."""

    def is_like(self, other: "MakeAgain") -> bool:
        """Returns whether one build of the job serves both orders."""
        return (self.recheck, self.record) == (other.recheck, other.record)

    def answer(
        self, agent: str, batches: tuple[int, ...] = (), seconds: float = 0.0, error: str | None = None
    ) -> MadeAgain:
        """Returns the answer to this order."""
        return MadeAgain(agent, self.recheck, self.first, self.last, batches, seconds, error)


class Assignment(Message, frozen=True, omit_defaults=True):
    """The leader's answer to a Status. It renews the agent's lease, and states all that the machine should be doing."""

    generation: int
    serial: int
    lease_until: float
    """The latest that the lease may last, on the agent's own clock. It counts from when the agent sent the status."""
    sent_at: float
    """When this was sent, on the coordinator's clock."""
    program: str
    ranks: tuple[int, ...]
    """The ranks that the machine is to run. A spare has none."""
    grant: Grant | None = None
    """The steps to run. It is set only while the generation runs."""
    start: Start | None = None
    """It is set until the machine has reported joining the generation."""
    fault: Fault | None = None
    """The fault that ended the last generation that ran."""
    retained: Retained | None = None
    """The saves that must be kept. The agent may delete the others from its disk."""
    abandoned: Save | None = None
    """A save that failed, whose files can be deleted at once."""
    likely_ranks: tuple[int, ...] = ()
    """For a spare, the ranks of a silent machine that it will get if that one is given up."""
    granted: int = 0
    """For a spare, the last step that the others may run. Until that is committed, a standby's stop may need it."""
    may_leave: bool = False
    """Whether an agent that was told to stop may now leave the mesh without losing work."""
    unconfirmed: str = ""
    """Why the latest commit could not be made safe before that, if the workers have given up."""
    heirs: Heirs | None = None
    """It is set for a machine that is to hand over its copies, until that has reported hearing of these heirs."""
    is_stopping: bool = False
    """Whether the whole run was told to stop."""
    reported: int = 0
    """The furthest step that an earlier generation has reported."""
    kept_save: Save | None = None
    kept: Kept | None = None
    """The step that is kept in slots, and its record until the machine has reported having that."""
    older_save: Save | None = None
    """The step that was kept before, for as long as it has all its copies and the kept one has not."""
    has_partner: bool = False
    fetch: FetchCopy | None = None
    twin: str = ""
    """For a machine that is leaving, another that stays and uses the same directory."""
    stall_limit_s: float = STALL_LIMIT_S
    needs_help: bool = False
    """Whether the run keeps failing, or has no spare for a stuck machine. A standby may reach more machines."""
    stepped_in: int = 0
    """The latest generation in which the mesh is known to have finished a step. Agents keep it for the next leader."""
    unrecorded_bars: tuple[Bar, ...] = ()
    """The bars that the commit log does not have yet. Agents keep these for the next leader too."""
    batches_compared: int = 0
    """The last step whose batch all machines have agreed on, so that its hashes need not be repeated."""
    checked_ranks: tuple[int, ...] = ()
    """Another machine's ranks, whose rows this one is to load and hash as well."""
    recheck: MakeAgain | None = None
    is_crowded: bool = False
    """Whether the leader has so many machines that any status is to stand in for the next heartbeat."""
    is_transferring: bool = False
    """Whether that is so of any machine's status. Whoever waits may be waiting for it, so no deadline runs."""
    is_restoring: bool = False
    """Whether workers are getting their state, so that healing and hand-overs should leave them the links and disks."""
    slowness: float = 1.0
    """If it was replaced for being slow, how many times as long it made the steps. Agents keep it for later leaders."""
    preparation: Preparation | None = None


class StandingBy(Message, frozen=True):
    """The answer to a Status from a coordinator that does not lead."""


class StopRun(Message, frozen=True):
    """That answer from one whose command was told to stop while it led. Agents forward it to their leader."""

    generation: int
    """The agent's generation. It dates the request, which must not outlive its command."""


class Finish(Message, frozen=True):
    """The leader's announcement that the run is over. Agents forward it to the standby coordinators."""

    program: str
    outcome: Outcome
    retained: Retained | None = None
    generation: int = 0
    """The sender's generation. Agents ignore an older one, so that a replaced leader cannot end the run."""


FromCoordinator = Assignment | StandingBy | StopRun | Finish
