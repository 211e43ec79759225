"""A JAX function that is given to `run.call` is traced again when, and only when, a value that it reads has changed."""

import argparse
import dataclasses

import flax.linen as nn
import jax
import jax.numpy as jnp
import numpy as np
import pytest

import meshcut
from meshcut.api.opening.readings import readings_of

TEMPERATURE = 1.0


@dataclasses.dataclass
class Sampling:
    top_k: int = 1


class Trainer:
    def __init__(self):
        self.losses, self.table, self.key = [], np.zeros(3), jax.random.key(0)
        self.flags, self.sampling, self.layer = argparse.Namespace(scale=1), Sampling(), nn.Dropout(0.1)
        self.activation, self.dtype = jax.nn.relu, jnp.float32

    def sample(self, state):
        scaled = self.activation(state).astype(self.dtype) * self.flags.scale / TEMPERATURE + self.table
        return self.layer.apply({}, scaled, rng=self.key), dataclasses.asdict(self.sampling)


CHANGES = {
    "a global": lambda it, patch: patch.setitem(globals(), "TEMPERATURE", 0.5),
    "an element": lambda it, patch: it.table.put(1, 2),
    "a key": lambda it, patch: patch.setattr(it, "key", jax.random.key(1)),
    "a flag": lambda it, patch: patch.setattr(it.flags, "scale", 2),
    "a field that is not named": lambda it, patch: patch.setattr(it.sampling, "top_k", 2),
    "a library's setting": lambda it, patch: patch.setattr(it, "layer", nn.Dropout(0.2)),
    "a function": lambda it, patch: patch.setattr(it, "activation", jnp.tanh),
    "a type": lambda it, patch: patch.setattr(it, "dtype", jnp.float16),
}


@pytest.mark.parametrize("change", CHANGES)
def test_only_a_change_that_the_function_can_read_counts(change, monkeypatch):
    before = readings_of((trainer := Trainer()).sample)
    trainer.losses.append(1.0)
    assert readings_of(trainer.sample) == before
    CHANGES[change](trainer, monkeypatch)
    assert readings_of(trainer.sample) != before


class Sampler:
    def __init__(self):
        self.temperature = TEMPERATURE


class Sized:
    def __len__(self):
        return int(TEMPERATURE)


class Layer(nn.Module):
    def setup(self):
        self.temperature = TEMPERATURE


@pytest.mark.parametrize("thing", [Sampler, Sized(), Layer, Layer()], ids=["init", "len", "setup", "own setup"])
def test_a_method_that_the_code_does_not_name_counts(thing, monkeypatch):
    def function():
        return thing

    before = readings_of(function)
    assert readings_of(function) == before
    monkeypatch.setitem(globals(), "TEMPERATURE", 4.0)
    assert readings_of(function) != before


@pytest.mark.processes
def test_a_function_sees_the_steps_that_are_done(tmp_path):
    job = meshcut.Job({"data": 1}, lambda key: jnp.int32(0), lambda n: np.int32([n]), lambda state, x: (state, {}))

    def count(state):
        return state + run.steps_done

    with meshcut.open(job, run_dir=tmp_path / "run") as run:
        for done in range(3):
            assert run.call(count) == done
            run.step()
