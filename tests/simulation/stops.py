"""Schedules that end with a signal, among faults, and the invariants of coordinator/stopping.py."""

from dataclasses import replace
from random import Random

from meshcut.runtime.os.supervisor import LEADERS_WAKE_S
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator.stopping import LIMITS_OF_A_STOP
from meshcut.runtime.protocol.messages import Outcome
from tests.simulation import faults
from tests.simulation.agent import AgentProcess
from tests.simulation.children import LoaderProcess
from tests.simulation.coordinator import CoordinatorProcess
from tests.simulation.kernel import Process
from tests.simulation.oracle import Violation
from tests.simulation.schedules import ANY, Fault, Nemesis, Report, draw
from tests.simulation.world import Machine, Setup, World

SUPERVISE_EVERY_S = 0.05
SIGNALS = ("stop", "stop all", "hand-over", "hand over all")
"""To the leader's command alone, or to every machine's, as from Slurm and from `submit --hosts`."""


class SignalledWorld(World):
    """A command that has had a signal passes it on to each process that it restarts, as supervisor.py does."""

    def __init__(self, setup: Setup, seed: int = 0) -> None:
        super().__init__(setup, seed)
        self.signalled: dict[Machine, bool] = {}
        """The commands that have yet to end, and whether each hands over."""
        self.must_save_all = False
        """Whether the faults are so mild that a stop has no excuse."""
        self.have_led: set[Machine] = set()
        """The signalled commands that were the leader's."""
        self._told: set[Process] = set()
        self._seen: dict[Machine, int] = {}
        self.run(0.15)
        self._first = {process for machine in self.machines.values() for process in machine.processes}

    @property
    def furthest(self) -> int:
        return max((event["step"] for event in self.events("step")), default=0)

    @property
    def committed(self) -> int:
        return latest.step if (latest := self.open_log().latest) else 0

    def signal(self, kind: str, to: Machine | None = None) -> None:
        one = to or self.last_leader or self.coordinator_hosts[0]
        machines = self.machines.values() if kind.endswith("all") else [one]
        self.signalled = {machine: kind.startswith("hand") for machine in machines if machine.powered}
        self.have_led = set(filter(self._is_leaders, self.signalled))
        self.record("signal", {"kind": kind})
        self._supervise()

    def _is_leaders(self, machine: Machine) -> bool:
        leads = machine.coordinator and machine.coordinator.alive and machine.coordinator.core.generation
        return bool(leads) or self.kernel.now - self.leader_died_at.get(machine, -LEADERS_WAKE_S) < LEADERS_WAKE_S

    def _supervise(self) -> None:
        for machine, hands_over in list(self.signalled.items()):
            if not machine.powered or (machine.coordinator_index is None and not machine.slots):
                del self.signalled[machine]
                continue
            is_agents_turn = not hands_over or machine.coordinator_index is None
            for process in filter(None, (machine.coordinator, machine.agent if is_agents_turn else None)):
                if process.alive and process not in self._told:
                    self._told.add(process)
                    self._seen[machine] = self.furthest
                    stop = s.Stop(hands_over, self.furthest, process not in self._first, machine in self.have_led)
                    process.later(0, process.feed, stop)
        self.operator.later(SUPERVISE_EVERY_S, self._supervise)

    def concluded(self, coordinator: CoordinatorProcess, outcome: Outcome) -> None:
        super().concluded(coordinator, outcome)
        machine, has_led = coordinator.machine, bool(coordinator.core.generation)
        machine.coordinator_index = None
        if outcome != Outcome() and not self.signalled.get(machine):  # The command ends, and its agent with it.
            machine.slots = 0
            if machine.agent and machine.agent.alive:
                self.operator.later(1.0, machine.agent.kill)
        if self.must_save_all and (outcome.error or (outcome.unsaved or 0) > self.committed):
            raise Violation("no needless loss", f"{machine.name} has ended with {outcome}")
        owed = self.furthest if self.must_save_all else self._seen.get(machine, 0)
        if has_led and not (outcome.error or outcome.unsaved) and self.committed < owed:
            raise Violation("no silent loss", f"{machine.name} has ended well at step {self.committed}, not {owed}")

    def agent_quit(self, agent: AgentProcess, quit: s.Quit) -> None:
        super().agent_quit(agent, quit)
        agent.machine.slots = 0


def draw_stops(seed: int) -> tuple[Setup, list[Fault]]:
    """Like `draw`, for a run that is far from its end. With odd seeds, processes are only killed and soon back."""
    (setup, schedule), random = draw(seed), Random(f"stops {seed}")
    setup = replace(setup, last_step=10_000, commit_every=random.choice((2, 5, 500, None)), attended=False)
    if seed % 2:
        victims = random.choices([ANY, (CoordinatorProcess,), (*ANY, LoaderProcess)], k=2)
        first_s = random.uniform(2, 12) * setup.step_s
        gaps_s = first_s, random.uniform(0, random.choice((0.3, 3, 10)))
        schedule = [Fault(faults.kill, *each) for each in zip(victims, (0.0, 0.0), gaps_s, strict=True)]
    return setup, [fault for fault in schedule if fault.kind is not faults.stop]


def play_stop(setup: Setup, schedule: list[Fault], seed: int, history: list[dict] | None = None) -> Report:
    """Plays a schedule, and sends a signal at about the time of one of its faults."""
    random, world = Random(f"signal {seed}"), SignalledWorld(setup, seed)
    world.history = [] if history is None else history
    world.must_save_all = all(fault.kind is faults.kill for fault in schedule) and len(schedule) <= 2
    nemesis, kind = Nemesis(world, schedule), random.choice(SIGNALS)
    near_s = sum(fault.after_s for fault in schedule[: random.randint(1, max(len(schedule), 1))])
    with world:
        world.run(max(near_s + random.uniform(-1, 1) * random.choice((0.05, 1, 6)), 0.2))
        world.signal(kind)
        signalled_at, replay_s = world.kernel.now, 3 * (world.furthest + 5) * setup.step_s
        while any(machine.coordinator_index is not None for machine in world.signalled):
            world.run(0.25)
            allowed_s = (LIMITS_OF_A_STOP + 1) * setup.stall_limit_s + replay_s
            if nemesis.is_done and world.kernel.now > max(nemesis.all_alive_at, signalled_at) + allowed_s:
                raise Violation("every wait has a deadline", f"the {kind} is not over after {allowed_s:.0f} s")
        ends_run = kind.endswith("all") or (kind == "stop" and world.have_led)
        if world.must_save_all and ends_run:
            world.run(3 * setup.step_s + 1)  # A standby that trained on would show by now.
        if world.must_save_all and ends_run and world.committed < world.furthest:
            raise Violation("the debt outlives its leader", f"all have left at step {world.committed}")
    return Report(world.history, world.kernel.now, world.writes, world.oracle.slowest_abort_s, nemesis.struck)


def play_stop_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Plays what `draw_stops` draws."""
    return play_stop(*draw_stops(seed), seed, history)
