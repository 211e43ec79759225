"""The pure functions that give ranks to machines and copies to partners."""

import time
from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshcut.commits import Machine, Placement
from meshcut.rpc import Address
from meshcut.runtime.protocol.coordinator.domains import choose_partners, count
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.coordinator.ranks import Offer, place_ranks
from meshcut.runtime.protocol.messages import Status


def placed(domains, copies: int = 2, previous: Placement | None = None) -> Placement:
    machines = [Machine(str(rank), Address(), (rank,), domain) for rank, domain in enumerate(domains)]
    return choose_partners(machines, copies, previous)


def loads(placement: Placement) -> Counter:
    return Counter(partner for machine in placement.machines for partner in machine.partners)


@given(st.lists(st.sampled_from(["", "a", "b", "c", "d"]), min_size=1, max_size=12), st.integers(1, 4), st.randoms())
def test_every_shard_has_holders_in_as_many_domains_as_there_are(domains, copies, random):
    previous = placed(random.sample(domains, len(domains)), copies)
    for placement in (placed(domains, copies), placed(domains, copies, previous)):
        for rank in range(len(domains)):
            found = [machine.domain for machine in placement.holders(rank)]
            assert len(found) == count(found) == min(copies, count(domains))
            assert sorted(placement.ring(rank), key=lambda one: one.ranks) == list(placement.machines)


def test_machines_that_are_each_a_domain_form_a_ring():
    assert [machine.partners for machine in placed("abcd", 3).machines] == [(1, 2), (2, 3), (3, 0), (0, 1)]


@pytest.mark.parametrize(("domains", "most"), [("aaaabbbb", 1), ("aaabbbccc", 1), ("aaaaaabc", 3), ("aaaabbc", 2)])
def test_the_copies_of_a_rack_are_shared_out_evenly(domains, most):
    assert max(loads(placed(domains)).values()) == most


def test_replacing_a_machine_by_one_of_another_rack_moves_few_copies():
    racks = [f"rack{number // 32}" for number in range(512)]
    began_at = time.thread_time()
    before = placed(racks, 3)
    assert time.thread_time() - began_at < 2 and set(loads(before).values()) == {2}
    racks[5] = "rack1"
    after = placed(racks, 3, before)
    assert sum(set(a.partners) != set(b.partners) for a, b in zip(before.machines, after.machines, strict=True)) <= 3


@given(st.data())
def test_a_mesh_that_can_span_its_domains_does_and_then_stays_as_it_is(data):
    offers = data.draw(st.lists(st.tuples(st.integers(0, 3), st.sampled_from(["", "a", "b", "c"])), max_size=7))
    size = data.draw(st.integers(0, sum(slots for slots, _ in offers)))
    needed = data.draw(st.integers(0, min(size, count(domain for slots, domain in offers if slots))))
    some_ranks, unheld = st.lists(st.integers(0, size), unique=True).map(tuple), list(range(size))
    offers = [
        Offer(
            tuple(unheld.pop() for _ in range(data.draw(st.integers(0, min(slots, len(unheld)))))),
            *(slots, domain, data.draw(some_ranks), data.draw(some_ranks), (data.draw(st.integers(0, 1)),)),
        )
        for slots, domain in offers
    ]
    ranks = place_ranks(range(size), offers, needed)
    assert sorted(rank for each in ranks for rank in each) == list(range(size))
    assert all(len(each) <= offer.slots for each, offer in zip(ranks, offers, strict=True))
    assert count(offer.domain for each, offer in zip(ranks, offers, strict=True) if each) >= needed
    again = [offer._replace(ranks=each) for each, offer in zip(ranks, offers, strict=True)]
    assert place_ranks(range(size), again, needed) == ranks


def test_a_mesh_that_fits_in_one_rack_is_spread_over_two():
    ranks = place_ranks(range(8), [Offer((), 2, domain) for domain in "aaaabbbb"], domains=2)
    assert ranks == [(0, 1), (2, 3), (), (), (4, 5), (6, 7), (), ()]


def test_a_machine_that_was_blamed_keeps_a_rank_if_it_has_the_only_other_domain():
    membership = Membership((0, 1), copies=2)
    for name, domain in zip("abc", "hhi", strict=True):
        last = membership.hear(0, Status(name, name, 1, failure_domain=domain))
    membership.assign()
    assert not membership.spares_for([last], committed=1)
    membership.reassign([last], [], committed=1)
    membership.assign()
    assert last.ranks and not membership.is_short


@pytest.mark.parametrize("directory", ["shared", ""])
def test_a_leader_soon_places_a_large_mesh_or_finds_that_all_share_a_directory(directory):
    """A leader that is silent for seconds is taken for hung."""
    membership = Membership(tuple(range(4096)), copies=2)
    for number in range(600):
        membership.hear(0, Status(str(number), str(number), 8, failure_domain=f"r{number // 32}", directory=directory))
    began_at = time.thread_time()
    assert len(membership.assign()) == (0 if directory else 512)
    assert not directory or "use one directory" in membership.describe_shortage()
    assert time.thread_time() - began_at < 0.5
