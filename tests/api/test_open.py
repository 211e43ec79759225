"""`meshcut.open` on one machine: a loop around it computes what a loop over `jax.jit` does."""

import contextlib
import multiprocessing
import os
import signal
import sys
import threading
import warnings

import jax
import jax.numpy as jnp
import numpy as np
import psutil
import pytest
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.commits.locks import is_live
from meshcut.runtime import read_events
from tests.runtime.commands import JOB, eventually, is_gone

pytestmark = pytest.mark.processes


def init(key):
    return {"table": jax.random.randint(key, (7, 5), 0, 100), "key": key, "rate": 2}


def batch(step):
    return {"x": np.random.default_rng(step).integers(0, 9, (5, 7), np.int32), "scale": np.float32(1)}


def step(state, batch):
    table = (3 * state["table"] + batch["x"].T) % 1009
    rate = state["rate"] + jnp.int32(0)
    return {"table": table, "key": jax.random.fold_in(state["key"], 1), "rate": rate}, {"sums": (table.sum(0),)}


def look(state, x, *, shift=0):
    rows = jax.lax.with_sharding_constraint(x @ state["table"] + shift, P("a"))
    return {"rows": rows, "key": state["key"], "wraps": state["rate"] * jnp.uint8(200), "table": state["table"]}


def job(**fields):
    fields = {"init": init, "batch": batch, "step": step, "state_rules": {"table": P("a")}} | fields
    return meshcut.Job({"a": 2}, batch_rules={"x": P("a")}, **fields)


def events(run_dir, name):
    return [event for event in read_events(run_dir) if event["event"] == name]


def newest_worker(run_dir):
    """Its event may be written a little later than it has started."""
    return next(
        (each["pid"] for each in events(run_dir, "worker_started")[-1:] if psutil.pid_exists(each["pid"])), None
    )


def assert_same(got, wanted):
    assert jax.tree.structure(got) == jax.tree.structure(wanted)
    for one, other in zip(jax.tree.leaves(got), jax.tree.leaves(wanted), strict=True):
        assert (one.dtype, one.shape) == (other.dtype, other.shape) and (one == other).all()


def on_one_device(state, x, **keywords):
    with jax.sharding.use_abstract_mesh(jax.sharding.AbstractMesh((1,), ("a",), (jax.sharding.AxisType.Auto,))):
        return jax.jit(look)(state, x, **keywords)


@pytest.mark.parametrize("engine", ["native", "jax"])
def test_a_loop_equals_one_on_one_device_through_a_crash_and_a_reopening(tmp_path, engine):
    state, reused, before = init(jax.random.key(0)), batch(0), set(psutil.Process().children(recursive=True))
    with meshcut.open(job(), run_dir=tmp_path, engine=engine, commit_every=100) as run:
        for number in range(5):
            assert run.steps_done == number
            x, shift = batch(50)["x"][: 3 + 2 * (number > 3)], np.int32(number)
            assert_same(run.call(look, x, shift=shift), on_one_device(state, x, shift=shift))
            reused["x"][:] = batch(100 + number)["x"]
            state, metrics = jax.jit(step)(state, reused if number % 2 else batch(number))
            assert_same(run.step(reused) if number % 2 else run.step(), metrics)
            if number == 2:
                os.kill(eventually(lambda: newest_worker(tmp_path)), signal.SIGKILL)
        started = [each for each in psutil.Process().children(recursive=True) if each not in before]
        of_the_run = [each for each in started if not is_gone(each) and "meshcut.runtime" in " ".join(each.cmdline())]
    assert run.result.committed_step == 5 and run.result.failures
    assert of_the_run and all(map(is_gone, of_the_run))
    with pytest.raises(meshcut.BadInput, match="closed"):
        run.step()
    with meshcut.open(job(), run_dir=tmp_path, engine=engine) as run:
        assert run.steps_done == run.commit() == 5
        assert_same(run.step(batch(7)), jax.jit(step)(state, batch(7))[1])
        assert run.commit() == 6


def test_a_job_file_ends_with_the_digest_of_train_which_can_take_turns_with_it(tmp_path):
    from tests.runtime.job import build

    mesh = {"data": 2, "model": 1}
    wanted = meshcut.train(JOB, mesh, steps=6, run_dir=tmp_path / "train")
    with meshcut.open(JOB, mesh, run_dir=tmp_path / "open") as run:
        run.step()
        assert run.call(lambda state: state["count"]) == 1
        run.step()
        run.step(build(mesh).batch(2))
    assert meshcut.train(JOB, mesh, steps=6, run_dir=tmp_path / "open").state_digest == wanted.state_digest


def test_a_mistake_or_a_function_that_does_not_fit_is_refused_and_the_run_goes_on(tmp_path):
    def huge(state):
        return jnp.arange(1 << 25) + state["table"][0, 0]

    with meshcut.open(job(memory_per_device=30 << 20), run_dir=tmp_path) as run:
        run.step()
        with pytest.raises(meshcut.DoesNotFit, match=r"huge does not fit(.|\n)*test_open.py"):
            run.call(huge)
        with pytest.raises(meshcut.BadInput, match=r"test_open.py(.|\n)*missing"):
            run.call(lambda state: state["missing"])
        with pytest.raises(meshcut.BadInput, match=r"'x' is int32\[7\], not int32\[5, 7\]"):
            run.step(batch(0) | {"x": batch(0)["x"][4]})
        with pytest.raises(meshcut.BadInput, match=r"With x \[4, 7\]: While tracing step"):
            run.step(batch(0) | {"x": batch(0)["x"][:4]})
        with pytest.raises(meshcut.BadInput, match=r"in use|running"):
            meshcut.open(job(), run_dir=tmp_path)
        for _ in range(2):  # Each is another function, and the same program.
            ramp = run.call(lambda state: jnp.arange(3 << 20) + state["rate"])
            np.testing.assert_array_equal(ramp, np.arange(3 << 20) + 2)
        assert 6 << 20 < run.peak_bytes <= 30 << 20
        run.step()
    assert run.result.committed_step == 2 and run.result.measured_process_bytes <= run.process_bytes
    assert len(events(tmp_path, "worker_started")) == 2 and not events(tmp_path, "abort")


def test_an_interrupted_step_is_still_taken_and_an_exception_commits(tmp_path):
    may_go_on = threading.Event()

    def interrupting(number):
        if number == 1 and not may_go_on.is_set():
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            threading.Timer(5, may_go_on.set).start()
            may_go_on.wait()
        return batch(number)

    previous = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(ZeroDivisionError), meshcut.open(job(batch=interrupting), run_dir=tmp_path) as run:
            run.step()
            with pytest.raises(KeyboardInterrupt):
                run.step()
            assert may_go_on.is_set() and run.steps_done == 2
            run.step()
            raise ZeroDivisionError
    finally:
        signal.signal(signal.SIGINT, previous)
    assert run.result.committed_step == events(tmp_path, "commit")[-1]["step"] == 3


def test_a_nan_is_raised_by_its_step_and_is_not_committed(tmp_path):
    def scaled(state, batch):
        return {"table": state["table"] * batch["scale"]}, {}

    floats = job(init=lambda key: {"table": jnp.ones(4)}, step=scaled)
    with pytest.raises(meshcut.MeshcutError, match="NaN"), meshcut.open(floats, run_dir=tmp_path) as run:
        run.step()
        assert run.commit() == 1
        run.step(batch(0) | {"scale": np.float32("nan")})
        raise AssertionError
    assert events(tmp_path, "commit")[-1]["step"] == run.steps_done == 1


def test_only_the_batches_after_the_last_given_one_are_checked_on_a_resume(tmp_path):
    def changed_at(wrong):
        return job(batch=lambda number: batch(number + 100 * (number == wrong)))

    with meshcut.open(job(), run_dir=tmp_path) as run:
        for number in range(6):
            run.step(batch(50)) if number == 2 else run.step()
    with pytest.raises(meshcut.MeshcutError, match=r"batch\(4\), which step 5 trained on"):
        meshcut.open(changed_at(4), run_dir=tmp_path).close()
    assert meshcut.open(changed_at(2), run_dir=tmp_path).close().committed_step == 6


def test_a_process_that_is_forked_in_the_loop_does_not_keep_the_run(tmp_path):
    with contextlib.ExitStack() as stack:
        with meshcut.open(job(), run_dir=tmp_path) as run, warnings.catch_warnings(action="ignore"):
            pool = stack.enter_context(multiprocessing.get_context("fork").Pool(1))
            run.step(pool.apply(dict, [batch(0)]))
        assert not is_live(tmp_path)


JOB_WITH_A_MODULE = """
import meshcut, numpy as np, settings_of_an_open_job as settings
def build(mesh):
    batch = lambda step: np.int32(step * settings.SCALE)
    return meshcut.Job(mesh, lambda key: np.int32(0), batch, lambda state, batch: (state, (batch, settings.SCALE)))
"""


def test_the_batches_of_a_job_file_see_what_its_step_sees_of_an_assignment(tmp_path, monkeypatch):
    (tmp_path / "settings_of_an_open_job.py").write_text("SCALE = 1")
    (tmp_path / "job_with_a_module.py").write_text(JOB_WITH_A_MODULE)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr("settings_of_an_open_job.SCALE", 5)
    try:
        with meshcut.open(tmp_path / "job_with_a_module.py", {"a": 1}, run_dir=tmp_path / "run") as run:
            assert [run.step(), run.step()] == [(0, 5), (5, 5)]
    finally:
        del sys.modules["settings_of_an_open_job"], sys.modules["job_with_a_module"]


def test_arrays_of_any_type_and_size_come_back_as_they_went(tmp_path):
    dtypes = (bool, jnp.int4, jnp.bfloat16, jnp.float8_e4m3fn, np.complex64)
    given = (
        [np.arange(15).reshape(5, 3).astype(dtype).T for dtype in dtypes],
        np.ones((0, 3), np.int8),
        np.int16(7),
        None,
    )

    def through(_, split, *others):
        return jax.lax.with_sharding_constraint(split, P(None, "a")), *others

    with meshcut.open(job(), run_dir=tmp_path) as run:
        assert_same(run.call(through, *given), given)
        assert run.call(lambda _: None) is None


def test_an_observer_may_read_the_step_and_its_exception_loses_none(tmp_path):
    committed = []

    def observe(event):
        if event["event"] == "commit":
            committed.append(run.steps_done)
        elif event["event"] == "step":
            run.commit()

    run = meshcut.open(job(), run_dir=tmp_path, commit_every=10**9, observers=[observe])
    with pytest.raises(meshcut.BadInput, match="An observer cannot use the run"), run:
        while True:
            run.step()
    assert committed == [run.result.committed_step] == [run.steps_done]


def test_a_call_that_begins_before_its_trace_still_sees_a_changed_variable(tmp_path):
    shift = 0

    def shifted(state):
        return state["rate"] + shift

    with meshcut.open(job(), run_dir=tmp_path) as run:
        for shift in (0, 0, 0, 1, 1, 1, 0):
            assert run.call(shifted) == 2 + shift
