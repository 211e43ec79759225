"""Faults that are never undone. Each strikes only if it leaves a whole mesh, so the run must get round it by itself."""

import math
from dataclasses import replace

from tests.simulation import faults
from tests.simulation.faults import Strike
from tests.simulation.network import Condition
from tests.simulation.world import Machine, World

FOR_EVER_S = 1e9


def _spoil(world: World, host: Machine, coordinator: Machine | None = None) -> bool:
    """Writes off one machine's workers and another's coordinator, and returns True, if a whole mesh is left."""
    setup = world.setup
    hosts = world.spoiled_hosts | ({host} if host.slots else set())
    coordinators = world.spoiled_coordinators | ({coordinator} & set(world.coordinator_hosts))
    disks_lost = world.oracle.disks_lost + len(hosts - world.spoiled_hosts)
    is_whole = setup.hosts - len(hosts) >= max(math.ceil(setup.ranks / setup.slots), setup.copies or 1)
    if not is_whole or len(coordinators) == setup.num_coordinators or disks_lost >= (setup.copies or math.inf):
        return False
    world.spoiled_hosts, world.spoiled_coordinators, world.oracle.disks_lost = hosts, coordinators, disks_lost
    return True


def _leader(world: World) -> Machine:
    return max(world.coordinator_hosts, key=lambda host: host.coordinator.core.generation if host.coordinator else 0)


def _block_start(strike: Strike, stage: str) -> None:
    if _spoil(strike.world, strike.machine):
        strike.machine.blocked_stage = stage
        faults.kill(strike)


def program_never_arrives(strike: Strike) -> None:
    """Restarts an agent, which can no longer fetch the program."""
    _block_start(strike, "fetch")


def workers_never_start(strike: Strike) -> None:
    """Restarts an agent, whose fork server no longer answers."""
    _block_start(strike, "fork")


def workers_never_load(strike: Strike) -> None:
    """Restarts an agent, whose workers send heartbeats and never finish loading."""
    _block_start(strike, "load")


def data_never_returns(strike: Strike) -> None:
    """Makes every batch raise an error on one machine, as on a spare to which nobody has copied the data."""
    world = strike.world
    has_worked = any(event["host"] == strike.machine.name for event in world.events("worker_started"))
    if world.events("step") and not has_worked and _spoil(world, strike.machine):
        strike.machine.has_data = False


def machine_never_returns(strike: Strike) -> None:
    """Cuts a machine's power."""
    if _spoil(strike.world, strike.machine, strike.machine):
        faults.power_loss(replace(strike, lasts_s=FOR_EVER_S))


def disk_never_answers(strike: Strike) -> None:
    """Holds up every write of a machine."""
    if _spoil(strike.world, strike.machine, strike.machine):
        faults.stuck_disk(replace(strike, lasts_s=FOR_EVER_S))


def leader_loses_one_machine(strike: Strike) -> None:
    """Cuts the link between the leader and one machine, which the standbys still reach."""
    world, leader = strike.world, _leader(strike.world)
    if leader is not strike.machine and _spoil(world, leader, leader):
        ends = leader.name, strike.machine.name
        faults.isolate(
            replace(strike, lasts_s=FOR_EVER_S), Condition(*ends, cut=True), Condition(*ends[::-1], cut=True)
        )


def leader_loses_all_machines(strike: Strike) -> None:
    """Cuts the leader off from every other machine, but not from the log."""
    world, leader = strike.world, _leader(strike.world)
    if _spoil(world, leader, leader):
        pairs = [pair for other in world.machines for pair in ((leader.name, other), (other, leader.name))]
        faults.isolate(replace(strike, lasts_s=FOR_EVER_S), *(Condition(*pair, cut=True) for pair in pairs))
