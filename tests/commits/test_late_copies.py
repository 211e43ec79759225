"""Copies that begin before a machine's save is whole, and those that are repeated because a partner is slow."""

import asyncio
import contextlib
import threading

import pytest

from meshcut import rpc
from meshcut.commits import Save
from meshcut.commits.replication import placing
from meshcut.commits.replication.placing import Pace
from meshcut.commits.shards import peers
from tests.commits.support import blocks_of, state_at
from tests.commits.test_copies import SECRET, on_machines
from tests.commits.test_streams import LARGE

pytestmark = pytest.mark.processes

LATEST, SAVE = Save(1, 1), Save(1, 2)


def write(machines, save, rank=0):
    return {rank: machines.shards[rank].write(LARGE, save, rank, blocks_of(LARGE, state_at(LARGE, save.step), rank))}


def hold_up_writes(machines, monkeypatch, index):
    """Returns the events that a write has begun there, and that it may go on."""
    put, has_begun, is_released = machines.shards[index].put, threading.Event(), threading.Event()
    monkeypatch.setattr(machines.shards[index], "put", lambda *all_: (has_begun.set(), is_released.wait(), put(*all_)))
    return has_begun, is_released


def give_room(machines, monkeypatch, saves):
    """Gives the stand-ins a commit, and the room for this many more."""
    for index in (2, 3):
        write(machines, LATEST, index)
        shards, machines.services[index].latest = machines.shards[index], LATEST
        size = shards.path(LATEST, index).stat().st_size
        monkeypatch.setattr(shards.store, "free_bytes", lambda size=size: int(saves * size))


def judge_at_once(machines, monkeypatch):
    """Makes the partner's rate count at once, and a stand-in's copy win however long it takes."""
    for name, value in {"JUDGE_EVERY_S": 0.2, "TRIAL_S": 600, "LUMP_BYTES_PER_S": 0}.items():
        monkeypatch.setattr(placing, name, value)
    machines.services[0].placer.on_slow = (told := []).append
    return told


@on_machines
async def test_a_copy_that_has_begun_early_is_made_once(machines, monkeypatch):
    checksums, sender, placement = write(machines, SAVE), machines.services[0], machines.log.placement
    has_begun, is_released = hold_up_writes(machines, monkeypatch, 1)
    monkeypatch.setattr(placing, "JUDGE_EVERY_S", 600)
    sender.begin_copying(placement, SAVE, checksums)
    await asyncio.to_thread(has_begun.wait)
    has_begun.clear()
    is_released.set()
    await sender.replicate(placement, SAVE, checksums)
    assert machines.holders(SAVE, 0) == [0, 1] and not has_begun.is_set()


@on_machines
async def test_a_copy_that_was_left_is_not_counted_for_the_next_try(machines, monkeypatch):
    checksums, sender, placement = write(machines, SAVE), machines.services[0], machines.log.placement
    monkeypatch.setattr(placing, "JUDGE_EVERY_S", 600)
    sender.begin_copying(placement, SAVE, checksums)
    await asyncio.wait(sender._begun.values())
    sender.stop_copying()
    machines.shards[1].discard(SAVE)
    await sender.replicate(placement, SAVE, checksums)
    assert machines.holders(SAVE, 0) == [0, 1]


@on_machines
async def test_a_slow_partners_copy_goes_to_a_stand_in_of_another_domain(machines, monkeypatch):
    machines.place(domains="abab")
    give_room(machines, monkeypatch, saves=4.5)
    _, is_released = hold_up_writes(machines, monkeypatch, 1)
    told = judge_at_once(machines, monkeypatch)
    try:
        await machines.services[0].replicate(machines.log.placement, SAVE, write(machines, SAVE))
        assert machines.holders(SAVE, 0) == [0, 3] and not told
    finally:
        is_released.set()
    await machines.services[0].placer._outrun[0].task
    assert machines.holders(SAVE, 0) == [0, 1, 3]


@on_machines
async def test_a_repeated_copy_takes_no_room_from_a_save_and_the_slow_partner_is_then_named(machines, monkeypatch):
    give_room(machines, monkeypatch, saves=2.5)
    _, is_released = hold_up_writes(machines, monkeypatch, 1)
    told, sender = judge_at_once(machines, monkeypatch), machines.services[0]
    monkeypatch.setattr(sender.placer, "leave_outrun", lambda: None)
    sender.placer._paces["m1"].is_slow = True
    sender.placer.on_slow = lambda name: (told.append(name), is_released.set())
    await sender.replicate(machines.log.placement, SAVE, write(machines, SAVE))
    assert machines.holders(SAVE, 0) == [0, 1] and told == ["m1", ""]


@on_machines
async def test_a_machine_sends_its_own_shards_before_it_takes_one_that_can_wait(machines, monkeypatch):
    monkeypatch.setattr(placing, "JUDGE_EVERY_S", 600)
    (checksum,), placement = write(machines, SAVE).values(), machines.log.placement
    _, is_released = hold_up_writes(machines, monkeypatch, 2)
    machines.services[1].begin_copying(placement, SAVE, write(machines, SAVE, 1))
    with contextlib.closing(await rpc.connect(machines.services[1].address, SECRET, peers.Reply)) as channel:
        channel.send(peers.Pull(SAVE, 0, checksum, placement.machines[0], can_wait=True))
        try:
            assert [await channel.receive() for _ in "12"] == [peers.Working(0)] * 2
        finally:
            is_released.set()
        while await channel.receive() != peers.Done():
            pass
    assert machines.holders(SAVE, 0) == [0, 1] and machines.holders(SAVE, 1) == [1, 2]


@pytest.mark.parametrize(
    ("copies", "before", "meanwhile", "stand_in", "is_slow"),
    [
        (8, 60, 60, 55, True),
        (1, 2.5, 2.5, 50, True),
        (8, 60, 30, 30, False),  # The sender's own link is the limit.
        (8, 170, 220, 55, False),  # Each connection is limited by its window.
        (1, 55, 55, 55, False),
    ],
)
def test_a_slow_partners_stand_in_is_faster_and_adds_to_the_rate(copies, before, meanwhile, stand_in, is_slow):
    pace = Pace()
    with contextlib.ExitStack() as stack:
        for _ in range(copies):
            stack.enter_context(pace.timing(lambda: 0.0))
        pace.add(2e6 * before)
        assert not pace.begin_trial(1.0) and pace.begin_trial(2.0) and not pace.begin_trial(9.0)
        pace.add(2e6 * meanwhile)
        pace.end_trial(4.0, 1e6 * stand_in)
        assert pace.is_slow == is_slow
        pace.add(2e6 * before)
        assert not pace.begin_trial(6.0) and pace.begin_trial(9.0)


@pytest.mark.parametrize(("rate", "trials"), [(50e6, [2, 10, 22, 44, 86]), (0.5e6, [2])])
def test_trials_become_rare_and_leave_a_slow_link_to_the_copies(rate, trials):
    pace, began_at = Pace(), []
    with pace.timing(lambda: 0.0):
        for now in range(2, 100, 2):
            pace.add(2 * rate)
            if began_at[-1:] == [now - 2]:
                pace.end_trial(now, rate / 2)
            elif pace.begin_trial(now):
                began_at.append(now)
    assert began_at == trials
