"""The faults that the simulator can inject. Each is a function of a Strike, and undoes itself after `lasts_s`."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace

from meshcut import commits
from meshcut.runtime.config import ADMISSION
from meshcut.runtime.protocol import events as s
from tests.commits.support import Node
from tests.simulation.agent import AgentProcess
from tests.simulation.children import ChildProcess, WorkerProcess
from tests.simulation.coordinator import CoordinatorProcess
from tests.simulation.kernel import Process
from tests.simulation.network import Condition
from tests.simulation.oracle import ABORT_WITHIN_S
from tests.simulation.world import Machine, World

REPLACED_AFTER_S = 5.5
"""A command kills its coordinator or agent when that has been paused for this long, unless it is paused too."""
CANNOT_SAVE = "Cannot save step"


@dataclass
class Strike:
    """One injection of a fault: its victim and its duration."""

    world: World
    victim: Process
    lasts_s: float

    @property
    def machine(self) -> Machine:
        return self.victim.machine

    def undo(self, action: Callable, *arguments) -> None:
        """Schedules the action that ends the fault."""
        self.world.operator.later(self.lasts_s, action, *arguments)

    def must_abort(self, processes: list[Process], permanent: bool = False) -> None:
        """Tells the oracle that the generations which need these processes must abort. Call it before harming them."""
        if permanent or self.lasts_s >= ABORT_WITHIN_S:
            for generation in sorted(
                {generation for process in processes for generation in _generations_needing(process)}
            ):
                self.world.oracle.expect_abort(generation, f"the fault at {self.world.kernel.now:.2f} s")

    def impose(self, *conditions: Condition) -> None:
        """Puts network conditions in force for the fault's duration."""
        for condition in conditions:
            self.world.network.conditions.append(condition)
            self.undo(self.world.network.conditions.remove, condition)
        if self.world.setup.copies:
            self.world.excuses.add(CANNOT_SAVE)

    def cut(self, source: str | None, target: str | None) -> Condition:
        """Returns a condition that cuts traffic, and either drops it or delivers it when the fault ends."""
        held = self.world.random.random() < 0.5
        return Condition(source, target, cut=True, held_until=self.world.kernel.now + self.lasts_s if held else None)


def _generations_needing(process: Process) -> list[int]:
    match process:
        case WorkerProcess() if process.generation:
            return [process.generation]
        case AgentProcess():
            return [worker.generation for worker in process.workers if worker.generation]
        case CoordinatorProcess() if process.core.generation:
            return [process.core.generation]
    return []


# Processes.


def kill(strike: Strike) -> None:
    """Kills a process. Its supervisor or agent starts another."""
    strike.must_abort([strike.victim], permanent=True)
    strike.victim.kill()
    strike.machine.start_soon()


def pause(strike: Strike) -> None:
    """Pauses a process. Its supervisor may replace it before it wakes."""
    victim = strike.victim

    def start_another() -> None:
        if victim.alive and not strike.machine.pauses:
            victim.kill()
            strike.machine.start_soon()

    strike.must_abort([victim])
    victim.pause()
    strike.undo(victim.wake)
    is_supervised = not isinstance(victim, ChildProcess) and strike.world.random.random() < 0.5
    if strike.lasts_s > REPLACED_AFTER_S and is_supervised:
        strike.world.operator.later(REPLACED_AFTER_S, start_another)


def hang(strike: Strike) -> None:
    """Hangs a worker's compute thread, while its heartbeats go on."""
    worker = strike.victim

    def recover() -> None:
        worker.hangs -= 1
        worker.thread.unpark()

    strike.must_abort([worker])
    worker.hangs += 1
    strike.undo(recover)


def hang_saver(strike: Strike) -> None:
    """Stops the thread that saves, outside any disk call. That is a hang even if no save is due."""
    strike.must_abort([strike.victim])
    _count_up(strike, strike.victim, "saver_hangs", 1)


def diverge(strike: Strike) -> None:
    """Makes a worker leave out a message in its next step."""
    strike.victim.diverges = True


def stop(strike: Strike) -> None:
    """Sends SIGTERM to a command. The user starts it again."""
    strike.world.excuses |= {"stopped", "before stopping", "Cannot write to the commit log"}
    strike.victim.later(0, strike.victim.feed, s.Stop())


def drain(strike: Strike) -> None:
    """Sends SIGTERM to an agent. Its disk is deleted if it leaves with no warning, and a new machine takes its name."""
    strike.victim.is_being_replaced = True
    stop(strike)


def drain_all(strike: Strike) -> None:
    """Drains every machine that has running workers at once, as in a pre-emption."""
    for machine in dict.fromkeys(worker.machine for worker in strike.world.running_workers()):
        drain(replace(strike, victim=machine.agent))


def rolling_replacement(strike: Strike) -> None:
    """Drains one machine after another, each as soon as the one before it has left, as in a node pool's upgrade."""
    world = strike.world
    waiting = [machine for machine in world.machines.values() if machine.slots]

    def go_on(last: AgentProcess | None = None) -> None:
        if not (last and last.alive) and waiting and (agent := waiting[0].agent) and agent.alive:
            waiting.pop(0)
            drain(replace(strike, victim=(last := agent)))
        if waiting:
            world.operator.later(0.05, go_on, last)

    go_on()


def standby_with_other_flags(strike: Strike) -> None:
    """Starts a coordinator's command again with other flags, which the run then remembers. The others run on."""
    world = strike.world
    keep, commit_every = world.random.choice((None, 3)), world.random.choice((1, 2))
    world.setup = replace(world.setup, keep=keep, commit_every=commit_every)
    restart_command(strike)


def restart_command(strike: Strike) -> None:
    """Kills a coordinator, and has its new command record the policy of its flags."""
    world, command = strike.world, Process(strike.machine.clock)
    command.machine = strike.machine

    def record_run() -> None:
        with suppress(commits.LogUnavailable, commits.Fenced):
            log = world.open_log()
            log.begin_generation(ADMISSION)
            log.record_run(world.run_record())

    command.start_thread(record_run)
    kill(strike)


def read_status(strike: Strike) -> None:
    """Reads the log, as `meshcut status` does. That is no fault, but the commit that it sees must never be lost."""
    world, reader = strike.world, Process(strike.machine.clock)
    reader.machine = strike.machine

    def read() -> None:
        with suppress(commits.LogUnavailable):
            if latest := world.open_log().latest:
                world.operator.later(0, world.oracle.committed, latest.step, latest.digest)

    reader.start_thread(read)


# Machines.


def pause_machine(strike: Strike) -> None:
    """Pauses every process of a machine."""
    machine, processes = strike.machine, strike.machine.processes

    def wake() -> None:
        machine.pauses -= 1
        for process in processes:
            process.wake()
        machine.start()

    strike.must_abort(processes)
    machine.pauses += 1
    for process in processes:
        process.pause()
    strike.undo(wake)


def power_loss(strike: Strike) -> None:
    """Cuts one machine's power. A shared file system is on another machine, and loses nothing."""
    _cut_power(strike, [strike.machine], [] if strike.world.shared_disk else [strike.machine.disk])


def power_loss_everywhere(strike: Strike) -> None:
    """Cuts the power of all machines and disks."""
    _cut_power(strike, list(strike.world.machines.values()), strike.world.disks)


def outage_of_all_that_work(strike: Strike) -> None:
    """Cuts the power of the machines that have ranks. If spares take those meanwhile, they come back as spares."""
    working = {worker.machine for worker in strike.world.running_workers()}
    machines = [machine for machine in strike.world.machines.values() if machine in working]
    _cut_power(strike, machines, [machine.disk for machine in machines])


def _cut_power(strike: Strike, machines: list[Machine], disks: list) -> None:
    random = strike.world.random
    strike.must_abort([process for machine in machines for process in machine.processes], permanent=True)
    for machine in machines:
        machine.power_off()
        strike.undo(machine.power_on)
    for disk in disks:
        chance = random.choice((0.0, 0.5))
        disk.restart(lambda chance=chance: random.random() < chance)


def _replace_disk(strike: Strike, content: Callable[[], Node]) -> None:
    """Cuts the power and swaps the disk's content, unless that would lose more disks than the promise allows."""
    world = strike.world
    power_loss(strike)
    if world.oracle.disks_lost < (world.setup.copies or 1) - 1:
        world.oracle.disks_lost += 1
        strike.machine.disk.root = content()


def empty_disk(strike: Strike) -> None:
    """Brings a machine back with an empty disk."""
    _replace_disk(strike, lambda: Node({}))


def lose_rack(strike: Strike) -> None:
    """Brings every machine of a failure domain back with an empty disk, unless the promise allows no further loss."""
    world = strike.world
    rack = [one for one in world.machines.values() if one.failure_domain == strike.machine.failure_domain]
    _cut_power(strike, rack, [machine.disk for machine in rack])
    if world.oracle.disks_lost < (world.setup.copies or 1) - 1:
        world.oracle.disks_lost += 1
        for machine in rack:
            machine.disk.root = Node({})


def old_disk(strike: Strike) -> None:
    """Brings a machine back with its disk as it was a few seconds earlier."""
    backup = strike.machine.disk.backup()
    strike.world.operator.later(strike.world.random.uniform(0.5, 4), _replace_disk, strike, lambda: backup)


def corrupt_disk(strike: Strike) -> None:
    """Brings a machine back with a bit flipped in every file."""

    def corrupted() -> Node:
        for file in strike.machine.disk.files():
            if file.now:
                file.now[strike.world.random.randrange(len(file.now))] ^= 1
        return strike.machine.disk.backup()

    _replace_disk(strike, corrupted)


def full_disk(strike: Strike) -> None:
    """Makes writes fail for lack of space."""
    _count_up(strike, strike.machine.disk, "full", 1)
    strike.world.excuses.add(CANNOT_SAVE)


def read_only_disk(strike: Strike) -> None:
    """Makes every change to the disk fail, as ext4 does after an error."""
    _count_up(strike, strike.machine.disk, "read_only", 1)
    strike.world.excuses.add(CANNOT_SAVE)


def dead_leader_disk(strike: Strike) -> None:
    """Makes even reads fail, on the disk of the leader's machine."""
    hosts = strike.world.coordinator_hosts
    leader = max(hosts, key=lambda host: host.coordinator.core.generation if host.coordinator else 0)
    _count_up(strike, leader.disk, "dead", 1)
    strike.world.excuses.add(CANNOT_SAVE)


def lose_holder(strike: Strike) -> None:
    """Empties a machine's disk as soon as it has reported a save, while another disk is slow."""
    world, until = strike.world, strike.world.kernel.now + strike.lasts_s

    def strike_once_saved() -> None:
        if (agent := strike.machine.agent) and agent.alive and agent.core._uplink.status.saves:
            empty_disk(strike)
        elif world.kernel.now < until:
            world.operator.later(0.01, strike_once_saved)

    _count_up(
        strike, world.random.choice([disk for disk in world.disks if disk is not strike.machine.disk]), "slow_s", 1
    )
    strike_once_saved()


def slow_disk(strike: Strike) -> None:
    """Makes syncs take seconds."""
    _count_up(strike, strike.machine.disk, "slow_s", strike.world.random.choice((0.5, 2.0, 6.0)))


def stuck_disk(strike: Strike) -> None:
    """No write of this machine returns until the fault is undone."""
    _count_up(strike, strike.machine, "disk_stalls", 1)


def etcd_down(strike: Strike) -> None:
    """Makes etcd stop answering."""
    _count_up(strike, strike.world.etcd, "down", 1)


def slow_etcd(strike: Strike) -> None:
    """Delays etcd's writes, possibly until after their client has given up."""
    _count_up(strike, strike.world.etcd, "slow_s", strike.world.random.choice((2.0, 12.0)))


def _count_up(strike: Strike, part: object, name: str, amount: float) -> None:
    setattr(part, name, getattr(part, name) + amount)
    strike.undo(lambda: setattr(part, name, getattr(part, name) - amount))


# The network.


def cut_data_link(strike: Strike) -> None:
    """Cuts a machine's links between workers, but not those to the coordinators."""
    strike.must_abort([strike.machine.agent])
    strike.world.data_plane.cut(strike.machine, strike.world.kernel.now)
    strike.undo(strike.world.data_plane.mend, strike.machine)


def partition(strike: Strike) -> None:
    """Cuts a machine off in both directions."""
    isolate(strike, strike.cut(strike.machine.name, None), strike.cut(None, strike.machine.name))
    if strike.machine.agent and strike.world.setup.ranks > strike.machine.slots:
        cut_data_link(strike)


def one_way_partition(strike: Strike) -> None:
    """Cuts either all that a machine sends or all that it receives."""
    name = strike.machine.name
    isolate(strike, strike.cut(*strike.world.random.choice([(name, None), (None, name)])))


def cut_one_link(strike: Strike) -> None:
    """Cuts what a machine sends to one other machine, or to etcd."""
    other = strike.world.random.choice([*strike.world.machines, "etcd"])
    isolate(strike, strike.cut(strike.machine.name, other))


def isolate(strike: Strike, *cuts: Condition) -> None:
    """Imposes the cuts, and requires an abort if they part a running worker from its leader."""
    world = strike.world
    leaders = {host.coordinator.core.generation: host.name for host in world.coordinator_hosts if host.coordinator}
    parted = [
        worker
        for worker in world.running_workers()
        if (leader := leaders.get(worker.generation))
        and any(cut.applies(worker.machine.name, leader) or cut.applies(leader, worker.machine.name) for cut in cuts)
    ]
    strike.must_abort(parted)
    strike.impose(*cuts)


def slow_link(strike: Strike) -> None:
    """Delays a machine's messages in one direction."""
    name, random = strike.machine.name, strike.world.random
    strike.impose(Condition(*random.choice([(name, None), (None, name)]), delay_s=random.uniform(0.2, 4.4)))


def lossy_network(strike: Strike) -> None:
    """Loses, duplicates and reorders messages."""
    random = strike.world.random
    source = random.choice([strike.machine.name, None])
    strike.impose(Condition(source, None, jitter_s=random.choice((0.1, 1.0, 4.0)), loss=random.uniform(0.05, 0.6)))


def failed_write(strike: Strike) -> None:
    """Makes the write or sync at which it strikes return an error. In etcd, that write may take effect all the same."""
    strike.world.excuses.add(CANNOT_SAVE)


def wrong_bit(strike: Strike) -> None:
    """The victim's machine soon gets one bit wrong. If other faults keep the spare away just then, the command ends."""
    world, machine = strike.world, strike.victim.machine
    place, usual = world.random.choice(["message", "result", "result", "snapshot"]), machine.flips
    world.excuses.add("No spare can take its place")

    def flips(where: str, rank: int, step: int) -> int:
        if where != place or world.random.random() < 0.5:
            return 0
        machine.flips = usual
        return 1 << world.random.randrange(31)

    machine.flips = flips
