"""A loop that needs this process's threads or connections has the records that it has by itself."""

import argparse
import contextlib
import ctypes
import datetime
import itertools
import math
import os
import queue
import signal
import threading
from multiprocessing.pool import ThreadPool
from pathlib import Path

import numpy as np
import pytest

from meshcut.data import Feed, Stream, forks, looping
from meshcut.data.forks import Died
from meshcut.data.lending import on_loan
from meshcut.data.looping import Home
from meshcut.data.reading import Reading
from meshcut.errors import DataFault, MeshcutError
from tests.data import clients
from tests.support.feeds import Counted, Run, only_skip


def records_of(epoch):
    """All passes begin alike, so only their ends tell them apart."""
    return [0, 1, 2, *range(10 * epoch, 10 * epoch + min(epoch, 3))]


class InAnAttribute:
    epoch = 0

    def __iter__(self):
        self.epoch += 1
        return iter(records_of(self.epoch))


class AtItsEnd:
    __slots__ = ["epoch"]

    def __iter__(self):
        yield from records_of(getattr(self, "epoch", 1))
        self.epoch = getattr(self, "epoch", 1) + 1


class InAList:
    def __init__(self):
        self.settings = {"stages": [*range(1, 20)]}

    def __iter__(self):
        return iter(records_of(self.settings["stages"].pop(0)))


class InAnArray:
    def __init__(self):
        self.epoch = np.zeros((), int)

    def __iter__(self):
        self.epoch[...] += 1
        return iter(records_of(int(self.epoch)))


class InADate:
    def __init__(self):
        self.options = argparse.Namespace(day=datetime.date(2026, 1, 1))

    def __iter__(self):
        day, self.options.day = self.options.day, self.options.day + datetime.timedelta(1)
        return iter(records_of(day.day))


def in_a_closure():
    epoch = 0

    def lane(*_):
        nonlocal epoch
        epoch += 1
        return records_of(epoch)

    return lane


def in_its_class():
    class Counting:
        epochs = 0

        def __iter__(self):
            Counting.epochs += 1
            return iter(records_of(Counting.epochs))

    return Counting()


@pytest.fixture
def here(monkeypatch):
    monkeypatch.setattr(Stream, "home", Home.HERE)


WANTED = [record for epoch in range(1, 7) for record in records_of(epoch)]


@pytest.mark.parametrize("make", [InAnAttribute, AtItsEnd, InAList, InAnArray, InADate, in_a_closure, in_its_class])
def test_a_stream_that_counts_its_epochs_goes_through_them_in_turn(make, here):
    data = make()  # All commands and loaders share it, as those of a notebook's job do.
    run = Run().train(build := lambda: Feed(Stream(data), batch_size=1), 17, faults=[12])
    assert run.train(build, len(WANTED)).rows() == WANTED


def test_each_lane_counts_for_itself(here):
    rows = Run().train(lambda: Feed(Stream(in_a_closure(), lanes=2), batch_size=2), len(WANTED)).rows()
    assert rows[::2] == rows[1::2] == WANTED


def test_one_that_remembers_nothing_still_skips_its_earlier_passes(here, monkeypatch):
    only_skip(monkeypatch)
    opened = itertools.count()

    def build():
        return Feed(Stream(lambda *_: (next(opened), range(5))[1]), batch_size=5)

    run, before = Run().train(build, 50), next(opened)
    assert run.train(build, 51).rows() == [*range(5)] * 51 and next(opened) - before < 10


class WrongLater(Counted):
    """Its state leaves out a count, which shows only from record 300 on."""

    def __iter__(self):
        return (record + (record >= 300) * count for count, record in enumerate(super().__iter__()))


@pytest.mark.parametrize("patience_s", [0, math.inf])
def test_a_skip_is_proved_by_the_last_step(here, monkeypatch, patience_s):
    monkeypatch.setattr(looping, "PATIENCE_S", patience_s)
    run = Run().train(build := lambda: Feed(Stream(WrongLater(range(999))), batch_size=10), 20)
    with contextlib.nullcontext() if patience_s else pytest.raises(looping.Disproved):
        assert run.train(build, 31).rows()[300] == 600


def test_a_long_replay_shows_its_progress(here):
    cursor, told = Run().train(build := lambda: Feed(Stream(InAnAttribute()), batch_size=1), 30).cursors.now, []
    with Reading(feed := build(), cursor, told.append).batch(30):
        assert np.asarray(feed(30)).tolist() == WANTED[30:31]
    assert told.count(True) >= 27


@pytest.mark.parametrize("client", [clients.http_connection, clients.thread_pool])
def test_pythons_own_clients_start_anew_in_a_fork(client):
    with client() as ask:
        stream = Stream(lambda *_: map(ask, range(9)))
        assert Run().train(lambda: Feed(stream, batch_size=3), 6).rows() == [*range(9)] * 2
    assert stream.home is Home.FORK


def test_a_pool_that_a_fork_lacks_is_not_hidden_by_a_fallback():
    def numbers(*_):
        result = pool.apply_async(int, [7])
        result.wait(None if os.getpid() == here else 0)
        yield result.get() if result.ready() else -1

    with ThreadPool(1) as pool:
        here = os.getpid()
        assert Stream(numbers).first() == 7


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The fork gives up before it is found to be stuck.")
def test_nor_is_a_thread_of_the_jobs_own():
    def numbers(*_):
        requests.put(7)
        try:
            yield answers.get(timeout=None if os.getpid() == here else 0)
        except queue.Empty:
            yield -1

    requests, answers, here = queue.SimpleQueue(), queue.SimpleQueue(), os.getpid()
    threading.Thread(target=lambda: [*map(answers.put, iter(requests.get, None))], daemon=True).start()
    first = Stream(numbers).first()
    requests.put(None)
    assert first == 7


def test_a_second_reading_may_find_that_it_needs_this_process(monkeypatch):
    def read_again(self, own=looping.Looping._read_again):
        if self._source.home is Home.FORK:
            raise forks.NeedsThisProcess
        return own(self)

    monkeypatch.setattr(looping.Looping, "_read_again", read_again)
    assert Run().train(lambda: Feed(Stream(InAnAttribute()), batch_size=1), len(WANTED)).rows() == WANTED


def asking(ask):
    return on_loan(ask, lambda: (ask(number) for number in range(100)))


def test_forks_take_turns_on_a_lent_connection():
    with clients.plain_socket() as ask:
        one, other = asking(ask), itertools.islice(asking(ask), 50, None)
        assert [(next(one), next(other), ask(200)) for _ in range(9)] == [(x, 50 + x, 200) for x in range(9)]


def test_none_gets_the_answers_that_another_has_left():
    with clients.plain_socket(answers=2) as ask:
        assert next(asking(ask)) == 0
        with pytest.raises(DataFault, match="leaves answers unread"):
            next(asking(ask))


def test_a_connection_is_not_lent_again_if_its_fork_has_died():
    with clients.plain_socket() as ask:
        with pytest.raises(Died):
            next(on_loan(ask, lambda: (os.kill(os.getpid(), signal.SIGKILL) for _ in "x")))
        with pytest.raises(MeshcutError, match="was cut off"):
            next(asking(ask))


def test_a_fork_that_waits_for_a_missing_thread_is_given_up():
    fork = forks.Fork(lambda: (threading.Event().wait() for _ in "x"))
    with pytest.raises(forks.NeedsThisProcess):
        while not fork.is_ready(forks.POLL_S):
            pass


def test_one_that_holds_the_gil_is_not():
    def is_in(wait):
        return any(wait in each.read_text() for each in Path(f"/proc/{fork.pid}/task").glob("*/wchan"))

    fork = forks.Fork(lambda: (ctypes.PyDLL(None).sleep(600) for _ in "x"))
    try:
        while not (is_in("nanosleep") and is_in("futex")):  # Its watcher then waits for the GIL.
            assert not fork.is_ready(0.01)
        assert not any(forks._waits_for_itself(fork.pid) for _ in range(20))
    finally:
        os.kill(fork.pid, signal.SIGKILL)
