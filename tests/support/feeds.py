"""Stands in for a run's machines and its leader, so that a feed's histories can be tried without processes."""

import contextlib
import functools
import itertools
import mmap

import jax
import msgspec
import numpy as np

import meshcut
from meshcut.data import looping
from meshcut.data.cursor import Cursor, Cursors, find_misread
from meshcut.data.items import END
from meshcut.data.reading import Reading, feed_of
from meshcut.data.resuming import fingerprints_of
from meshcut.data.schedules import as_feed
from meshcut.data.sources import recording_sources
from meshcut.errors import BadInput
from meshcut.job.going_on import GoingOn


class Noted:
    """Notes which records any fork has read."""

    def __init__(self):
        self.clear()

    def clear(self):
        """Forks that are still reading ahead go on with the old notes."""
        self._is_read = np.frombuffer(mmap.mmap(-1, 1 << 20), bool)

    def __call__(self, number):
        self._is_read[number] = True

    def count(self, numbers=slice(None)):
        return int(self._is_read[numbers].sum())


def only_skip(monkeypatch):
    """Has loops skip to their places with no proof, to show what the skip alone reads and gives."""
    monkeypatch.setattr(looping.Looping, "_start_prover", lambda self: None)


def stay_in_the_pass(monkeypatch):
    """Keeps a fork from reading ahead into the next pass, whose records would be noted as read again."""

    def given_by(*arguments, given_by=looping.given_by):
        for given in given_by(*arguments):
            if given.record is END:
                return
            yield given

    monkeypatch.setattr(looping, "given_by", given_by)


class Counted:
    """An iterable with a state, as Hugging Face's have."""

    def __init__(self, records):
        self.records, self.first, self.next = records, 0, 0

    def __iter__(self):
        self.next = self.first
        while self.next < len(self.records):
            self.next += 1
            yield self.records[self.next - 1]

    def state_dict(self):
        return {"next": self.next}

    def load_state_dict(self, state):
        self.first = self.next = state["next"]


class Forgetful(Counted):
    """Its state loses some records, as that of a shuffle buffer does."""

    def load_state_dict(self, state):
        self.first = self.next = state["next"] + 3


class Run:
    """The commits of a run, and the batches that its steps have had."""

    def __init__(self, seed=0):
        self.cursors, self.batches = Cursors.beginning(0, Cursor(seed)), []

    def fork(self):
        other = Run()
        other.cursors, other.batches = self.cursors, list(self.batches)
        return other

    def replaying(self):
        """Has all later commands replay their loops, as after a skip that was found wrong."""
        self.cursors = msgspec.structs.replace(
            self.cursors, now=msgspec.structs.replace(self.cursors.now, replays=True)
        )
        return self

    def train(self, build, steps, machines=1, may_change=False, place=None, faults=()):
        """Runs a command. After each step in `faults`, it goes back to the last commit, with one new loader."""
        with recording_sources() as sources:
            job = meshcut.Job({}, int, build(), int)
        step, cursor = self.cursors.step, self.cursors.now
        fingerprints = functools.partial(fingerprints_of, feed_of(job.batch))
        going_on = GoingOn(job, sources, range(step, steps), place or {}, fingerprints)
        if may_change or going_on.is_told_to_move(cursor):
            self.cursors = Cursors.beginning(step, going_on.after_a_change(cursor, None, lambda: self._has_last(build)))
            self.notes = going_on.describe(self.cursors.now)
        else:
            self.cursors = msgspec.structs.replace(self.cursors, now=going_on.as_before(cursor))
        loaders = [_Loader(build, self.cursors.now) for _ in range(machines)]
        cursors, made, faults = self.cursors, {}, set(faults)
        while cursors.step < steps:
            parts, reports = zip(
                *(each.make(cursors.step, at, machines) for at, each in enumerate(loaders)), strict=True
            )
            assert find_misread(dict(enumerate(reports))) is None
            batch = jax.tree.map(lambda *rows: np.concatenate(rows), *parts)
            assert_equal(made.setdefault(cursors.step, batch), batch)
            cursors = cursors.after(cursors.step + 1, reports)
            if cursors.step in faults:
                faults.remove(cursors.step)
                cursors = self.cursors
                loaders = [*loaders[1:], _Loader(build, cursors.now)]
                for each in loaders:
                    each.reading.go_on_from(cursors.now)
            elif cursors.step % 5 == 0 or cursors.step == steps:
                self.cursors = Cursors.unpacked(cursors.packed())
        for each in loaders:
            each.reading.settle()
        self.batches += [made[number] for number in sorted(made)]
        return self

    def _has_last(self, build):
        with contextlib.suppress(AssertionError, BadInput):
            rows, _ = _Loader(build, self.cursors.before_last).make(self.cursors.step - 1, 0, 1)
            assert_equal(rows, self.batches[-1])
            return True
        return False

    def rows(self, leaf=None):
        return list(itertools.chain.from_iterable((each[leaf] if leaf else each).tolist() for each in self.batches))


class _Loader:
    def __init__(self, build, cursor):
        self.feed = as_feed(build())
        self.reading = Reading(self.feed, cursor)

    def make(self, step, machine, machines):
        def own(leaf):
            return np.array(leaf[leaf.shape[0] * machine // machines : leaf.shape[0] * (machine + 1) // machines])

        with self.reading.batch(step) as made:
            rows = jax.tree.map(own, self.feed(step))
        return rows, made.reached()


def assert_equal(one, other):
    assert jax.tree.structure(one) == jax.tree.structure(other)
    for first, second in zip(jax.tree.leaves(one), jax.tree.leaves(other), strict=True):
        np.testing.assert_array_equal(first, second, strict=True)
