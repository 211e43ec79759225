"""Hands a machine's copies over to the machines that stay, its heirs, so that its disk may be lost when it has left.

For each shard of a kept commit that it holds, the leaving machine asks one heir in each of `copies` failure domains to
make sure of an intact copy. An heir that has one only checks it. An heir that has begun to leave itself refuses, even
if the copy is made. So whatever an heir has confirmed is on its disk by the time that it lists its own shards, and
machines that leave together never count on each other.

The log lists no reserves, so nobody knows to fetch one. A machine that has one gives it its copies in the same way.
"""

import contextlib
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from meshcut.commits.failures import BadCopy
from meshcut.commits.records import Commit, Machine, Placement, Save
from meshcut.commits.replication.copies import LEAVING_TOO
from meshcut.commits.shards.peers import Peers, Pull
from meshcut.commits.shards.reserves import FIRST_NUMBER, Label, number_of
from meshcut.commits.shards.shard_file import NO_FILE
from meshcut.commits.shards.shards import Shards


def held_shards(shards: Shards, commits: Sequence[Commit], here: Machine, run: str) -> Iterator[Pull]:
    """Yields the request that hands over each shard and reserve of these commits on this disk. It may raise BadCopy."""
    saves = set(shards.saves())
    for commit in (commit for commit in commits if commit.save in saves):
        by_rank = commit.shards
        checksums = [by_rank.get(rank, NO_FILE) for rank in range(max(by_rank, default=-1) + 1)]
        for rank in sorted(shards.held(commit.save, checksums)):
            yield Pull(commit.save, rank, by_rank[rank], here, run, is_hand_over=True)
        yield from held_reserves(shards, commit.save, here)


def held_reserves(shards: Shards, save: Save, here: Machine) -> list[Pull]:
    """Returns the request that copies each reserve of a save that is on this disk. It may raise BadCopy."""
    held, run = shards.show(save, FIRST_NUMBER).items(), shards.owner.run if shards.owner else ""
    pulls = (Pull(save, number, checksum, here, run, is_hand_over=True) for number, checksum in held)
    return [pull for pull in pulls if pull.rank == number_of(pull.checksum)]


def copy_reserves(others: Peers, shards: Shards, pulls: Sequence[Pull], placement: Placement) -> str:
    """Gets each intact reserve the copies that its rank's shard would have, and returns "" or why that has failed."""
    problems = []
    for pull in pulls:
        with contextlib.suppress(BadCopy):
            reserve = shards.open(pull.save, pull.rank, pull.checksum)
            problem = _place(others, pull, Label.of(reserve).rank, placement, None)
            if problem and LEAVING_TOO not in problem:  # Then its hand-over copies it, or says that it is needed.
                reserve.verify()  # One that is damaged must not hold anything up.
                problems.append(problem)
    return next(iter(problems), "")


def hand_over(others: Peers, pull: Pull, heirs: Placement, before: Placement | None) -> str:
    """Gets a shard all its copies among the heirs, and returns "" or why that has failed.

    Its holders under the placement `before` are asked first, since they need not fetch it.
    """
    problem = _place(others, pull, pull.rank, heirs, before)
    return problem and f"without it, {problem}"


def _place(others: Peers, pull: Pull, rank: int, heirs: Placement, before: Placement | None) -> str:
    likely = {machine.name for machine in before.holders(rank)} if before else set()
    candidates = sorted((one for one in heirs.ring(rank) if one.domain), key=lambda one: one.name not in likely)
    confirmed: dict[str, Machine] = {}
    problems: list[str] = []

    def ask_in_turn(request: Pull) -> None:
        for machine in candidates:
            if len(confirmed) < heirs.copies and machine.domain not in confirmed:
                if problem := others.pull(machine, request):
                    problems.append(problem)
                else:
                    confirmed[machine.domain] = machine

    ask_in_turn(pull)
    if confirmed and problems:  # It may be this machine's copy that is bad.
        ask_in_turn(replace(pull, source=next(iter(confirmed.values()))))
    if len(confirmed) == heirs.copies:
        return ""
    why = "; ".join(list(dict.fromkeys(problems))[:3]) or "no machine that stays can take another copy"
    found = f"{len(confirmed)} of {heirs.copies} failure domains"
    what = f"shard {rank}" if pull.rank < FIRST_NUMBER else "a reserve"
    return f"{what} of step {pull.save.step} is in {found} ({why})"
