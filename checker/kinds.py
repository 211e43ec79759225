"""Every kind of fault, and what the promises say must follow. This table is all that the judge knows of them."""

from dataclasses import dataclass
from enum import Enum, auto


class Abort(Enum):
    MUST = auto()
    MAY = auto()
    NEVER = auto()


class Victims(Enum):
    """What becomes of the workers that a fault names, by `ranks` or else by `hosts`."""

    RUNNING = auto()  # They must report like everyone else.
    DEAD = auto()
    FROZEN = auto()  # They must report, or have been ended, soon after they wake.
    ORPHANED = auto()  # Their parent died. They must report or end.


@dataclass(frozen=True)
class Kind:
    abort: Abort
    victims: Victims = Victims.RUNNING
    exits: tuple[int, ...] = ()
    """How commands on its `hosts` may end because of it. Negative numbers are signals."""
    hides_state: bool = False
    """An export may fail meanwhile, even on a shared file system."""
    refusal: int | None = None
    """A `train` must end with this exit code meanwhile."""
    stalls: bool = False
    """A `slow` event must name one of its `hosts`."""
    moves: bool = False
    """A spare must take over from one of its `hosts`, and no step may be lost to that."""
    hands_over: bool = False
    """Each of its `hosts` must say that it has handed over its copies, and no step may be lost to that."""
    computes_wrongly: bool = False
    """A `corruption` event must name its rank and its host."""
    spoils_slots: bool = False
    """The run must go on from the commit that it had, and not from a later step."""
    resizes: bool = False
    """The run must go on with a smaller mesh, and later with its own again."""


KILLED = (-9, 137)
_WORKER_DIES = Kind(Abort.MUST, Victims.DEAD)
_SLOTS_SPOILED = Kind(Abort.MUST, Victims.DEAD, spoils_slots=True)
_FREEZE = Kind(Abort.MUST, Victims.FROZEN)
_MACHINE_DIES = Kind(Abort.MUST, Victims.DEAD, KILLED)
_MACHINE_IS_REFUSED = Kind(Abort.MUST, Victims.DEAD, (*KILLED, 2))
_POWER_LOSS = Kind(Abort.MUST, Victims.DEAD, KILLED, hides_state=True)
_CUT = Kind(Abort.MUST)
HARMLESS = Kind(Abort.NEVER)
_DISK_TROUBLE = Kind(Abort.NEVER, hides_state=True)
_DAMAGE = Kind(Abort.MUST, Victims.DEAD, (*KILLED, 1), hides_state=True, refusal=1)
_DRAIN = Kind(Abort.MAY, exits=(143,), hands_over=True)
_ETCD_TROUBLE = Kind(Abort.MAY, exits=KILLED)

KINDS = {
    "kill-worker": _WORKER_DIES,
    "kill-worker-in-save": _WORKER_DIES,
    "kill-worker-with-slots": _WORKER_DIES,
    "kill-coordinator-with-slots": Kind(Abort.MUST),
    "kill-machine-with-slots": _MACHINE_DIES,
    "pause-machine-with-slots": _FREEZE,
    "torn-copies": Kind(Abort.MUST, Victims.DEAD, KILLED, spoils_slots=True),
    "torn-slots": _SLOTS_SPOILED,
    "stale-slots": _SLOTS_SPOILED,
    "mixed-slots": _SLOTS_SPOILED,
    "missing-slots": _SLOTS_SPOILED,
    "kill-agent": Kind(Abort.MUST, Victims.ORPHANED, KILLED),
    "kill-coordinator": Kind(Abort.MUST),
    "kill-coordinator-in-commit": Kind(Abort.MUST),
    "kill-command": Kind(Abort.MUST, Victims.ORPHANED, KILLED),
    "kill-machine": _MACHINE_DIES,
    "pause-worker": _FREEZE,
    "pause-agent": Kind(Abort.MUST),
    "pause-coordinator": Kind(Abort.MUST),
    "pause-machine": _FREEZE,
    "pause-leader-in-commit": _FREEZE,
    "brief-pause": HARMLESS,
    "longest-brief-pause": HARMLESS,
    "hang-worker": _FREEZE,
    "block-thread": _FREEZE,
    "hang-spare-thread": _FREEZE,
    "hang-transfer-thread": _FREEZE,
    "diverge-worker": _CUT,
    "diverge-at-step-end": _CUT,
    "diverge-in-trips": _CUT,
    "diverge-in-memory": _CUT,
    "slow-worker": HARMLESS,
    "slow-machine": Kind(Abort.NEVER, moves=True),
    "stop-command": Kind(Abort.MAY, exits=(130, 143)),
    "second-train": Kind(Abort.NEVER, exits=(2,), refusal=2),
    "standby-with-other-flags": Kind(Abort.MAY, exits=KILLED),
    "partition": _CUT,
    "one-way-partition": _CUT,
    "cut-data-link": _CUT,
    "cut-with-brief-pauses": _CUT,
    "cut-control-link": _CUT,
    "lost-address": Kind(Abort.MUST, Victims.DEAD),
    "lost-large-packets": _CUT,
    "rejecting-firewall": _CUT,
    "flip-bit": _CUT,
    "flip-bit-in-gloo-header": Kind(Abort.MAY),
    "flip-bit-in-control": Kind(Abort.MAY),
    "wrong-bit": Kind(Abort.MUST, computes_wrongly=True),
    "slow-link": HARMLESS,
    "overflowing-link": HARMLESS,
    "bloated-link": HARMLESS,
    "stranger": HARMLESS,
    "clock-jump": HARMLESS,
    "full-disk": _DISK_TROUBLE,
    "tight-disks": Kind(Abort.MAY, exits=(143,), hides_state=True),
    "slow-disk": HARMLESS,
    "failing-disk": _DISK_TROUBLE,
    "passing-read-error": _WORKER_DIES,
    "lasting-read-errors": _WORKER_DIES,
    "stuck-disk": Kind(Abort.MAY, hides_state=True),
    "hang-save-thread": _FREEZE,
    "stalled-save": Kind(Abort.NEVER, hides_state=True, stalls=True),
    "stalled-batch": Kind(Abort.NEVER, stalls=True),
    "stalled-save-past-limit": Kind(Abort.MAY, hides_state=True, stalls=True),  # judge/stalls.py says when it must.
    "stalled-batch-past-limit": Kind(Abort.MAY, stalls=True),
    "power-loss": _POWER_LOSS,
    "power-loss-everywhere": _POWER_LOSS,
    "truncated-disk": _MACHINE_DIES,
    "corrupt-disk": _MACHINE_DIES,
    "old-disk": _MACHINE_DIES,
    "empty-disk": _MACHINE_DIES,
    "lost-rack": _MACHINE_DIES,
    "drain": _DRAIN,
    "rolling-replacement": _DRAIN,
    "lost-holder": _POWER_LOSS,
    "read-only-disk": _POWER_LOSS,
    "dead-leader-disk": Kind(Abort.MAY, exits=KILLED, hides_state=True),
    "damage-every-copy": _DAMAGE,
    "wrong-directory": _MACHINE_IS_REFUSED,
    "copied-directory": _MACHINE_IS_REFUSED,
    "swapped-directory": _MACHINE_DIES,
    "kill-etcd": _ETCD_TROUBLE,
    "pause-etcd": _ETCD_TROUBLE,
    "partition-etcd": _ETCD_TROUBLE,
    "replace-etcd-disk": _ETCD_TROUBLE,
    "lose-etcd-majority": _ETCD_TROUBLE,
    "long-etcd-outage": HARMLESS,
    "outvote-etcd": _ETCD_TROUBLE,
    "bucket-outage": Kind(Abort.MAY),  # A leader that cannot reach the log lets its standby try.
    "slow-bucket": HARMLESS,
    "lost-answers": HARMLESS,
    "cut-from-bucket": Kind(Abort.MAY),
    "replace-every-machine": _MACHINE_DIES,
    "lost-machine": Kind(Abort.MUST, Victims.DEAD, KILLED, resizes=True),
    "split-cluster": Kind(Abort.MUST, resizes=True),
}
