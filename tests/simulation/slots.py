"""Schedules in which the workers have slots, and the faults that strike slots. oracle.py has the invariants."""

from dataclasses import replace
from random import Random

from tests.simulation import faults, schedules, stops
from tests.simulation.agent import AgentProcess
from tests.simulation.children import WorkerProcess
from tests.simulation.coordinator import CoordinatorProcess
from tests.simulation.faults import Strike
from tests.simulation.schedules import Fault, Report
from tests.simulation.world import Setup


def _spoil(strike: Strike, change) -> None:
    """Changes one of the victim's files, and kills a worker or the leader, so that the slots are needed."""
    world = strike.world
    if files := sorted(name for name, file in strike.victim.slot_files.items() if file):
        world.slots_spoiled = True
        change(strike.victim.slot_files, world.random.choice(files))
    needed = [*world.running_workers(), *(host.coordinator for host in world.coordinator_hosts if host.coordinator)]
    if alive := [process for process in needed if process.alive]:
        faults.kill(Strike(world, world.random.choice(alive), 0.0))


def torn_slots(strike: Strike) -> None:
    """Flips a bit in both of a worker's slots."""
    _spoil(strike, lambda files, name: files[name].update({index: bits ^ 16 for index, bits in files[name].items()}))


def stale_slots(strike: Strike) -> None:
    """Swaps a worker's slots, so that each holds a whole step, and not the one that its label names."""
    _spoil(strike, lambda files, name: files[name].update({1 - index: bits for index, bits in files[name].items()}))


def mixed_slots(strike: Strike) -> None:
    """Gives a worker's file the slots of another's, which are of the same steps and of another rank."""
    agents = [each.agent for each in strike.world.machines.values() if each.agent not in (None, strike.victim)]
    others = [file for agent in agents for file in agent.slot_files.values() if file] or [{}]
    _spoil(strike, lambda files, name: files[name].update(strike.world.random.choice(others)))


def missing_slots(strike: Strike) -> None:
    """Empties a worker's file."""
    _spoil(strike, lambda files, name: files[name].clear())


SPOILERS = (torn_slots, stale_slots, mixed_slots, missing_slots)
DRAWS = (
    schedules.draw,
    schedules.draw,
    schedules.draw_audited,
    schedules.draw_frozen,
    schedules.draw_drains,
    schedules.draw_lasting,
    schedules.draw_spares,
    stops.draw_stops,
)


def draw_slots(seed: int, draws: tuple = DRAWS) -> tuple[Setup, list[Fault]]:
    """Like each of `draws` in turn, with slots and rarer commits. Kills and spoiled slots are added to the faults."""
    draw, random = draws[seed % len(draws)], Random(f"slots {seed}")
    setup, schedule = draw(seed // len(draws))
    setup = replace(setup, fill_s=random.choice((0.001, 0.003, 0.02)), commit_every=random.choice((3, 5, 500, None)))
    if draw is stops.draw_stops:
        return setup, schedule
    for _ in range(random.randint(1, 3)):
        kind = random.choice((faults.kill,) * 4 + SPOILERS)
        victims = random.choice([(WorkerProcess,), (CoordinatorProcess,)]) if kind is faults.kill else (AgentProcess,)
        after_s = random.uniform(0, random.choice((0.1, 1, 4 * setup.step_s, 4 * setup.step_s)))
        schedule.insert(random.randint(0, len(schedule)), Fault(kind, victims, 0.0, after_s))
    return replace(setup, last_step=setup.last_step + (0 if setup.periods else 4)), schedule


def draw_driven_slots(seed: int) -> tuple[Setup, list[Fault]]:
    """The same for a run that a caller drives."""
    return draw_slots(seed, (schedules.draw_driven,))


def draw_partners(seed: int) -> tuple[Setup, list[Fault]]:
    """Like `draw_slots`, with copies that are quick or slow, a spare, and machines or agents that are lost."""
    (setup, schedule), random = draw_slots(seed), Random(f"partners {seed}")
    setup = replace(setup, fill_s=0.001, commit_every=500, copy_s=setup.step_s * random.choice((0.05, 0.5, 0.9, 3)))
    for _ in range(random.randint(1, 3) if setup.attended else 0):
        kind, after_s = random.choice((faults.kill, faults.power_loss, faults.partition)), random.uniform(0, 1)
        schedule.insert(random.randint(0, len(schedule)), Fault(kind, (AgentProcess,), 8.0, after_s + 6 * setup.step_s))
    return replace(setup, last_step=setup.last_step + (0 if setup.periods else 12)), schedule


def play_partners_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Plays what `draw_partners` draws."""
    setup, schedule = draw_partners(seed)
    return (schedules.play if setup.attended else stops.play_stop)(setup, schedule, seed, history)


def play_driven_slots_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Plays what `draw_driven_slots` draws."""
    return schedules.play(*draw_driven_slots(seed), seed, history)


def play_slots_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Plays what `draw_slots` draws."""
    setup, schedule = draw_slots(seed)
    return (schedules.play if setup.attended else stops.play_stop)(setup, schedule, seed, history)
