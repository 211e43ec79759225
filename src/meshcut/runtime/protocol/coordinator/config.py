"""The settings of a coordinator. Those that come from the policy are replaced by the log's in each generation."""

import msgspec

from meshcut.commits import Commit, Save
from meshcut.commits.records import Bar
from meshcut.data.cursor import Cursors
from meshcut.runtime.protocol.messages import STALL_LIMIT_S, Timing
from meshcut.runtime.protocol.plans import SHRINK_AFTER_S, Plan
from meshcut.runtime.protocol.policy import Policy
from meshcut.runtime.protocol.recheck import RecheckRequest


class ExpectedLinks(msgspec.Struct, frozen=True):
    """What the plan assumes of the links between machines."""

    machine_bytes: int
    """What the worst machine sends in a step, or 0 if the plan does not know which devices share one."""
    bytes_per_s: float
    step_s: float
    remedy: str
    """The sentence that tells the user how to measure them."""


class CoordinatorConfig(msgspec.Struct, frozen=True):
    """What a coordinator needs to know of the run."""

    program: str
    """The program's id, which agents compare with that of the one they have fetched."""
    rank_order: tuple[int, ...]
    """All ranks, ordered so that those which should share a machine are adjacent."""
    last_step: int
    commit_every: int | None = None
    """The number of steps between commits, or None to choose it from the cost of saving."""
    keep_every: int | None = None
    """Steps that are multiples of this are always committed."""
    keeps_all: bool = False
    """Whether every commit is kept for good, so that none that is due may be left out."""
    copies: int | None = None
    """How many failure domains keep each shard, or None on a shared file system."""
    index: int = 0
    """This coordinator's position among the run's coordinators. Earlier ones take over sooner."""
    num_coordinators: int = 1
    timing: Timing = Timing()
    stall_limit_s: float = STALL_LIMIT_S
    infers_stalls: bool = False
    """Whether one long operation looks like a stall, as it does on accelerators."""
    longest_operation_s: float = Timing().deadlock_s
    """How long such an operation may take before it counts as one."""
    stops_on_nan: bool = True
    repeated_share: float = 0.0
    """The share of the steps that are run twice. With 0, nothing else is compared for wrong arithmetic either."""
    is_on_accelerators: bool = False
    """Whether the plan is for accelerators, where wrong arithmetic is only reported."""
    lifted_bars: tuple[Bar, ...] = ()
    """The bars in the log that any coordinator's command has lifted."""
    machine: str = ""
    """The name of the machine that this coordinator runs on."""
    is_open: bool = True
    """Whether other machines can join."""
    has_caller: bool = False
    """Whether a caller drives the run (see calls.py)."""
    are_saves_dear: bool = False
    """Whether the storage charges for each request, so that the default interval between commits is longer."""
    has_stages: bool = False
    """Whether the plan is a pipeline, whose machines load their links unequally."""
    links: ExpectedLinks | None = None
    commit_of_other_data: Save | None = None
    """The commit that the command starts from, if it has been allowed to go on with other batches."""
    cursors: Cursors = Cursors()
    """Where the job's sources go on from, after the commit that the command starts from."""
    disabled_features: tuple[str, ...] = ()
    other_steps: dict[str, str] = {}
    """What still holds of that commit's `DataRecord.steps`."""
    recheck: RecheckRequest | None = None
    parent: Commit | None = None
    copies_parent: bool = False
    """The other run's commit at which this one begins until it has its own, and whether it first commits that state."""
    log_length_at_start: int | None = None
    """With standbys, the log's length when this command started. An end that is recorded after that ends it too."""
    generation_at_start: int = 0
    """The log's generation when this command started. Agents may remember earlier ones, which no longer count."""
    verifies_last_commit: bool = False
    """Whether `last_step` was committed before this command, on local disks, so that only the agents can verify it."""
    damage: str | None = None
    """What the command found wrong with that commit on a shared file system. The run ends with this error."""
    plans: tuple[Plan, ...] = ()
    """The plans that were certified before the run started, in the order of their steps."""
    plan_until: int | None = None
    """The last step of the present plan, if another follows it."""
    min_workers: int | None = None
    shrink_after_s: float = SHRINK_AFTER_S
    shard_bytes: int = 0
    """How much of the state a worker holds."""
    needed_bytes: int = 0
    """For a new run, the room without which one copy of its saves could not go on being committed."""

    def with_plan(self, plan: Plan) -> "CoordinatorConfig":
        """Returns these settings for a generation that runs this plan."""
        return msgspec.structs.replace(
            self,
            program=plan.program(self.program),
            rank_order=plan.rank_order,
            has_stages=plan.has_stages,
            plan_until=plan.until,
        )

    def under(self, policy: Policy) -> "CoordinatorConfig":
        """Returns these settings with the choices of a policy."""
        return msgspec.structs.replace(
            self,
            commit_every=policy.commit_every,
            keep_every=policy.keep_every,
            keeps_all=policy.keep is None,
            copies=policy.copies if self.copies else None,
            stall_limit_s=policy.stall_limit_s,
            longest_operation_s=policy.longest_operation_s,
            stops_on_nan=policy.on_nan == "stop",
            repeated_share=policy.audit,
            min_workers=policy.min_workers,
            shrink_after_s=policy.shrink_after_s,
            lifted_bars=policy.lifted_bars,
        )
