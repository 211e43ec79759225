"""Chooses the nodes that a Slurm allocation must include, when a run's shards are on their local disks."""

from collections.abc import Collection, Mapping, Sequence

from meshcut.commits import CommitLog
from meshcut.errors import BadInput


class Holders:
    """The nodes that hold a run's latest commit. `cluster` says which of Slurm's nodes are up.

    Slurm can be asked for all of a list of nodes, but not for one of two. So the list has every holder that is up,
    which also covers a disk that has been emptied. One that is down is listed only for a shard that has no other.
    """

    def __init__(self, log: CommitLog, cluster: Mapping[str, bool]) -> None:
        self._cluster = cluster
        latest, current = log.checkpoint(), log.placement
        written = latest.written if latest else None
        self._writers = [machine.name for machine in written.machines] if written else []
        later = [*(current.machines if current else ()), *(latest.former if latest else ())]
        self._heirs = [name for name in dict.fromkeys(one.name for one in later) if name not in self._writers]
        """The machines that have had ranks since the commit. They may have fetched copies, or be writing the next."""
        ranks = {rank for part in latest.commit.parts for rank in part.shards} if latest else set()
        shards = [written.holders(rank) for rank in sorted(ranks)] if written else []
        named = ([machine.name for machine in machines if machine.name in cluster] for machines in shards)
        self._by_shard = [names for names in named if names]
        """The holders of each shard. A machine that is not Slurm's can only be left to the run to look for."""

    def are_among(self, nodes: Collection[str]) -> bool:
        """Returns whether these nodes have a copy of every shard."""
        return all(any(name in nodes for name in names) for names in self._by_shard)

    def choose(self, most: int) -> list[str]:
        """Returns the nodes to ask for. It raises BadInput if the shards are spread over more than `most`."""
        chosen = [name for name in (*self._writers, *self._heirs) if self._cluster.get(name)]
        for names in self._by_shard:
            if not any(name in chosen for name in names):
                chosen.insert(0, names[0])
        for name in sorted(chosen, key=lambda name: name in self._writers):
            if len(chosen) > most and self.are_among(rest := [other for other in chosen if other != name]):
                chosen = rest
        if len(chosen) > most:
            raise BadInput(
                f"The latest commit is spread over {len(chosen)} nodes, and the job asks for {most}. "
                f"Give it {len(chosen) - most} more --spares."
            )
        return sorted(chosen)


def describe_wait(holders: Sequence[str], cluster: Mapping[str, bool]) -> str:
    """Returns the message that says which nodes a job will wait for."""
    down = [name for name in holders if not cluster[name]]
    text = f"The job waits for {', '.join(holders)}, whose disks hold its latest commit."
    text += f" Of those, {', '.join(down)} must first be brought back." * bool(down)
    return f"{text} If one stays away, cancel the job and submit it again, which chooses afresh."
