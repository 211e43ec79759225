"""Which faults strike which runs. It all follows from the seed."""

import itertools
import random
from collections import defaultdict
from dataclasses import dataclass, replace

from checker.faults import INJECTORS
from checker.lab.cluster import Layout
from checker.system import Workload

LIGHT = Workload(settings={"ballast": "10001", "rows": "301", "rounds": "20", "pace_s": "0.06"})
HEAVY = Workload(commit_every=10, settings={**LIGHT.settings, "ballast": "3000001", "pace_s": "0"}, is_large=True)
"""Always busy, and large enough that its arrays, not the idle process, decide a worker's memory."""
LAYERED = Workload(is_large=True, file="layered_job.py")
SHUFFLING = Workload(mesh="data=12", workers_per_machine=4, commit_every=2, is_large=True, file="shuffling_job.py")
REWRITTEN = replace(LAYERED, flags=("--microbatches=2", "--memory=20MB"), jax_flags=("--memory=25MB",))
"""Under this cap its layers are recomputed too. The jax engine needs more memory for the same rewrites."""
STAGED = replace(LAYERED, flags=("--stages=3",))
KEPT = replace(LIGHT, commit_every=30, settings={**LIGHT.settings, "pace_s": "0.15"})
"""Its commits are so far apart that a recovery shows whether it has begun from slots."""
GUARDED = replace(KEPT, commit_every=7, settings={**LIGHT.settings, "pace_s": "1.5"})
"""Its steps are so long that partners copy its slots even on a busy machine."""
WORKLOADS = {
    "guarded": GUARDED,
    "kept": KEPT,
    "light": LIGHT,
    "heavy": HEAVY,
    "layered": LAYERED,
    "shuffling": SHUFFLING,
    "rewritten": REWRITTEN,
    "staged": STAGED,
}

LAYOUTS = {
    "single": Layout(),
    "shared": Layout(machines=3),
    "shared-spare": Layout(machines=3, spares=1),
    "local": Layout(machines=3, local_disks=True),
    "local-spare": Layout(machines=3, spares=1, local_disks=True),
    "heavy": Layout(disk_bytes=2**30, job="heavy"),
    "heavy-local": Layout(machines=3, local_disks=True, disk_bytes=2**30, job="heavy"),
    "layered-single": Layout(job="layered"),
    "layered-shared": Layout(machines=3, job="layered"),
    "layered-spare": Layout(machines=3, spares=1, job="layered"),
    "stall-shared": Layout(machines=3, spares=1, stall_limit_s=15),
    "stall-local": Layout(machines=3, spares=1, local_disks=True, stall_limit_s=15),
    "shuffling-local": Layout(machines=3, local_disks=True, disk_bytes=2**30, job="shuffling", mtu=60_000),
    "rewritten-local": Layout(machines=3, spares=1, local_disks=True, disk_bytes=2**30, job="rewritten"),
    "staged-spare": Layout(machines=3, spares=1, job="staged"),
    "lone-local": Layout(machines=3, local_disks=True, coordinators=1),
    "racks": Layout(machines=3, spares=2, local_disks=True, racks="abbcc"),
    "audited": Layout(machines=3, spares=2, is_audited=True),
    "kept-shared": Layout(machines=3, job="kept"),
    "kept-local": Layout(machines=3, local_disks=True, job="kept"),
    "guarded": Layout(machines=3, spares=1, job="guarded"),
    "shrinking": Layout(machines=3, min_workers=2),
    "shrinking-local": Layout(machines=3, local_disks=True, min_workers=4),
}
STALL_FAULTS = ["stalled-save", "stalled-batch", "stalled-save-past-limit", "stalled-batch-past-limit"]
LOADED_LINK_FAULTS = ["overflowing-link", "bloated-link"]
HEAVY_MOVES = {
    "heavy": [["kill-worker"], ["slow-disk"], ["pause-worker"], ["kill-worker-in-save"], ["power-loss-everywhere"]],
    "heavy-local": [["empty-disk"], ["power-loss"]],
}
SLOT_MOVES = {
    "kept-shared": [["kill-worker-with-slots"], ["torn-slots"], ["mixed-slots"], ["kill-worker", "kill-coordinator"]],
    "kept-local": [["kill-coordinator-with-slots"], ["stale-slots"], ["missing-slots"], ["kill-worker", "kill-worker"]],
    "guarded": [["kill-machine-with-slots"], ["pause-machine-with-slots"], ["torn-copies"]],
}
MOVES_IN_A_RUN = 10
COMBINED_IN_A_ROUND = 4
SECOND_FAULTS = ["kill-worker", "pause-worker", "kill-agent", "kill-coordinator", "kill-machine", "partition"]
FIRST_FAULTS = [*SECOND_FAULTS, "hang-worker", "pause-machine", "cut-data-link", "one-way-partition", "power-loss"]
BACKGROUND_FAULTS = ["slow-disk", "slow-link", "clock-jump", "kill-etcd", "pause-etcd", "partition-etcd"]
BEFORE_AN_OUTAGE = ["empty-disk", "old-disk", "corrupt-disk", "power-loss", "partition", "kill-coordinator"]
LATER_FAULTS = ["outvote-etcd", "longest-brief-pause", "block-thread", "diverge-at-step-end"]
LAST_FAULTS = ["hang-save-thread"]
"""They are drawn last, so that a seed still gives the runs that it gave before there were these."""
READ_FAULTS = ["passing-read-error", "lasting-read-errors"]
FLIPS = ["flip-bit", "flip-bit-in-gloo-header", "flip-bit-in-control"]
DIRECTORY_FAULTS = ["wrong-directory", "copied-directory", "swapped-directory"]
"""These are drawn from a generator of their own, for the same reason."""
CUTS_WITH_PAUSES = ["cut-with-brief-pauses"]
"""So is this."""
LOST_DISK_FAULTS = ["lost-holder", "read-only-disk", "dead-leader-disk"]
"""And so are these."""
OTHER_FLAGS = ["standby-with-other-flags"]
"""And this, which has a run to itself because the run remembers the flags."""
MEMORY_FAULTS = ["diverge-in-memory"]
"""And this."""
PASSING_FAULTS = ["lost-address", "lost-large-packets", "rejecting-firewall", "long-etcd-outage"]
"""And these."""
RACK_FAULTS = ["drain", "rolling-replacement", "lost-rack"]
"""And these."""
NOT_ON_ENGINE = {
    "native": {"flip-bit-in-gloo-header"},
    "jax": {"diverge-worker", "diverge-at-step-end", "hang-spare-thread", "hang-transfer-thread"},
}
"""The faults that aim at ports, threads or messages which an engine does not have."""
LAYERED_FAULTS = """hang-spare-thread hang-transfer-thread block-thread diverge-in-trips kill-worker pause-worker
    cut-data-link slow-link longest-brief-pause full-disk failing-disk power-loss-everywhere"""
REWRITE_FAULTS = ["kill-worker", "pause-worker", "cut-data-link", "flip-bit", "kill-machine", "power-loss-everywhere"]
"""These strike each rewritten plan."""
MOVE_FAULTS = ["slow-machine"]
"""Ranks move only once in a while, so each of these has a run to itself."""
BUCKET_FAULTS = ["bucket-outage", "slow-bucket", "lost-answers", "cut-from-bucket", "replace-every-machine"]
NOT_ON_A_BUCKET = {"full-disk", "failing-disk", "stuck-disk", "stalled-save", *READ_FAULTS, *DIRECTORY_FAULTS}
"""These aim at the shards on a machine's disk, or at its run directory."""

Move = list[str]
"""One fault, or two: the second strikes while the run recovers from the first, or lives with it."""


@dataclass(frozen=True)
class Scenario:
    name: str
    layout: str
    moves: list[Move]
    in_bucket: bool = False

    @property
    def workload(self) -> Workload:
        return WORKLOADS[LAYOUTS[self.layout].job]


def draw_scenarios(
    rounds: int, seed: int, only: list[str] | None, layouts: list[str] | None, engine: str = "native"
) -> list[Scenario]:
    """Each round has every kind of fault once, and some pairs. A kind takes turns among the layouts that allow it."""
    draws = random.Random(seed)
    ordinary, layered = ([n for n in layouts or LAYOUTS if LAYOUTS[n].job == job] for job in ("light", "layered"))
    stalling = [name for name in ordinary if LAYOUTS[name].stall_limit_s]
    lone = [name for name in ordinary if LAYOUTS[name].coordinators == 1]
    racked = [name for name in ordinary if LAYOUTS[name].racks]
    shrinking = [name for name in ordinary if LAYOUTS[name].min_workers]
    audited = [name for name in ordinary if LAYOUTS[name].is_audited]
    ordinary = [name for name in ordinary if name not in stalling + lone + racked + audited + shrinking]
    kinds = [kind for kind in INJECTORS if kind not in LATER_FAULTS + LAST_FAULTS + READ_FAULTS + FLIPS]
    kinds = [kind for kind in kinds if kind not in DIRECTORY_FAULTS + MOVE_FAULTS + CUTS_WITH_PAUSES + LOST_DISK_FAULTS]
    kinds = [kind for kind in kinds if kind not in OTHER_FLAGS + PASSING_FAULTS]
    kinds = [kind for kind in kinds if _places([kind], ["single", "local-spare"])]
    moves = _draw_singles(kinds, rounds, only, ordinary, draws)
    for turn in range(rounds * COMBINED_IN_A_ROUND if not only or "combined" in only else 0):
        pair = [draws.choice(BACKGROUND_FAULTS if turn % 4 == 3 else FIRST_FAULTS), draws.choice(SECOND_FAULTS)]
        if places := _places(pair, ordinary):
            moves[draws.choice(places)].append(pair)
    scenarios = _in_runs(str(seed), moves, draws)
    if not only or "combined" in only:
        scenarios += _in_runs(f"{seed}-outage", _draw_outages(rounds, ordinary, draws), draws)
    scenarios += _in_runs(f"{seed}-later", _draw_singles(LATER_FAULTS, rounds, only, ordinary, draws), draws)
    scenarios += _in_runs(str(seed), _draw_singles(LAYERED_FAULTS.split(), rounds, only, layered, draws), draws)
    scenarios += _in_runs(f"{seed}-last", _draw_singles(LAST_FAULTS, rounds, only, ordinary, draws), draws)
    own_draws = random.Random(f"{seed}-read")  # So that no other run changes.
    scenarios += _in_runs(f"{seed}-read", _draw_singles(READ_FAULTS, rounds, only, ordinary, own_draws), own_draws)
    flips = random.Random(f"{seed}-flips")
    scenarios += _in_runs(f"{seed}-flips", _draw_singles(FLIPS, rounds, only, ordinary, flips), flips)
    scenarios += _in_runs(f"{seed}-flips", _draw_singles(FLIPS[:1], rounds, only, layered, flips), flips)
    scenarios += _in_runs(str(seed), _draw_singles(STALL_FAULTS, rounds, only, stalling, draws), draws)
    scenarios += _in_runs(
        str(seed), _draw_singles(LOADED_LINK_FAULTS, rounds, only, [*(layouts or LAYOUTS)], draws), draws
    )
    for name in [name for name in layouts or LAYOUTS if LAYOUTS[name].job in ("rewritten", "staged")]:
        its_draws = random.Random(f"{seed}-{name}")
        scenarios += _in_runs(str(seed), _draw_singles(REWRITE_FAULTS, rounds, only, [name], its_draws), its_draws)
    places = random.Random(f"{seed}-directories")
    scenarios += _in_runs(
        f"{seed}-directories", _draw_singles(DIRECTORY_FAULTS, rounds, only, ordinary, places), places
    )
    if not only or "slow-machine" in only:
        scenarios += _draw_slow_machines(seed, rounds, ordinary)
    cuts = random.Random(f"{seed}-cuts")
    scenarios += _in_runs(f"{seed}-cuts", _draw_singles(CUTS_WITH_PAUSES, rounds, only, ordinary, cuts), cuts)
    disks = random.Random(f"{seed}-disks")
    losses = _draw_singles(LOST_DISK_FAULTS, rounds, only, ordinary + stalling, disks)
    scenarios += _in_runs(f"{seed}-disks", losses, disks)
    flags = random.Random(f"{seed}-flags")
    scenarios += _in_runs(f"{seed}-flags", _draw_singles(OTHER_FLAGS, rounds, only, ordinary, flags), flags)
    memory = random.Random(f"{seed}-memory")
    scenarios += _in_runs(f"{seed}-memory", _draw_singles(MEMORY_FAULTS, rounds, only, layered, memory), memory)
    passing = random.Random(f"{seed}-passing")
    outages = _draw_singles(PASSING_FAULTS, rounds, only, ordinary + lone, passing)
    scenarios += _in_runs(f"{seed}-passing", outages, passing)
    racks = random.Random(f"{seed}-racks")
    scenarios += _in_runs(str(seed), _draw_singles(RACK_FAULTS, rounds, only, racked, racks), racks)
    if audited and (not only or "wrong-bit" in only):
        scenarios += _draw_wrong_bits(seed, rounds)
    if "stall-shared" in stalling:
        scenarios += _draw_bucket_faults(seed, rounds, only)
    room = random.Random(f"{seed}-room")
    tight = _draw_singles(["tight-disks"], rounds, only, [*(layouts or LAYOUTS)], room)
    scenarios += _in_runs(f"{seed}-room", tight, room)
    scenarios += _draw_resizes(seed, rounds, only, shrinking)
    heavy = [name for name in layouts or ([] if only else LAYOUTS) if name in HEAVY_MOVES]
    scenarios += [Scenario(f"{seed}-{name}", name, HEAVY_MOVES[name]) for name in heavy]
    for name in filter(SLOT_MOVES.__contains__, layouts or LAYOUTS):
        moves_of_slots = [move for move in SLOT_MOVES[name] if not only or move[0] in only]
        scenarios.append(Scenario(f"{seed}-{name}", name, moves_of_slots * rounds))
    scenarios = _without(NOT_ON_ENGINE[engine], scenarios)
    return sorted(scenarios, key=lambda scenario: -LAYOUTS[scenario.layout].local_disks)  # The slowest go first.


def draw_for_a_bucket(
    rounds: int, seed: int, only: list[str] | None, layouts: list[str] | None, engine: str = "native"
) -> list[Scenario]:
    """Draws the faults of the layouts that have one run directory, and puts that in a bucket."""
    shared = [name for name in layouts or LAYOUTS if not LAYOUTS[name].local_disks]
    scenarios = _without(NOT_ON_A_BUCKET, draw_scenarios(rounds, seed, only, shared, engine))
    return [replace(scenario, in_bucket=True) for scenario in scenarios]


def _draw_bucket_faults(seed: int, rounds: int, only: list[str] | None) -> list[Scenario]:
    moves = [[kind] for kind in BUCKET_FAULTS if not only or kind in only] * rounds
    runs = _in_runs(f"{seed}-bucket", {"stall-shared": moves}, random.Random(f"{seed}-bucket"))
    return [replace(scenario, in_bucket=True) for scenario in runs]


def _draw_resizes(seed: int, rounds: int, only: list[str] | None, layouts: list[str]) -> list[Scenario]:
    """A second fault strikes as a run shrinks or grows. Shared storage is a bucket in every other round."""
    draws, scenarios = random.Random(f"{seed}-resizes"), []
    for turn, layout in itertools.product(range(rounds), layouts):
        is_local = LAYOUTS[layout].local_disks
        moves = [["lost-machine" if is_local else "split-cluster"], ["lost-machine", draws.choice(SECOND_FAULTS)]]
        moves = [move for move in moves if not only or move[0] in only]
        scenarios.append(Scenario(f"{seed}-{layout}-{turn}", layout, moves, not is_local and turn % 2 == 0))
    return scenarios


def _without(kinds: set[str], scenarios: list[Scenario]) -> list[Scenario]:
    """Leaves out the moves that have any of these faults, and the runs that then have none."""
    kept = [replace(each, moves=list(filter(kinds.isdisjoint, each.moves))) for each in scenarios]
    return [scenario for scenario in kept if scenario.moves]


def _draw_singles(
    kinds: list[str], rounds: int, only: list[str] | None, layouts: list[str], draws: random.Random
) -> dict[str, list[Move]]:
    moves: dict[str, list[Move]] = defaultdict(list)
    for kind in kinds:
        places, first = _places([kind], layouts), draws.randrange(60)
        for turn in range(rounds if places and (not only or kind in only) else 0):
            moves[places[(first + turn) % len(places)]].append([kind])
    return moves


def _draw_slow_machines(seed: int, rounds: int, layouts: list[str]) -> list[Scenario]:
    """In each round one machine gives way undisturbed, and one while a second fault strikes."""
    draws, places = random.Random(f"{seed}-moves"), _places(MOVE_FAULTS, layouts)
    moves = [move for _ in range(rounds) for move in (MOVE_FAULTS, [*MOVE_FAULTS, draws.choice(SECOND_FAULTS)])]
    first = draws.randrange(60)
    return [
        Scenario(f"{seed}-move-{run}", places[(first + run + run // 2) % len(places)], [move])
        for run, move in enumerate(moves if places else [])
    ]


def _draw_wrong_bits(seed: int, rounds: int) -> list[Scenario]:
    """In each round one machine is barred undisturbed, and one while a second fault strikes."""
    seconds = random.Random(f"{seed}-audited").choices(["kill-worker", "pause-worker", "kill-coordinator"], k=rounds)
    return [
        Scenario(f"{seed}-audited-{run}", "audited", [["wrong-bit"], [second], ["wrong-bit", second]])
        for run, second in enumerate(seconds)
    ]


def _draw_outages(rounds: int, layouts: list[str], draws: random.Random) -> dict[str, list[Move]]:
    """All power fails while the run is still recovering from something else."""
    moves: dict[str, list[Move]] = defaultdict(list)
    for _ in range(rounds):
        pair = [draws.choice(BEFORE_AN_OUTAGE), "power-loss-everywhere"]
        if places := _places(pair, layouts):
            moves[draws.choice(places)].append(pair)
    return moves


def _in_runs(prefix: str, moves: dict[str, list[Move]], draws: random.Random) -> list[Scenario]:
    scenarios = []
    for layout, its_moves in moves.items():
        draws.shuffle(its_moves)
        runs = -(-len(its_moves) // MOVES_IN_A_RUN)
        scenarios += [Scenario(f"{prefix}-{layout}-{run}", layout, its_moves[run::runs]) for run in range(runs)]
    return scenarios


def _places(move: Move, layouts: list[str]) -> list[str]:
    return [name for name in layouts if all(INJECTORS[kind][1](LAYOUTS[name]) for kind in move)]
