"""A job object's batches are made in the caller's process, beside its observers, and that cannot be replaced."""

import contextlib
import functools
import os
import signal
import sqlite3
import threading
import time

import jax
import numpy as np
import pytest

import meshcut
from meshcut import commits
from meshcut.data import Examples, Schedule
from meshcut.runtime.loader import errands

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
    assert commits.open_log(tmp_path).latest.step == 10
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


def test_a_stuck_batch_holds_back_no_stop_and_is_not_trained_from_in_silence(tmp_path, monkeypatch):
    monkeypatch.setattr(errands, "PATIENCE_S", 0.1)
    events, tries = [], []

    def batch(n):
        tries.append(n)
        if n == 3 and tries.count(3) == 1:
            while not (latest := commits.open_log(tmp_path).latest) or latest.step < 3:
                time.sleep(0.1)
            os.kill(os.getpid(), signal.SIGTERM)
            time.sleep(120)
        return np.int32([n])

    job = job_of(batch)
    with pytest.raises(meshcut.StoppedEarly) as stop:
        meshcut.train(job, steps=5, commit_every=3, run_dir=tmp_path, observers=[events.append])
    assert stop.value.result.stopped_by
    assert [each["step"] for each in events if each["event"] == "step"] == [1, 2, 3]
    with pytest.raises(meshcut.BadInput, match=r"batch\(3\) was interrupted"):
        meshcut.train(job, steps=5, run_dir=tmp_path)
    assert meshcut.train(job, steps=5, run_dir=tmp_path).metrics["total"] == 10


@pytest.mark.parametrize("is_open", [False, True])
def test_a_jobs_code_its_audit_and_the_observers_run_only_on_the_callers_thread(tmp_path, is_open):
    def seen(kind, result):
        threads.setdefault(kind, set()).add(threading.get_ident())
        return result

    def job():
        def step(total, x):
            return (total + x[0], {"said": meshcut.Text(x[None])})

        def batch(n):
            return seen("audit" if 5 < n < 15 else "batch", np.int32([n]))

        return meshcut.Job({"data": 1}, lambda key: 0, batch, step, decode=lambda ids: seen("decode", "text"))

    threads, observers = {}, [lambda event: seen(event["event"], None)]
    meshcut.train(job(), steps=20, run_dir=tmp_path, observers=[])
    threads.clear()
    if is_open:
        with meshcut.open(job(), run_dir=tmp_path, observers=observers) as run:
            run.step()
    else:
        meshcut.train(job(), steps=21, run_dir=tmp_path, observers=observers)
    assert threads.keys() >= {"audit", "batch", "decode", "step", "commit"}
    assert set().union(*threads.values()) == {threading.get_ident()}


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


def test_the_time_that_a_batch_waits_for_an_observer_counts_for_no_deadline(tmp_path):
    def observe(event):
        if event["event"] == "step" and event["step"] == 1:
            time.sleep(8)

    job = job_of(lambda n: time.sleep(0.02) or np.int32([1]))
    result = meshcut.train(job, steps=60, run_dir=tmp_path, step_deadline_s=4, observers=[observe])
    assert (result.failures, result.metrics["total"]) == (0, 60)


def test_an_observer_may_evaluate_the_job_that_waits_for_it(tmp_path):
    valid, found = meshcut.Evaluation(lambda total, x: x.sum() + total, np.ones(8, np.int32), 4), []
    job = job_of(lambda n: np.int32([1]), evaluations={"valid": valid})

    def observe(event):
        if event["event"] == "commit" and event["step"] == 2:
            found.append(meshcut.evaluate(job, tmp_path).step)

    meshcut.train(job, steps=2, run_dir=tmp_path, observers=[observe])
    assert found == [2]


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


@pytest.mark.parametrize(
    ("signals", "raised"), [([signal.SIGINT] * 2, KeyboardInterrupt), ([signal.SIGTERM], SystemExit)]
)
def test_a_stuck_batch_of_a_loop_can_be_ended_and_is_not_trained_from_in_silence(signals, raised, tmp_path):
    def batch(n):
        if n == 1 and signals:
            for number in signals:
                signal.raise_signal(number)
            time.sleep(60)
        return np.int32([1])

    previous = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with meshcut.open(job_of(batch), run_dir=tmp_path) as run:
            run.step()
            with pytest.raises(raised):
                run.step()
            assert run.commit() == 1 and signal.getsignal(signal.SIGINT) is signal.default_int_handler
            signals = []
            with pytest.raises(meshcut.BadInput, match=r"(?s)batch\(1\) was interrupted.*half filled"):
                run.step()
            assert run.steps_done == 1
    finally:
        signal.signal(signal.SIGINT, previous)


def test_a_loops_batch_has_the_settings_and_the_locks_of_its_thread(tmp_path):
    def batch(n):
        assert lock.acquire(timeout=2)
        lock.release()
        return np.int32([jax.random.randint(jax.random.key(n), (), 0, 10**6)])

    lock = threading.RLock()
    with jax.default_prng_impl("rbg"), meshcut.open(job_of(batch), run_dir=tmp_path) as run:
        assert run.step()["total"] == batch(0)
        with lock:
            assert run.step()["total"] == batch(0) + batch(1)


def test_the_audit_of_a_resumed_loop_does_not_wait_for_a_lock_that_the_loop_holds(tmp_path):
    def batch(n):
        if lock.acquire(timeout=0 if waits else 2):  # With no timeout, the run hangs.
            lock.release()
        else:
            waits.append(n)
        return np.int32([1])

    lock, waits = threading.RLock(), []
    meshcut.train(job_of(batch), steps=5, run_dir=tmp_path)
    with lock, meshcut.open(job_of(batch), run_dir=tmp_path) as run:
        run.step()
    if waits:
        pytest.fail("a batch has waited for the loop")


@pytest.mark.parametrize("method", ["step", "close"])
def test_an_observer_that_uses_the_run_is_refused_at_once(method, tmp_path):
    def observe(event):
        if event["event"] == "step":
            getattr(run, method)()

    run = meshcut.open(job_of(lambda n: np.int32([1])), run_dir=tmp_path, observers=[observe])
    with pytest.raises(meshcut.BadInput, match="An observer cannot"), run:
        run.step()
    assert run.result.committed_step == 1


def test_a_loop_that_shares_a_lock_with_its_observer_can_resume(tmp_path):
    job, lock, totals = job_of(lambda n: time.sleep(0.01) or np.int32([1])), threading.RLock(), []

    def observe(event):
        assert lock.acquire(timeout=30), "the loop hangs"
        lock.release()

    meshcut.train(job, steps=100, run_dir=tmp_path, observers=[])
    with meshcut.open(job, run_dir=tmp_path, observers=[observe]) as run:
        for _ in range(60):
            with lock:
                time.sleep(0.05)
                totals.append(run.step()["total"])
    assert totals == list(range(101, 161))


class Shards:
    """Its read of the second shard fails once, halfway."""

    def __init__(self, size=1, before_failing=lambda: None):
        self.kept, self.source, self.before_failing = {}, Examples(np.arange(999, dtype=np.int32), size), before_failing

    def batch(self, n):
        if n // 10 not in self.kept:
            self.kept[n // 10] = [1]
            if n // 10 == 1:
                self.before_failing()
                raise OSError("once")
            self.kept[n // 10].append(1)
        return 0 * self.source(n)[:] + sum(self.kept[n // 10])


def test_an_error_ahead_of_a_runs_last_step_is_raised_by_the_next_run(tmp_path):
    has_failed, shards = threading.Event(), Shards()
    shards.before_failing = has_failed.set

    def stop_early(event):
        if has_failed.is_set():
            raise TimeoutError

    with pytest.raises(TimeoutError):
        meshcut.train(job_of(shards.batch), steps=12, run_dir=tmp_path / "a", observers=[stop_early])
    assert meshcut.train(job_of(shards.batch), steps=10, run_dir=tmp_path / "b").metrics["total"] == 20
    with pytest.raises(meshcut.BadInput, match=r"batch\(10\), OSError: once"):
        meshcut.train(job_of(shards.batch), steps=12, run_dir=tmp_path / "b")


@pytest.mark.parametrize("is_reopened", [False, True])
def test_an_error_after_ctrl_c_is_raised_before_the_batch_is_made_again(tmp_path, is_reopened):
    def interrupt():
        signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
        time.sleep(0.7)

    job, previous = job_of(Shards(1, interrupt).batch), signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(meshcut.BadInput, match="OSError: once"):
            with meshcut.open(job, run_dir=tmp_path) as run:
                with pytest.raises(KeyboardInterrupt):
                    while True:
                        run.step()
                if not is_reopened:
                    assert run.steps_done == 10
                    run.step()
            meshcut.open(job, run_dir=tmp_path).close()
    finally:
        signal.signal(signal.SIGINT, previous)


@pytest.mark.parametrize("is_open", [False, True])
def test_a_caller_who_has_seen_the_error_may_try_again_as_in_a_loop(tmp_path, is_open):
    def batch(n):
        if n == 2 and faults:
            raise faults.pop()
        return np.int32([n])

    faults = [OSError("once")]
    with meshcut.open(job_of(batch), run_dir=tmp_path) if is_open else contextlib.nullcontext() as run:

        def finish():
            if is_open:
                return [run.step() for _ in range(run.steps_done, 4)][-1]
            return meshcut.train(job_of(batch), steps=4, run_dir=tmp_path).metrics

        with pytest.raises(meshcut.MeshcutError, match="OSError: once"):
            finish()
        assert finish()["total"] == 6


@pytest.mark.parametrize("is_open", [False, True])
def test_an_observer_that_waits_at_a_lock_spoils_no_draw_that_a_batch_caches(tmp_path, is_open):
    has_seeded = threading.Event()

    def observe(event):
        if event["event"] == "step" and event["step"] == 1:
            has_seeded.clear()
            has_seeded.wait(3)
            np.random.random()

    @functools.cache
    def batch(n):
        np.random.seed(n)
        has_seeded.set()
        time.sleep(0.02)
        return np.int32([np.random.randint(1000)])

    if is_open:
        with meshcut.open(job_of(batch), run_dir=tmp_path, observers=[observe]) as run:
            total = [run.step() for _ in range(30)][-1]["total"]
    else:
        total = meshcut.train(job_of(batch), steps=30, run_dir=tmp_path, observers=[observe]).metrics["total"]
    assert total == sum(np.random.RandomState(n).randint(1000) for n in range(30))


@pytest.mark.parametrize("is_scheduled", [False, True])
def test_an_error_in_a_check_before_the_run_is_final_too(tmp_path, is_scheduled):
    def stage(size, fails):
        def batch(n):
            if n // 6 not in shards:
                shards[n // 6] = [1]
                if n // 6 == 1 and fails:
                    raise OSError("once")
                shards[n // 6].append(1)
            return 0 * source(n)[:] + sum(shards[n // 6])

        source, shards = Examples(np.arange(1000, dtype=np.int32), size), {}
        source = source.starting(call=5, example=20) if fails else source
        return batch

    meshcut.train(job_of(first := stage(4, False)), steps=5, run_dir=tmp_path)
    later = Schedule({0: first, 5: stage(8, True)}) if is_scheduled else stage(8, True)
    with pytest.raises(meshcut.MeshcutError, match="OSError: once"):
        meshcut.train(job_of(later), steps=12, run_dir=tmp_path, allow_changes={"program", "data"})
