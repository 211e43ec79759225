"""What saves take from the steps: how that is measured, and the turns and slots that keep it small."""

import contextlib
import itertools
import math
import random
import subprocess
import sys
import threading

import numpy as np
import pytest

from meshcut.runtime.protocol.coordinator.pacing import CheckpointInterval, StepWindow
from meshcut.runtime.worker import slots, write_turns
from meshcut.runtime.worker.write_turns import WriteTurns
from meshcut.system.processes import MemoryFile


def train(step_s, noise_s, bound_s, save_s, slowed_by):
    """Returns the interval and its cost after 20 minutes of steps that take `slowed_by` as long beside a save."""
    window, draw = StepWindow(None, 10**9, None, interval := CheckpointInterval(0.0), may_skip=True), random.Random(1)
    now, began_at = 0.0, None
    while now < 1200:
        window.extend(now, window.last_step)
        now += (step_s + draw.uniform(-noise_s, noise_s)) * (1 if began_at is None else slowed_by)
        if began_at is not None and now - began_at >= save_s:
            window.settle(began_at + save_s, window.saves[0])
            interval.cost_s, began_at = bound_s, None
        window.finish(now, window.finished + 1)
        if began_at is None and window.finished in window.saves:
            began_at = now
    return interval.interval_s(now), interval.measured_cost.within(bound_s)


def test_a_large_save_that_hardly_slows_the_steps_comes_more_often_than_its_bound_would_allow():
    interval_s, cost_s = train(4.0, 0.5, bound_s=15.0, save_s=20.0, slowed_by=1.1)
    assert 1.5 <= cost_s < 3.5 and interval_s < 115


def test_a_save_that_does_slow_the_steps_is_priced_in_full():
    assert train(4.0, 0.5, bound_s=15.0, save_s=20.0, slowed_by=5.0)[1] == 15.0


def test_a_cost_that_is_lost_in_the_steps_noise_is_taken_to_be_its_bound():
    assert train(2.0, 0.5, bound_s=0.03, save_s=0.3, slowed_by=1.1)[1] == 0.03


def play_slow_saves(every, keep_every, step_s, save_s):
    """Returns the steps that are saved among 300, and the time for which steps wait for a grant."""
    window = StepWindow(None, 300, every, CheckpointInterval(0.0), keep_every, may_skip=True)
    now, waited_s, ends_at, saved = 0.0, 0.0, {}, []
    while window.finished < 300:
        for step in [step for step in window.saves if ends_at.get(step, math.inf) <= now]:
            window.settle(ends_at[step], step)
        window.extend(now, 300)
        if window.finished == window.run_until:
            now, waited_s = now + 0.05, waited_s + 0.05
            continue
        window.finish(now := now + step_s, step := window.finished + 1)
        if step in window.saves:
            ends_at[step] = max([now, *ends_at.values()]) + save_s
            saved.append(step)
    return saved, waited_s


def test_a_large_save_that_would_hold_up_the_steps_is_left_out_unless_it_is_to_be_kept():
    saved, waited_s = play_slow_saves(every=10, keep_every=None, step_s=0.3, save_s=10.0)
    assert waited_s == 0 and 6 <= len(saved) <= 9 and all(step % 10 == 0 for step in saved)
    assert set(play_slow_saves(every=10, keep_every=20, step_s=0.3, save_s=10.0)[0]) >= set(range(20, 301, 20))


@pytest.mark.parametrize(("every", "step_s", "save_s"), [(1, 5.0, 3.0), (10, 0.3, 2.5), (1, 0.05, 0.3)])
def test_no_save_is_left_out_that_ends_in_time_or_is_brief(every, step_s, save_s):
    assert play_slow_saves(every, None, step_s, save_s)[0] == list(range(every, 301, every))


def test_a_large_runs_first_automatic_save_is_made_alone():
    first, second, *_ = play_slow_saves(every=None, keep_every=None, step_s=2.3, save_s=20.0)[0]
    assert (second - first) * 2.3 > 20


HOLD_BOTH_TURNS = (
    "import fcntl, sys; fcntl.lockf(f := open(sys.argv[1], 'r+'), fcntl.LOCK_EX, 2); print(flush=True); input()"
)


@pytest.mark.processes
@pytest.mark.parametrize("ending", ["holder dies", "not wanted", "patience"])
def test_a_worker_waits_for_its_turn_to_write_but_never_for_ever(ending, monkeypatch):
    monkeypatch.setattr(write_turns, "SLOW_DISK_BYTES_PER_S", 1e20 if ending == "patience" else 1.0)
    looks, pipes = [], {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with (
        contextlib.closing(MemoryFile("cores")) as file,
        subprocess.Popen([sys.executable, "-c", HOLD_BOTH_TURNS, file.path], **pipes) as holder,
    ):
        holder.stdout.readline()

        def wait_until(condition):
            for look in itertools.takewhile(lambda _: not condition(), range(5)):
                looks.append(look)
                if look == 2 and ending == "holder dies":
                    holder.kill(), holder.wait()

        turns = WriteTurns(file.path, workers=8, cores=4, wait_until=wait_until)
        with turns.taken(write_turns.LEAST_BYTES - 1, lambda: True):
            assert not looks
        with turns.taken(write_turns.LEAST_BYTES, lambda: ending != "not wanted" or len(looks) < 3):
            holder.kill()
    assert len(looks) == (0 if ending == "patience" else 3)


def test_no_step_waits_for_the_memory_of_a_huge_slot(monkeypatch):
    is_released = threading.Event()
    monkeypatch.setattr(slots.SlotWriter, "_allocate", lambda *_: is_released.wait())
    with contextlib.closing(MemoryFile("slots")) as file:
        writer = slots.SlotWriter(file.path, [np.zeros(slots.HUGE_SLOT_BYTES, np.uint8)])
        writer.prepare(0)
        assert writer.is_long_in_coming()
        is_released.set()
        writer.allocate(0)
        assert not writer.is_long_in_coming()
