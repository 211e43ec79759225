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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="The audit has a thread of its own.")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/polling_observer_stalls_an_open_run.md")
def test_an_observer_that_polls_for_the_loop_does_not_hold_up_its_batch():
    turns, is_inside, is_made = observing.Observing(), threading.Event(), threading.Event()

    def observe():
        with turns.observer():
            is_inside.set()
            seen.append(any(is_made.wait(0.25) for _ in range(20)))

    seen = []
    (observer := threading.Thread(target=observe)).start()
    is_inside.wait()
    turns.for_a_loop(is_made.set)
    observer.join()
    assert seen == [True]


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


def test_a_loop_that_shares_a_lock_with_its_observer_can_resume(tmp_path):
    job, lock, totals = job_of(lambda n: time.sleep(0.01) or np.int32([1])), threading.Lock(), []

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


def test_an_error_of_a_probe_beyond_a_runs_last_step_is_raised_by_the_next_run(tmp_path):
    meshcut.train(job_of(Shards(4).batch), steps=5, run_dir=tmp_path)
    meshcut.train(job := job_of(Shards(8).batch), steps=7, run_dir=tmp_path, allow_changes={"program", "data"})
    with pytest.raises(meshcut.BadInput, match="OSError: once"):
        meshcut.train(job, steps=30, run_dir=tmp_path)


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


def compute(seconds, _):
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        pass


AT_A_LOCK = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="It may be waiting for the loop.")
DELAYS = {"sleep": lambda seconds, _: time.sleep(seconds), "work": compute, "lock": lambda _, event: event.wait(5)}


@pytest.mark.parametrize("delay", ["sleep", "work", pytest.param("lock", marks=AT_A_LOCK)])
def test_a_slow_observer_spoils_no_draw_that_a_loops_batch_caches(monkeypatch, delay):
    monkeypatch.setattr(observing, "PATIENCE_S", 0.1)
    turns, is_inside, has_seeded = observing.Observing(), threading.Event(), threading.Event()

    def observe():
        is_inside.set()
        DELAYS[delay](1, has_seeded)
        np.random.random()

    @functools.cache
    def make():
        np.random.seed(1)
        has_seeded.set()
        thread.join()
        return np.random.random()

    (thread := threading.Thread(target=turns.observer()(observe))).start()
    is_inside.wait()
    if turns.for_a_loop(make) != np.random.RandomState(1).random():
        pytest.fail("the batch has kept another draw")


def test_a_loops_batch_passes_an_observer_that_waits_for_the_loop_at_a_pipe(monkeypatch):
    monkeypatch.setattr(observing, "PATIENCE_S", 0.1)
    monkeypatch.setattr(observing, "LONGEST_WAIT_S", 0.5)
    turns, is_inside, (reading, writing) = observing.Observing(), threading.Event(), os.pipe()
    (thread := threading.Thread(target=turns.observer()(lambda: is_inside.set() or os.read(reading, 1)))).start()
    is_inside.wait()
    assert turns.for_a_loop(thread.is_alive)
    os.close(writing)
    thread.join()
    os.close(reading)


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
