"""A job object's batches are made in the caller's process, beside its observers, and that cannot be replaced."""

import contextlib
import functools
import sqlite3
import threading
import time

import numpy as np
import pytest

import meshcut
from meshcut.runtime.input import observing

pytestmark = pytest.mark.processes


def job_of(batch, **more):
    return meshcut.Job(
        {"data": 1}, lambda key: 0, batch, lambda total, x: (total + x[0], {"total": total + x[0]}), **more
    )


def test_the_error_of_a_later_batch_fails_no_earlier_evaluation(tmp_path):
    data, valid = (
        np.ones((5, 1), np.int32),
        meshcut.Evaluation(lambda total, x: x.sum() + total, np.ones(400, np.int32), 4),
    )
    job, events = job_of(lambda n: data[n], evaluations={"valid": valid}), []
    with pytest.raises(meshcut.MeshcutError, match=r"batch\(5\)"):
        meshcut.train(job, steps=9, eval_every=4, commit_every=99, run_dir=tmp_path, observers=[events.append])
    assert {(event["event"], event.get("step")) for event in events} >= {("eval", 4), ("commit", 5)}


@pytest.mark.parametrize("kind", [OSError, sqlite3.OperationalError])
def test_a_read_that_fails_once_is_tried_again_with_its_cache_put_right(tmp_path, kind):
    cache, faults = {"shard": None}, [kind("once")]

    def batch(n):
        if n // 10 != cache["shard"]:
            cache["shard"] = n // 10
            if n == 10 and faults:
                raise faults.pop()
            cache["rows"] = np.int32([n // 10])
        return cache["rows"]

    assert meshcut.train(job_of(batch), steps=15, run_dir=tmp_path).metrics["total"] == 5 and not faults


def test_a_connection_that_is_tied_to_its_thread_outlives_one_slow_batch(tmp_path):
    connection, is_retried, tries = functools.cache(lambda: sqlite3.connect(":memory:")), threading.Event(), []

    def batch(n):
        tries.append(n)
        if 12 in tries and sum(each > 9 for each in tries[tries.index(12) :]) > 2:  # It outlasts a second loader too.
            is_retried.set()
        if n > 9:
            connection().execute("select 1")
        if n == 12:
            is_retried.wait(60)
        return np.int32([n])

    assert meshcut.train(job_of(batch), steps=15, run_dir=tmp_path, stall_limit_s=1).metrics["total"] == 105


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A job object's batch is tried again in the same process")
def test_a_cache_that_an_error_has_left_half_filled_is_not_trained_on(tmp_path):
    shards = {}

    def batch(n):
        if n // 10 not in shards:
            shards[n // 10] = [1]
            if n == 10:
                raise OSError("once")
            shards[n // 10].append(1)
        return np.int32([sum(shards[n // 10])])

    with contextlib.suppress(meshcut.MeshcutError):
        assert meshcut.train(job_of(batch), steps=12, run_dir=tmp_path).metrics["total"] == 24


def test_a_brief_observer_never_runs_beside_a_batch(tmp_path, monkeypatch):
    monkeypatch.setattr(observing, "PATIENCE_S", 600)
    inside, overlaps = [], []

    def work(given):
        if isinstance(given, int) or (given["event"] == "step" and given["step"] < 60):
            inside.append(type(given))
            time.sleep(0.02)
            overlaps.append(len(set(inside)) > 1)
            inside.remove(type(given))
        return np.int32([1])

    meshcut.train(job_of(work), steps=60, run_dir=tmp_path, observers=[work])
    assert len(overlaps) > 118 and not any(overlaps)


@pytest.mark.parametrize("user", ["observer", "dataset"])
def test_a_batch_waits_for_a_slow_observer_if_either_uses_a_global_generator(monkeypatch, user):
    monkeypatch.setattr(observing, "PATIENCE_S", 0)
    turns, is_waiting, has_run = observing.Observing(), threading.Event(), threading.Event()

    def is_wanted():
        if user == "observer":
            np.random.random()  # Only now is the batch known to be waiting.
        is_waiting.set()
        return True

    def make():
        with turns.batch(is_wanted):
            has_run.set()

    if user == "dataset":
        pytest.importorskip("torch")
        from meshcut.frontend.torch.datasets import _seeded

        with turns.batch(is_wanted), _seeded(1):
            pass
    with turns.observer():
        threading.Thread(target=make).start()
        assert is_waiting.wait(60) and not has_run.wait(1.5)
    assert has_run.wait(60)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing shows that the two share a generator until then")
def test_a_batch_that_restores_a_generator_is_safe_from_an_observer_that_draws_late(monkeypatch):
    monkeypatch.setattr(observing, "PATIENCE_S", 0.1)
    turns, has_seeded, has_drawn, drawn = observing.Observing(), threading.Event(), threading.Event(), []

    def make():
        with turns.batch(lambda: True):
            state = np.random.get_state()
            np.random.seed(1)
            has_seeded.set()
            has_drawn.wait()
            drawn.append(np.random.random())
            np.random.set_state(state)

    with turns.observer():
        (maker := threading.Thread(target=make)).start()
        has_seeded.wait(60)
        np.random.random()
        has_drawn.set()
    maker.join()
    assert drawn == [np.random.RandomState(1).random()]
