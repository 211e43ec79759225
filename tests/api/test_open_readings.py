"""A JAX function that is given to `run.call` computes what it would compute now."""

import argparse
import dataclasses
import os

import flax.linen as nn
import jax
import jax.numpy as jnp
import numpy as np
import pytest

import meshcut

pytestmark = pytest.mark.processes

TEMPERATURE = 1.0


@dataclasses.dataclass
class Sampling:
    top_k: int = 1


class Trainer:
    def __init__(self):
        self.losses, self.table, self.key = [], np.zeros(3), jax.random.key(0)
        self.flags, self.sampling, self.layer = (
            argparse.Namespace(scale=1),
            Sampling(),
            nn.Dropout(0.1, deterministic=False),
        )
        self.activation, self.dtype = jax.nn.relu, jnp.float32

    def sample(self, state):
        scaled = (
            self.activation(state * float(os.getenv("GAIN", "1"))).astype(self.dtype)
            * self.flags.scale
            / TEMPERATURE
            / 3
            + self.table
        )
        drawn = jax.random.uniform(self.key) * dataclasses.asdict(self.sampling)["top_k"]
        return self.layer.apply({}, scaled, rng=self.key), scaled, drawn


CHANGES = {
    "a global": lambda it, patch: patch.setitem(globals(), "TEMPERATURE", 0.5),
    "an element": lambda it, patch: it.table.put(1, 2),
    "a key": lambda it, patch: patch.setattr(it, "key", jax.random.key(1)),
    "a flag": lambda it, patch: patch.setattr(it.flags, "scale", 2),
    "a field that is not named": lambda it, patch: patch.setattr(it.sampling, "top_k", 2),
    "a library's setting": lambda it, patch: patch.setattr(it, "layer", nn.Dropout(0.2, deterministic=False)),
    "the environment": lambda it, patch: patch.setenv("GAIN", "2"),
    "a function": lambda it, patch: patch.setattr(it, "activation", jnp.tanh),
    "a type": lambda it, patch: patch.setattr(it, "dtype", jnp.float16),
}


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    job = meshcut.Job({"data": 1}, lambda key: jnp.arange(3.0), np.float32, lambda state, x: (state, {}))
    with meshcut.open(job, run_dir=tmp_path_factory.mktemp("run")) as opened:
        yield opened


@pytest.mark.parametrize("change", CHANGES)
def test_a_function_sees_any_change(change, run, monkeypatch):
    before = run.call((trainer := Trainer()).sample)
    trainer.losses.append(1.0)
    CHANGES[change](trainer, monkeypatch)
    found, expected = run.call(trainer.sample), jax.jit(lambda x: trainer.sample(x))(jnp.arange(3.0))
    jax.tree.map(np.testing.assert_allclose, found, expected)
    assert repr(found) != repr(before)


def test_a_function_under_jit_is_traced_once_and_an_unchanged_one_is_loaded_once(run):
    def double(state):
        traces.append(None)
        return 2 * state

    traces, jitted = [], jax.jit(double)
    results = [run.call(each) for each in (jitted, jitted, jitted)]
    names = set(run._functions._names.values())
    results.append(run.call(double))
    assert (
        len(traces) == 2
        and set(run._functions._names.values()) == names
        and all(each.tolist() == [0, 2, 4] for each in results)
    )


def test_a_function_sees_the_steps_that_are_done(tmp_path):
    job = meshcut.Job({"data": 1}, lambda key: jnp.int32(0), lambda n: np.int32([n]), lambda state, x: (state, {}))

    def count(state):
        return state + run.steps_done

    with meshcut.open(job, run_dir=tmp_path / "run") as run:
        for done in range(3):
            assert run.call(count) == done
            run.step()
