"""Which nodes a Slurm job asks for, when its shards are on their disks."""

from types import SimpleNamespace

import pytest

from meshcut.commits import Checkpoint, Commit, Machine, Placement, Save
from meshcut.deploy.slurm.allocation import SubmittedRun
from meshcut.deploy.slurm.holders import Holders
from meshcut.errors import BadInput
from meshcut.rpc import Address


def placement(names):
    return Placement(tuple(Machine(name, Address(), (rank,), name) for rank, name in enumerate(names)))


def holders(down="", now="abcd", cluster="abcdef"):
    """The commit was written on a, b, c and d, each of which has its own shard and the one before."""
    latest = Checkpoint(Commit.of(Save(1, 10), [1, 2, 3, 4]), None, placement("abcd"))
    log = SimpleNamespace(checkpoint=lambda: latest, placement=placement(now))
    return Holders(log, {name: name not in down for name in cluster})


@pytest.mark.parametrize(
    ("situation", "wanted"),
    [
        ({}, "abcd"),
        ({"down": "ac"}, "bd"),
        ({"down": "bc"}, "abd"),
        ({"down": "b", "now": "aecd"}, "acde"),
        ({"cluster": "xyz"}, ""),
    ],
)
def test_a_node_that_is_down_is_asked_for_only_if_a_shard_has_no_other(situation, wanted):
    assert holders(**situation).choose(5) == list(wanted)


def test_a_smaller_job_keeps_a_copy_of_every_shard_or_is_refused():
    assert holders(now="efcd").choose(2) == ["b", "d"]
    assert holders().are_among("ac") and not holders().are_among("abef")
    with pytest.raises(BadInput, match="1 more --spares"):
        holders().choose(1)


def test_a_job_that_may_shrink_keeps_only_nodes_that_hold_the_commit(monkeypatch):
    latest = Checkpoint(Commit.of(Save(1, 10), [1, 2, 3, 4]), None, placement("abcd"))
    monkeypatch.setattr(SubmittedRun, "open_log", lambda _: SimpleNamespace(checkpoint=lambda: latest, placement=None))
    run = SubmittedRun("/run", 9, "an etcd", None)
    assert run.can_restore_on("ac", "abcd") and not run.can_restore_on("ab", "abcd")
