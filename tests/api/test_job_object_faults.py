"""A job object's batches are made in the caller's process, beside its observers, and that cannot be replaced."""

import functools
import os
import signal
import sqlite3
import threading
import time

import numpy as np
import pytest

import meshcut
from meshcut import checkpoint
from meshcut.data import Examples, Schedule
from meshcut.runtime.input import job_thread, observing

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


def test_a_cache_that_an_error_has_left_half_filled_is_not_trained_on(tmp_path):
    def build(*faults):
        def batch(n):
            if n // 10 not in shards:
                shards[n // 10] = [1]
                if n == 10 and faults:
                    raise faults[0]
                shards[n // 10].append(1)
            return np.int32([sum(shards[n // 10])])

        shards = {}
        return job_of(batch)

    with pytest.raises(meshcut.MeshcutError, match=r"batch\(10\)(.|\n)*Build it anew"):
        meshcut.train(build(OSError("once")), steps=12, run_dir=tmp_path)
    assert checkpoint.open_log(tmp_path).latest.step == 10
    assert meshcut.train(build(), steps=12, run_dir=tmp_path).metrics["total"] == 24


def test_a_connection_that_is_tied_to_its_thread_outlives_one_slow_batch(tmp_path):
    connection, pauses = functools.cache(lambda: sqlite3.connect(":memory:")), [5]

    def batch(n):
        if n > 9:
            connection().execute("select 1")
        if n == 12 and pauses:
            time.sleep(pauses.pop())  # It outlasts its loader.
        return np.int32([n])

    assert meshcut.train(job_of(batch), steps=15, run_dir=tmp_path, stall_limit_s=1).metrics["total"] == 105


def test_a_stuck_batch_holds_back_no_stop_and_gets_no_second_call_beside_it(tmp_path, monkeypatch):
    monkeypatch.setattr(job_thread, "LEFT_BEHIND_S", 0.1, raising=False)
    may_return, events, tries = threading.Event(), [], []

    def batch(n):
        tries.append(n)
        if n == 3 and tries.count(3) == 1:
            while not (latest := checkpoint.open_log(tmp_path).latest) or latest.step < 3:
                time.sleep(0.1)
            os.kill(os.getpid(), signal.SIGTERM)
            may_return.wait(120)
        return np.int32([n])

    job = job_of(batch)
    try:
        assert meshcut.train(job, steps=5, commit_every=3, run_dir=tmp_path, observers=[events.append]).stopped_by
        assert [each["step"] for each in events if each["event"] == "step"] == [1, 2, 3]
        with pytest.raises(meshcut.BadInput, match="has not returned"):
            meshcut.train(job, steps=5, run_dir=tmp_path)
    finally:
        may_return.set()
    monkeypatch.undo()
    assert meshcut.train(job, steps=5, run_dir=tmp_path).metrics["total"] == 10


@pytest.mark.parametrize("is_open", [False, True])
def test_a_brief_observer_never_runs_beside_a_batch(tmp_path, is_open):
    inside, overlaps = [], []

    def work(given):
        if isinstance(given, int) or (given["event"] == "step" and given["step"] < 60):
            inside.append(type(given))
            time.sleep(0.02)
            overlaps.append(len(set(inside)) > 1)
            inside.remove(type(given))
        return np.int32([1])

    if is_open:
        with meshcut.open(job_of(work), run_dir=tmp_path, observers=[work]) as run:
            for _ in range(60):
                run.step()
    else:
        meshcut.train(job_of(work), steps=60, run_dir=tmp_path, observers=[work])
    assert len(overlaps) > 118 and not any(overlaps)


def test_an_observer_may_evaluate_the_job_that_waits_for_it(tmp_path):
    valid, found = meshcut.Evaluation(lambda total, x: x.sum() + total, np.ones(8, np.int32), 4), []
    job = job_of(lambda n: np.int32([1]), evaluations={"valid": valid})

    def observe(event):
        if event["event"] == "commit" and event["step"] == 2:
            found.append(meshcut.evaluate(job, tmp_path).step)

    meshcut.train(job, steps=2, run_dir=tmp_path, observers=[observe])
    assert found == [2]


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
        has_seeded.wait(1)
        np.random.random()
        has_drawn.set()
    maker.join()
    assert drawn == [np.random.RandomState(1).random()]


def test_a_batch_that_ctrl_c_interrupts_is_finished_and_not_made_again(tmp_path):
    def batch(n):
        if n not in shards:
            shards[n] = [n]
            if n == 1:
                signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
                time.sleep(0.5)
            shards[n].append(100)
        return np.int32([sum(shards[n])])

    shards, previous = {}, signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with meshcut.open(job_of(batch), run_dir=tmp_path) as run:
            run.step()
            with pytest.raises(KeyboardInterrupt):
                run.step()
            assert run.step()["total"] == 303
    finally:
        signal.signal(signal.SIGINT, previous)


@pytest.mark.parametrize("wakes", [False, True])
def test_a_loops_batch_passes_an_observer_that_waits_for_the_loop_but_is_made_again_if_that_wakes(wakes):
    turns, is_inside, may_leave, tries = observing.Observing(), threading.Event(), threading.Event(), []
    (thread := threading.Thread(target=turns.observer()(lambda: is_inside.set() or may_leave.wait(60)))).start()
    is_inside.wait()

    def make():
        if wakes:
            may_leave.set()
            thread.join()
        tries.append(None)
        return len(tries)

    assert turns.for_a_loop(make) == 1 + wakes and thread.is_alive() != wakes
    may_leave.set()


@pytest.mark.parametrize("is_scheduled", [False, True])
def test_an_error_in_a_probe_is_final_too(tmp_path, is_scheduled):
    def stage(size, fails):
        def batch(n):
            if n // 10 not in shards:
                shards[n // 10] = [1]
                if n // 10 == 1 and fails:
                    raise OSError("once")
                shards[n // 10].append(1)
            return 0 * source(n)[:] + sum(shards[n // 10])

        source, shards = Examples(np.arange(1000, dtype=np.int32), size), {}
        return batch

    meshcut.train(job_of(first := stage(4, False)), steps=5, run_dir=tmp_path)
    later = Schedule({0: first, 5: stage(8, True)}) if is_scheduled else stage(8, True)
    with pytest.raises(meshcut.MeshcutError, match="OSError: once"):
        meshcut.train(job_of(later), steps=12, run_dir=tmp_path, allow_changes={"program", "data"})
