"""Replication between simulated local disks. Choosing sources, verifying and writing are real, but sockets are not."""

import contextlib
from typing import TYPE_CHECKING

import greenlet

from meshcut import rpc
from meshcut.checkpoint import CopyService, Machine, Placement, Save, Shards
from meshcut.checkpoint.failures import BadCopy
from meshcut.checkpoint.replication import peers
from meshcut.runtime.protocol import events as s
from tests.simulation.kernel import park, sleep

if TYPE_CHECKING:
    from tests.simulation import world
    from tests.simulation.agent import AgentProcess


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

    @contextlib.contextmanager
    def talk(self, machine: Machine):
        if machine.address not in self._failures:
            try:
                yield _Channel(reach(self._machine, machine).shards)
                return
            except rpc.ChannelClosed:
                self._failures[machine.address] = f"{machine.name} does not answer"
        raise rpc.ChannelClosed(self._failures[machine.address])


class _Channel:
    def __init__(self, shards: Shards) -> None:
        self._shards = shards

    def send(self, request: peers.GetSize | peers.GetBytes) -> None:
        self._request = request

    def receive(self) -> peers.Reply:
        request = self._request
        copy = self._shards.local_copy(request.save, request.rank)
        try:
            if isinstance(request, peers.GetSize):
                return peers.Size(copy.size())
            data = memoryview(bytearray(request.length))
            copy.read_into(request.offset, data)
            return peers.Chunk(data)
        except BadCopy as fault:
            return peers.Refusal(str(fault))


class Copies(CopyService):
    """One agent's copy service."""

    def __init__(self, agent: "AgentProcess", location: rpc.Address) -> None:
        self.agent, self.location = agent, location
        self.name = agent.machine.name
        self.shards = self._shards = agent.machine.open_shards()

    def tend(self, effect: s.Replicate | s.Heal | s.Collect | s.Discard) -> None:
        match effect:
            case s.Replicate(placement, save, checksums):
                placed = all(self._place(placement, save, *shard) for shard in checksums.items())
                error = None if placed else f"Cannot save step {save.step} on enough machines."
                self.agent.later(0, self.agent.feed, s.Replicated(save, error))
            case s.Heal(checkpoint):
                for rank, checksum in checkpoint.commit.shards.items():
                    if any(machine.name == self.name for machine in checkpoint.current.holders(rank)):
                        sources = SimulatedPeers(self.agent.machine).copies(checkpoint, rank)
                        self._ensure_copy(checkpoint.commit.save, rank, checksum, sources)
            case s.Collect(retained):
                self.shards.collect(retained)
            case s.Discard(save):
                self.shards.discard(save)

    def _place(self, placement: Placement, save: Save, rank: int, checksum: int) -> bool:
        here, *others = placement.ring(rank)
        made = 1
        for machine in others:
            if made < placement.copies:
                with contextlib.suppress(rpc.ChannelClosed):
                    made += self._have_pulled(
                        reach(self.agent.machine, machine), peers.Pull(save, rank, checksum, here)
                    )
        return made == placement.copies

    def _have_pulled(self, other: "Copies", pull: peers.Pull) -> bool:
        """Has another machine make a copy, and returns whether it did. Its process may die or be paused halfway."""
        asking, problems = greenlet.getcurrent(), []

        def copy() -> None:
            source = peers.RemoteCopy(SimulatedPeers(other.agent.machine), pull.source, pull.save, pull.rank)
            problems.append(other._fetch(pull.save, pull.rank, pull.checksum, [source]))
            asking.unpark()

        other.agent.start_thread(copy)
        while not problems:
            self.agent.later(peers.SILENCE_S, asking.unpark)
            park()
            if not problems and (not other.agent.alive or other.agent.pauses):
                return False
        return problems == [""]
