"""Where the members of etcd and the copies go, and when a disk may go."""

import dataclasses
from unittest import mock

import pytest
from msgspec.structs import replace

from meshcut.commits import LogExtent
from meshcut.commits.log.local_copy import JUMP
from meshcut.commits.replication import sites as agents
from meshcut.deploy.ssh import launch
from meshcut.deploy.ssh.holdings import Holding, MemberDisk
from meshcut.deploy.ssh.hosts import Host
from meshcut.deploy.ssh.placement import LogSites, Member
from meshcut.deploy.ssh.remote import Facts
from meshcut.errors import BadInput
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.agent.departure import Departure
from meshcut.runtime.protocol.coordinator import domains
from meshcut.runtime.services.etcd_on_disk import etcd_on_disk
from meshcut.storage.kinds import Medium


def host(name):
    return Host(name, None, ("ssh",), "python")


def disk(name, voters="abc", term=1):
    return MemberDisk(f"{name}:12000", tuple(f"{each}:12000" for each in voters), (), (term, 9), 7, True, False)


def sites(names, disks=None, racks="", noted="", addresses=None, taken=""):
    facts = {
        host(name): Facts(
            *((addresses or {}).get(name, name), "", 1, {}, True, 0, 0, {}, {}),
            holdings={"/run": Holding(member=(disks or {}).get(name))},
            taken_ports=frozenset([12000] * (name in taken)),
            domain=racks[position : position + 1],
        )
        for position, name in enumerate(names)
    }
    return LogSites("/run", facts, [Member(host(name), f"{name}:12000") for name in noted])


def names(members):
    return "".join(member.host.name for member in members)


WHOLE = {name: disk(name) for name in "abc"}


def test_new_members_are_spread_over_the_failure_domains():
    assert names(sites("abcde", racks="11123").choose(True, True)) == "ade"
    assert names(sites("abcd", racks="1112").choose(True, True)) == "adb"


def test_a_new_cluster_keeps_clear_of_the_ports_of_the_lost_one():
    members = sites("acde", {"c": disk("c")}, racks="1233", noted="abc").afresh()
    assert names(members) == "acd" and not [one for one in members if one.address.endswith(":12000")]


def test_members_that_share_a_domain_move_one_at_a_time_and_only_while_all_are_whole():
    found = sites("abcde", WHOLE, racks="11123")
    assert names(found.spread(found.choose(False, True))) == "abd"
    found = sites("abcde", {name: disk(name) for name in "ac"}, racks="11123")
    assert found.spread(found.choose(False, True)) is None


def test_the_best_disk_names_the_members_whatever_the_list_or_an_old_note_says():
    assert names(sites("defabc", WHOLE).choose(False, True)) == "abc"
    later = WHOLE | {name: disk(name, "ade", term=5) for name in "ade"}
    assert names(sites("abcde", later, noted="abc").choose(False, True)) == "ade"
    with pytest.raises(BadInput, match="d:12000: is not listed"):
        sites("abc", later, noted="abc").choose(False, True)


def test_a_silent_member_is_replaced_only_by_a_submission():
    found = sites("abd", WHOLE, noted="abc")
    assert names(found.choose(False, adds_hosts=True)) == "abd"
    with pytest.raises(BadInput, match="c: is not listed, or gives no answer"):
        found.choose(False, adds_hosts=False)


def test_a_member_follows_its_hosts_address_and_leaves_a_port_that_is_taken():
    members = sites("abc", WHOLE, addresses={"b": "new"}, taken="c").choose(False, False)
    assert [member.address for member in members] == ["a:12002", "new:12002", "c:12002"], "if two move, all do"
    members = sites("abc", WHOLE, addresses={"b": "new"}).choose(False, False)
    assert [member.address for member in members] == ["a:12000", "new:12000", "c:12000"]
    members = sites("abc", WHOLE, taken="c").choose(False, False)
    assert [member.address for member in members] == ["a:12000", "b:12000", "c:12002"]
    with pytest.raises(BadInput, match="can no longer listen at b:12000"):
        sites("abd", WHOLE, taken="b").choose(False, True)


def test_guests_on_one_drive_are_one_domain_unless_they_declare_their_own(tmp_path, monkeypatch):
    def site(name, declared=None):
        monkeypatch.setattr(agents.socket, "gethostname", lambda: name)
        return domains.Site(name, agents.claimed_domain(declared, tmp_path / name, name, False), name)

    monkeypatch.setattr(agents, "medium_of", lambda _: Medium.LOCAL_DISK)
    guests = [site("vm2"), site("vm1")]
    other_drive = domains.Site("vm2b", f"vm2{agents.ON_DRIVE}other", "vm2b")
    assert domains.counted_domains([*guests, other_drive, site("vm3", "rack")], 2) == ["vm1", "vm1", "vm1", "rack"]
    assert "vm1, vm2 use one drive" in domains.explain_lack(guests, 2)


@pytest.mark.parametrize(("member_on", "keeps"), [("n2", True), ("n1", False)])
def test_a_disk_that_holds_a_member_of_etcd_is_still_needed(member_on, keeps, tmp_path):
    (tmp_path / member_on / "etcd" / "member" / "wal").mkdir(parents=True)
    departure = Departure("n2", effects := [])
    departure.answered(0.0, s.HandedOver(0, "", etcd_on_disk(str(tmp_path / "n2" / "run"))))
    assert effects[-1].fields["keep_disk"] is keeps and ("etcd" in effects[-1].fields["reason"]) is keeps


def test_virtual_machines_are_one_domain_until_they_declare_their_own(tmp_path, monkeypatch):
    def site(name, declared=None, is_virtual=True):
        monkeypatch.setattr(agents.socket, "gethostname", lambda: name)
        monkeypatch.setattr(agents, "drive_of", lambda _: f"kernel of {name}:1")
        monkeypatch.setattr(agents, "is_virtual_machine", lambda: is_virtual)
        return domains.Site(name, agents.claimed_domain(declared, tmp_path / name, name, False), name)

    monkeypatch.setattr(agents, "medium_of", lambda _: Medium.LOCAL_DISK)
    guests, others = [site("vm1"), site("vm2")], [site("vm3", "host"), site("metal", is_virtual=False)]
    assert domains.counted_domains([*guests, *others], 2) == ["vm1", "vm1", "host", "metal"]
    assert "vm1, vm2 are virtual machines" in domains.explain_lack(guests, 2)
    hosts = {Host(name, None, (), ""): mock.Mock(is_virtual=True, boot=name) for name in "ab"}
    with pytest.raises(BadInput, match="a, b are virtual machines"):
        launch._refuse_unknown_hypervisors(mock.Mock(facts=hosts))


def with_two_clusters(names, seen=0):
    """a and b have the data of a cluster that was given up for one on c, d and e."""
    new = {name: replace(disk(name, "cde"), history=8) for name in "cde"}
    return dataclasses.replace(sites(names, WHOLE | new, noted="cde"), seen=LogExtent(seen))


@pytest.mark.parametrize("seen", [0, 2 * JUMP + 9], ids=["a note of 0.3.0", "a note with the log's extent"])
def test_the_members_of_a_cluster_that_was_given_up_are_passed_over(seen):
    assert [each.name for each in with_two_clusters("abde", seen).disks] == ["d", "e"]
    assert [each.name for each in with_two_clusters("abc", seen).disks] == ["c"]
    with pytest.raises(BadInput, match="Too few"):
        with_two_clusters("abf", seen).choose(False, True)
