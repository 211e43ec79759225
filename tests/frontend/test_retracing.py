"""A job is compiled once, so it is accepted exactly when `jax.jit` would run the same program at every step."""

import dataclasses
from collections import OrderedDict

import jax
import jax.numpy as jnp
import numpy as np
import optax
import pytest
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.frontend.jax.retracing import with_checked_batches
from meshcut.frontend.trace import trace_job
from tests.runtime.commands import Command

PIXELS = np.full(4, 200, np.uint8)
REF = jax.new_ref(1)


@jax.tree_util.register_dataclass
@dataclasses.dataclass
class Box:
    x: jax.Array
    mode: object = dataclasses.field(metadata={"static": True})


def job_of(state, step, batch=lambda n: PIXELS, **fields):
    return meshcut.Job({"d": 2}, lambda key: state, batch, lambda *arguments: (step(*arguments), {}), **fields)


def boxed(mode):
    return {"inner": Box(np.zeros(4, np.int32), mode)}


def scale_by_mode(state, pixels):
    box = state["inner"]
    scale = 100 if box.mode == 3 else 1
    return {"inner": Box(box.x + jnp.int32(scale), min(box.mode + 1, 3))}


def amplify(state, pixels):
    return {"total": state["total"] + (pixels * state["gain"]).astype(jnp.int32), "gain": state["gain"] + jnp.int32(0)}


REFUSED = {
    "static field, at the third step": (job_of(boxed(0), scale_by_mode), '"inner" changes from Box.*2.*to Box.*3'),
    "static field that never settles": (
        job_of(boxed(0), lambda state, _: {"inner": Box(state["inner"].x, state["inner"].mode + 1)}),
        "at every step",
    ),
    "static field that sets a loop's length": (
        job_of(Box(1, 2), lambda box, _: Box(jax.lax.scan(lambda x, _: (x + 1, None), box.x, length=box.mode)[0], 3)),
        "compute something else",
    ),
    "weak leaf turns strong": (
        job_of({"total": np.zeros(4, np.int32), "gain": 2}, amplify),
        r'(?s)"gain" is first weakly typed.*test_retracing.py:\d+.*jnp.int32',
    ),
    "strong leaf turns weak": (
        job_of([np.zeros(4, np.int32), np.int32(2)], lambda s, x: [s[0] + x * s[1], 2]),
        '"1" is first of type int32',
    ),
    "a Ref that is closed over": (job_of(0, lambda total, _: total + REF[...]), "closes over a Ref"),
    "a Ref in the batch": (job_of(0, lambda total, ref: total + ref[...], lambda n: REF), "holds a jax.Ref"),
    "a token in the state": (job_of(0, lambda *_: jax.lax.create_token()), "not an array"),
    "the gradient of an integer": (job_of(0, lambda i, _: jax.grad(jnp.float32, allow_int=True)(i)), "holds no data"),
    "only evaluation is affected": (
        job_of(2, lambda gain, _: gain + jnp.int32(0), evaluate=lambda gain, x: x * gain, eval_batch=lambda n: PIXELS),
        "trace evaluate again",
    ),
}


@pytest.mark.parametrize("name", REFUSED)
def test_a_job_that_cannot_be_run_faithfully_is_refused(name):
    job, message = REFUSED[name]
    with pytest.raises(meshcut.BadInput, match=message):
        trace_job(job)


def adam_job():
    """All of its weights start weakly typed, and so do its running loss and its history."""
    optimizer, weights = optax.adamw(0.1), {"w": jnp.full((2, 4, 4), 0.3), "scale": 1.0}

    def loss(weights, x):
        layer = jax.checkpoint(lambda x, w: (jnp.tanh(x @ w) * weights["scale"], None))
        return jax.lax.scan(layer, x, weights["w"])[0].sum()

    def step(state, x):
        weights, moments, average, history = state
        value, gradients = jax.value_and_grad(loss)(weights, x)
        updates, moments = optimizer.update(gradients, moments, weights)
        return optax.apply_updates(weights, updates), moments, 0.9 * average + 0.1 * value, [*history[1:], value]

    return job_of((weights, optimizer.init(weights), 0.0, [0.0] * 3), step, lambda n: np.float32([1, 2, n, -1]))


ACCEPTED = {
    "weak types that change no arithmetic": adam_job,
    "a list that becomes a tuple": lambda: job_of([1, 2], lambda state, _: (state[1], state[0] + state[1])),
    "a static field that is not used": lambda: job_of(Box(1, "new"), lambda box, _: Box(box.x + 1, "old")),
    "a leaf that stays weak": lambda: job_of([np.zeros(4, np.int32), 2], lambda s, x: [s[0] + x * s[1], s[1] + 1]),
    "one array in several leaves": lambda: job_of([PIXELS] * 4, lambda s, x: [*[s[0] + s[2]] * 2, x, s[1]]),
    "a number that becomes a NumPy scalar": lambda: job_of(
        np.float32(1), lambda total, rate: total * rate, lambda n: np.cos(n) if n else 0.5
    ),
}


@pytest.mark.parametrize("name", ACCEPTED)
def test_a_harmless_change_is_accepted_and_agrees_with_one_device(name):
    assert meshcut.check(ACCEPTED[name](), steps=4, virtual=True, force_rewrites=False).passed


def test_a_batch_that_would_change_the_program_is_refused_even_after_a_resume():
    def step(total, batch):
        return total + batch.x * (100 if batch.mode == "loud" else 1)

    job = job_of(np.zeros(4, np.int32), step, lambda n: Box(np.ones(4, np.int32), ["a", "b", "loud"][n]))
    assert with_checked_batches(job).batch(1).mode == "b"
    with pytest.raises(meshcut.BadInput, match=r"batch\(2\) differs from batch\(0\).*loud"):
        with_checked_batches(job).batch(2)


def test_a_batch_may_not_change_the_program_through_the_state():
    job = job_of([np.zeros(4, np.int32), 2], lambda s, gain: [s[0] + PIXELS * s[1], gain], [2, np.int32(2)].__getitem__)
    with pytest.raises(meshcut.BadInput, match='"1" is first weakly typed'):
        with_checked_batches(job).batch(1)


def test_a_batch_may_not_bring_its_leaves_in_another_order():
    views = [("left", np.int32(1)), ("right", np.int32(100))]
    job = job_of(PIXELS, lambda s, batch: s + next(iter(batch.values())), lambda n: OrderedDict(views[:: 1 - 2 * n]))
    with pytest.raises(meshcut.BadInput, match="in another order"):
        with_checked_batches(job).batch(1)


def test_an_evaluation_batch_is_checked_too():
    job = job_of(PIXELS, lambda s, _: s, evaluate=lambda s, gain: s * gain, eval_batch=[2, np.int32(2)].__getitem__)
    with pytest.raises(meshcut.BadInput, match=r"eval_batch\(1\) differs"):
        with_checked_batches(job).eval_batch(1)


def build(mesh):
    """This file is also a job, whose gain turns from a Python number into an int32 at batch 2."""
    batch = lambda n: {"pixels": PIXELS, "gain": np.int32(2) if n >= 2 else 2}  # noqa: E731
    return job_of(np.zeros(4, np.int32), lambda total, x: total + x["pixels"] * x["gain"], batch)


@pytest.mark.processes
def test_training_stops_at_a_batch_that_would_change_the_program(tmp_path, monkeypatch, request):
    monkeypatch.setenv("PYTHONPATH", str(request.config.rootpath), prepend=":")
    with Command("train", __file__, "--mesh", "d=2", "--steps", 4, run_dir=tmp_path / "file") as command:
        assert command.wait() != 0
        assert "batch(2) differs from batch(0)" in command.errors
    with pytest.raises(meshcut.MeshcutError, match=r"batch\(2\) differs"):
        meshcut.train(build({"d": 2}), steps=4, run_dir=tmp_path / "live", observers=[])


@pytest.mark.processes
def test_jit_keeps_weak_types_apart_going_in_and_coming_out():
    def function(pixels, gain):
        return pixels * gain, gain + 1

    with meshcut.jit(function, {"d": 2}, (P("d"), None)) as partitioned:
        for gain in (jnp.full(4, 2), jnp.full(4, 2, jnp.int32)):
            for got, want in zip(partitioned(PIXELS, gain), jax.jit(function)(PIXELS, gain), strict=True):
                assert jax.typeof(got) == jax.typeof(want)
                np.testing.assert_array_equal(got, want)
