"""Replication between simulated local disks. Choosing sources, verifying and writing are real, but sockets are not."""

import contextlib
import contextvars
from collections.abc import Iterator
from typing import TYPE_CHECKING

import greenlet
from msgspec.structs import replace

from meshcut import rpc
from meshcut.commits import Checkpoint, Commit, CommitLog, CopyService, Machine, Placement, Save
from meshcut.commits.failures import BadCopy, CopyRefused, SaveFailed, Unreachable, UnreadableCopy
from meshcut.commits.replication.hand_over import hand_over, held_shards
from meshcut.commits.replication.recount import Answer
from meshcut.commits.replication.surplus import Deletions
from meshcut.commits.shards import peers
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.messages import Cause, Fault, Preparation
from meshcut.runtime.services import room
from meshcut.runtime.services.local_disk import DiskEffect
from meshcut.system import transfers
from tests.simulation.kernel import current_process, park, sleep

if TYPE_CHECKING:
    from tests.simulation import world
    from tests.simulation.agent import AgentProcess

PART_S = 0.25


def move_bytes(seconds: float) -> None:
    """Takes as long as a large shard would, shows progress meanwhile, and may raise CalledOff."""
    for _ in range(round(seconds / PART_S)):
        sleep(PART_S)
        current_process().transfers += 1
        transfers.check()


class Turns:
    """A lock for simulated threads, which may also just count those that are at work."""

    def __init__(self) -> None:
        self._busy = 0

    def await_idle(self) -> None:
        while self._busy:
            sleep(0.01)

    @contextlib.contextmanager
    def shared(self) -> Iterator[None]:
        self._busy += 1
        try:
            yield
        finally:
            self._busy -= 1

    def __enter__(self) -> None:
        self.await_idle()
        self._busy += 1

    def __exit__(self, *_) -> None:
        self._busy -= 1


def reach(caller: "world.Machine", target: Machine) -> "Copies":
    """Returns a machine's copy service, or raises ChannelClosed. An agent that has restarted has another address."""
    deadline = caller.world.kernel.now + peers.SILENCE_S
    while caller.world.kernel.now < deadline:
        machine = caller.world.machines[target.address.host]
        agent = machine.agent
        if machine.powered and caller.world.network.connects(caller.name, machine.name):
            if not (agent and agent.alive and agent.copies.location == target.address):
                break
            if not agent.pauses:
                return agent.copies
        sleep(1.0)
    raise rpc.ChannelClosed("no answer")


class SimulatedPeers(peers.Peers):
    """The client of other machines' copy services."""

    def __init__(self, machine: "world.Machine") -> None:
        super().__init__(secret=None)
        self._machine = machine

    def ask_all(self, placement: Placement, request: peers.ShowCopies) -> Iterator[Answer]:
        return ((machine, self.show(machine, request)) for machine in placement.machines)

    def show(self, machine: Machine, request: peers.ShowCopies) -> peers.Shown | str:
        """Returns the copies that a machine shows, or why it has given no answer."""
        try:
            with self.talk(machine) as channel:
                channel.send(request)
                return peers.expect(channel.receive(), peers.Shown)
        except BadCopy as fault:
            return f"the copy on {machine.name} {fault}"
        except rpc.ChannelClosed as fault:
            return str(fault)

    def pull(self, machine: Machine, request: peers.Pull) -> str:
        try:
            with self.talk(machine):
                other = reach(self._machine, machine)
        except rpc.ChannelClosed as fault:
            return str(fault)
        has_pulled = self._machine.agent.copies.have_pulled(other, request)
        return "" if has_pulled and not other.is_leaving else f"{machine.name} has not taken it"

    @contextlib.contextmanager
    def talk(self, machine: Machine):
        if machine.address not in self._failures:
            try:
                yield _Channel(reach(self._machine, machine))
                return
            except rpc.ChannelClosed:
                self._failures[machine.address] = f"{machine.name} does not answer"
        raise rpc.ChannelClosed(self._failures[machine.address])


class _Channel:
    def __init__(self, other: "Copies") -> None:
        self._shards, self._name, self._sender = other.shards, other.name, other.agent.machine

    def send(self, request: peers.GetSize | peers.GetBytes | peers.ShowCopies) -> None:
        self._request = request

    def receive(self) -> peers.Reply:
        request = self._request
        try:
            if isinstance(request, peers.ShowCopies):
                return peers.Shown(self._shards.show(request.save), self._name)
            copy = self._shards.local_copy(request.save, request.rank)
            if isinstance(request, peers.GetSize):
                size = copy.size()
                move_bytes(self._sender.send_s)
                return peers.Size(size)
            data = memoryview(bytearray(request.length))
            copy.read_into(request.offset, data)
            return peers.Chunk(data)
        except BadCopy as fault:
            return peers.Refusal(str(fault), isinstance(fault, UnreadableCopy))


class _Entries:
    def __init__(self, entries: dict[int, bytes]) -> None:
        self.read, self.last = entries.get, lambda: max(entries, default=-1)


class Copies(CopyService):
    """One agent's copy service."""

    def __init__(self, agent: "AgentProcess", location: rpc.Address) -> None:
        self.agent, self.location = agent, location
        self.name = agent.machine.name
        self.stored, self._checksums, self.is_leaving = {}, {}, False
        self.shards = self._shards = agent.machine.open_shards()
        self._deletions, self._cleaning, self._making_way = Deletions(Turns()), Turns(), Turns()
        self._copied_bytes = {}
        self._calls_off = self._measured_in = 0

    def tend(self, effect: DiskEffect) -> None:
        match effect:
            case s.Replicate(placement, save, checksums):
                calls_off = self._calls_off
                with transfers.watched(lambda: calls_off == self._calls_off):
                    placed = all(self._place(placement, save, *shard) for shard in checksums.items())
                error = None if placed else f"Cannot save step {save.step} on enough machines."
                saves, is_called_off = self.shards.room([save]), not placed and calls_off != self._calls_off
                self.agent.later(0, self.agent.feed, s.Replicated(save, error, 0.0, False, saves, is_called_off))
            case s.CallOff():
                self._calls_off += 1
            case s.MeasureRoom():
                with self._making_way:
                    self._tend_room(effect)
            case s.Heal(latest, generation):
                self._making_way.await_idle()
                self.agent.later(0, self.agent.feed, self._heal_all(latest, generation))
            case s.FetchBases(preparation):
                self._fetch_bases(preparation)
                self.agent.later(0, self.agent.feed, s.BasesFetched(preparation.serial))
            case s.HandOver(attempt, heirs):
                self.agent.later(0, self.agent.feed, s.HandedOver(attempt, self._hand_over(heirs)))
            case s.Collect(retained):
                with self._cleaning.shared():
                    self.shards.collect(retained)
            case s.Discard(save):
                with self._cleaning.shared():
                    self.shards.discard(save)

    def _tend_room(self, order: s.MeasureRoom) -> None:
        self._cleaning.await_idle()
        is_beginning, self._measured_in = order.generation != self._measured_in, order.generation
        if room.has_less(room.measure(self.shards, order), room.PLENTY_OF_SAVES if is_beginning else room.ENOUGH_SAVES):
            here, others = Machine(self.name, self.location, ()), SimulatedPeers(self.agent.machine)
            self.shards.collect(order.retained)
            with contextlib.suppress(OSError, BadCopy):
                held = list(held_shards(self.shards, [commit for commit, _ in self._kept_commits()], here, ""))
                while len(held) > len(held := [one for one in held if not self.give_up(others, one, order.placement)]):
                    pass
        self.agent.later(0, self.agent.feed, room.measure(self.shards, order))

    def _hand_over(self, heirs: Placement | None) -> str:
        self.is_leaving, kept = True, self._kept_commits()
        try:
            if heirs is None:
                return "no coordinator leads the run" * bool(self.shards.saves())
            here, others = Machine(self.name, self.location, ()), SimulatedPeers(self.agent.machine)
            pulls = list(held_shards(self.shards, [commit for commit, _ in kept], here, ""))
        except (OSError, BadCopy) as error:
            return str(error)
        return max((hand_over(others, pull, heirs, kept[0][1]) for pull in pulls * 2), default="")

    def _heal_all(self, latest: Checkpoint, generation: int) -> s.Healed:
        others, lost = SimulatedPeers(self.agent.machine), None
        older = [replace(latest, commit=commit, written=written) for commit, written in self._kept_commits()]
        for checkpoint in [latest, *(each for each in older if each.commit.save < latest.commit.save)]:
            for rank in self.ranks_to_keep(checkpoint):
                try:
                    problem = self._repair(checkpoint, rank, others)
                    fault = Fault(Cause.DAMAGE, problem) if problem else None
                except Unreachable as error:
                    fault = Fault(Cause.MACHINE, str(error))
                except SaveFailed as error:
                    return s.Healed(generation, str(error), lost, isinstance(error, CopyRefused))
                lost = lost or (fault if checkpoint is latest else None)
        return s.Healed(generation, None, lost)

    def _fetch_bases(self, preparation: Preparation) -> None:
        log, others = CommitLog(_Entries(self.agent.world.etcd.entries)), SimulatedPeers(self.agent.machine)
        for commit, written in log.commits_to_keep():
            base = Checkpoint(commit, None, written, preparation.placement, preparation.leaving)
            for rank in self.ranks_to_keep(base) if commit.save in log.retained.latest_bases else ():
                with contextlib.suppress(Unreachable, SaveFailed):
                    self._repair(base, rank, others)

    def _kept_commits(self) -> list[tuple[Commit, Placement | None]]:
        """Reads them as the coordinator would, but from the entries themselves, which no fault hides."""
        return CommitLog(_Entries(self.agent.world.etcd.entries)).commits_to_keep()

    def _place(self, placement: Placement, save: Save, rank: int, checksum: int) -> bool:
        here, *others = placement.ring(rank)
        domains = {here.domain} - {""}
        for machine in others:
            if len(domains) < placement.copies and machine.domain not in {"", *domains}:
                with contextlib.suppress(rpc.ChannelClosed):
                    if self.have_pulled(reach(self.agent.machine, machine), peers.Pull(save, rank, checksum, here)):
                        domains.add(machine.domain)
        return len(domains) == placement.copies

    def have_pulled(self, other: "Copies", pull: peers.Pull) -> bool:
        """Has another machine make a copy, and returns whether it did. Its process may die or be paused halfway."""
        asking, problems = greenlet.getcurrent(), []

        context = contextvars.copy_context()

        def copy() -> None:
            try:
                problems.append(context.run(other._take, pull, SimulatedPeers(other.agent.machine)))
            except transfers.CalledOff:
                problems.append("called off")
            asking.unpark()

        other.agent.start_thread(copy)
        while not problems:
            self.agent.later(peers.SILENCE_S, asking.unpark)
            park()
            if not problems and (not other.agent.alive or other.agent.pauses):
                return False
        return problems == [""]
