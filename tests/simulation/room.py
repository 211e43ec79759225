"""Schedules on disks of the documented size, with saves that are slower than the commit interval and one slow sender.

Besides the usual promises, a whole mesh must go on committing, and no disk may keep a save that no commit can name.
"""

from random import Random

import numpy as np

from meshcut.commits.shards import shard_file
from tests.simulation import faults
from tests.simulation.agent import AgentProcess
from tests.simulation.children import WorkerProcess
from tests.simulation.coordinator import CoordinatorProcess
from tests.simulation.oracle import Violation
from tests.simulation.schedules import DRAIN_S, Fault, Nemesis, Report
from tests.simulation.world import Setup, World

COMMIT_WITHIN_S = 90.0
MENU = [
    (faults.kill, (WorkerProcess, AgentProcess, CoordinatorProcess)),
    (faults.power_loss, (AgentProcess,)),
    (faults.pause_machine, (AgentProcess,)),
    (faults.stop, (AgentProcess, CoordinatorProcess)),
    (faults.full_disk, (AgentProcess,)),
]


def save_bytes(world: World) -> int:
    """Returns what a save takes on each disk, if all machines have as many ranks."""
    setup, blocks = world.setup, [np.zeros(1, np.uint32)]
    _, content = shard_file.encode(*zip(*world.schema.cut(setup.ranks - 1, blocks), strict=True))
    return sum(map(len, content)) * (setup.slots * setup.copies if setup.copies else setup.ranks)


def limit_disks(world: World, saves: float | None = None) -> None:
    """Gives every disk room for this many saves, or by default for as many as the manual asks for."""
    documented = 4 if world.setup.keep == "auto" else world.setup.keep + 2
    for disk in world.disks:
        disk.capacity = int((saves or documented + 0.2) * save_bytes(world))


def slow_down(world: World, write_s: float, send_s: float) -> None:
    """Makes all saves slow, and the first host's copies four times slower still."""
    for machine in world.machines.values():
        machine.write_s, machine.send_s = write_s, send_s * (4 if machine.name == "host0" else 1)


def strays(world: World) -> dict[str, list]:
    """Returns the saves before the latest commit that are on some disk although no commit names them."""
    log = world.open_log()
    kept = {save for commit in log.commits for save in commit.saves}
    found = {name: machine.open_shards().saves() for name, machine in world.machines.items() if machine.slots}
    before = log.commits[-2].save if len(log.commits) > 1 else log.latest.save  # The last deletion may be under way.
    retired = log.retained.oldest
    listed = {
        name: [one for one in saves if retired < one < before and one not in kept] for name, saves in found.items()
    }
    return {name: saves for name, saves in listed.items() if saves}


def draw_room(seed: int) -> tuple[Setup, list[Fault]]:
    """Draws an endless run, and faults that move ranks and copies about."""
    random = Random(f"room {seed}")
    needed, slots = random.choice([(2, 1), (3, 1), (3, 1), (4, 1), (3, 2)])
    setup = Setup(
        ranks=needed * slots,
        hosts=needed + random.choice((0, 0, 1, 2)),
        slots=slots,
        coordinators_have_workers=random.random() < 0.5,
        copies=random.choice((None, 2, 2, 2)),
        last_step=10_000,
        commit_every=random.choice((1, 2, None)),
        keep=random.choice((1, 2, 4, "auto")),
        step_s=0.6,
        tick_s=0.25,
        drain_s=DRAIN_S,
        fill_s=random.choice((None, 0.003)),
    )
    drawn = random.choices(MENU + [(faults.drain, (AgentProcess,))] * 2 * bool(setup.copies), k=random.randint(1, 4))
    return setup, [Fault(*each, random.uniform(0.1, 12), random.uniform(2, 20)) for each in drawn]


def play_room_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Plays what `draw_room` draws, and then requires four commits in a row with no failed save."""
    (setup, schedule), random = draw_room(seed), Random(f"rates {seed}")
    with World(setup, seed) as world:
        world.history = [] if history is None else history
        limit_disks(world)
        slow_down(world, *random.choice([(0, 0), (1.5, 0), (0.5, 0.5)]))
        nemesis = Nemesis(world, schedule)
        while not nemesis.is_done or world.kernel.now < nemesis.all_alive_at:
            world.run(1.0)
        calm_from, calm_at = len(world.history), world.kernel.now
        while _outcomes_of_saves(world.history[calm_from:])[-4:] != ["commit"] * 4:
            world.run(1.0)
            if world.kernel.now - calm_at > COMMIT_WITHIN_S:
                raise Violation("room", f"a whole mesh has not gone on committing: {world.history[-3:]}")
        if found := strays(world):
            raise Violation("room", f"no commit names {found}")
    return Report(world.history, world.kernel.now, world.writes, world.oracle.slowest_abort_s, nemesis.struck)


def _outcomes_of_saves(history: list[dict]) -> list[str]:
    return [event["event"] for event in history if event["event"] in ("commit", "save_failed")]
