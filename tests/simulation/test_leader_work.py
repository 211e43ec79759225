"""A coordinator's work for a message is the same at any size, and that for a second grows only as the machines do."""

import statistics
from collections.abc import Callable, Iterator
from contextlib import closing

import pytest

from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.coordinator.machine import Coordinator
from tests.simulation import faults
from tests.simulation.faults import Strike
from tests.simulation.work import Charge
from tests.simulation.world import Setup, World

FEW, MANY = 32, 128
SLACK = 1.1
"""The two sizes' statuses come in other orders, so their counts are not quite in proportion."""
PHASE_S = 4.0
LONGEST_WAIT_S = 0.5


def charges_by_phase(machines: int) -> Iterator[tuple[str, list[Charge]]]:
    """Plays a run with local disks, a spare and a standby, and yields what each phase cost the coordinators."""
    setup = Setup(
        ranks=2 * machines,
        hosts=machines + 1,
        num_coordinators=2,
        copies=2,
        commit_every=2,
        step_s=1.0,
        is_metered=True,
    )
    with World(setup) as world:
        hosts = list(world.machines.values())[: setup.hosts]

        def phase(name: str, begin: Callable[[], object], shown_by: str) -> tuple[str, list[Charge]]:
            began_at, before = world.kernel.now, len(world.events(shown_by))
            begin()
            world.run(PHASE_S)
            assert len(world.events(shown_by)) > before, f"{machines} machines had no `{shown_by}` while {name}"
            meters = (host.coordinator.meter for host in world.coordinator_hosts)
            return name, [charge for meter in meters for charge in meter.charges if charge.time >= began_at]

        def strike(kind: Callable[[Strike], None], victims: list) -> Callable[[], object]:
            return lambda: [kind(Strike(world, victim, 1000)) for victim in victims]

        yield phase("waiting for machines", lambda: [host.power_off() for host in hosts[-2:]], "waiting")
        yield phase("starting", lambda: [host.power_on() for host in hosts[-2:]], "step")
        yield phase("training", lambda: None, "commit")
        yield phase(
            "replacing a quarter of the agents", strike(faults.kill, [host.agent for host in hosts[::4]]), "resume"
        )
        yield phase("settling", lambda: None, "commit")
        leader = next(host.coordinator for host in world.coordinator_hosts if host.coordinator.core.generation)
        yield phase("changing the leader", strike(faults.kill, [leader]), "resume")
        yield phase("draining all machines", strike(faults.stop, [host.agent for host in hosts]), "commit")


def assert_in_proportion(name: str, few: list[Charge], many: list[Charge]) -> None:
    def usual_status(charges: list[Charge]) -> float:
        return statistics.median(charge.own_lines for charge in charges if charge.kind is m.Status)

    assert usual_status(many) <= SLACK * usual_status(few), f"a status costs more while {name}"
    few_lines, many_lines = (sum(charge.lines for charge in charges) for charges in (few, many))
    assert many_lines / MANY <= SLACK * few_lines / FEW, f"a machine costs more while {name}"
    assert max(charge.waited_s for charge in many) < LONGEST_WAIT_S, name


def test_the_work_grows_only_as_the_machines_do():
    for (name, few), (_, many) in zip(charges_by_phase(FEW), charges_by_phase(MANY), strict=True):
        assert_in_proportion(name, few, many)


@pytest.mark.parametrize(("method", "message"), [("_hear", "a status costs"), ("_tick", "a machine costs")])
def test_a_needless_look_at_all_machines_is_caught(monkeypatch, method, message):
    original = getattr(Coordinator, method)

    def wasteful(self, *arguments):
        for _ in arguments or self._membership.members:  # Once for a status, and for each machine in a tick.
            assert self._membership.working is not None
        original(self, *arguments)

    monkeypatch.setattr(Coordinator, method, wasteful)
    with closing(charges_by_phase(FEW)) as few, closing(charges_by_phase(MANY)) as many:
        (name, few_charges), (_, many_charges) = next(few), next(many)
    with pytest.raises(AssertionError, match=message):
        assert_in_proportion(name, few_charges, many_charges)
