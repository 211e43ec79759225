"""A job file runs in a fresh process, so it is refused if what its caller has assigned would make it another job."""

import importlib
import sys
import types

import pytest

import meshcut

pytestmark = pytest.mark.processes

CONFIG = """
import argparse, collections, dataclasses, enum, functools, logging, pathlib, re, threading, typing
import flax.linen as nn, jax, jax.numpy as jnp, numpy as np, optax, meshcut
from jax.numpy import tanh
from jax.sharding import PartitionSpec

RATE, SCALE, _HIDDEN, NOTHING = 0.01, np.float32(1), 1, None
TABLE, ON_DEVICE, KEY = np.zeros(1 << 16), jnp.ones(3), jax.random.key(0)
NAMES, SIZES, FOLDER, DTYPE = {"a", "b", "c", "d"}, {"width": [1, 2]}, pathlib.Path("data"), jnp.float32
ARGUMENTS, COUNTS, RULE = argparse.Namespace(rate=1), collections.Counter(a=1), PartitionSpec("data")
OPTIMIZER, RANDOM, ACTIVATION = optax.adam(0.1), np.random.default_rng(0), lambda x: x + 1
log, lock, pattern, CYCLE = logging.getLogger(__name__), threading.Lock(), re.compile("a+"), []
CYCLE.append(CYCLE)
VARIABLE, LOCAL = __import__("contextvars").ContextVar("rate", default=1), threading.local()

class Kind(enum.Enum):
    A, B = 1, 2

@dataclasses.dataclass(slots=True)
class Model:
    width: int = 1

@dataclasses.dataclass
class Settings:
    def __post_init__(self): self._rate = 1
    rate = property(lambda self: self._rate, lambda self, value: setattr(self, "_rate", value))
    @functools.cached_property
    def scale(self): return 1

@jax.custom_vjp
def clip(x): return x
clip.defvjp(lambda x: (x, None), lambda _, g: (g,))
SETTINGS, SCHEDULE = Settings(), optax.warmup_cosine_decay_schedule(0, 1, 10, 100)

class Defaults:
    depth = 1
    def layer(self, x: typing.Any): return x

@jax.jit
def loss(x): return x

@functools.cache
def schedule(step, peak=1): return peak

def warm_up(steps=10): return steps

MODEL, KIND, LAYER, STREAM = Model(), Kind.A, nn.Dense(2), meshcut.data.Stream([np.zeros(2)] * 3)
"""
JOB = """
import jax, jax.numpy as jnp, numpy as np, meshcut, sweep_config as config
OWN = 1
def build(mesh):
    step = lambda w, x: (w + OWN * jnp.sum(jnp.asarray({}, jnp.float32)) * x, dict())
    return meshcut.Job(mesh, lambda key: jnp.float32(0), lambda n: np.float32(1), step)
"""
USES = {
    "RATE = 0.05": "config.RATE",
    "TABLE[40_000] = 1": "config.TABLE.sum()",
    "ON_DEVICE = jnp.zeros(3)": "config.ON_DEVICE",
    "SCHEDULE = optax.warmup_cosine_decay_schedule(0, 1, 10, 101)": "config.SCHEDULE(x)",
    "loss = jax.jit(lambda x: 2 * x)": "config.loss(x)",
    "VARIABLE.set(2)": "config.VARIABLE.get()",
    "del RATE": "getattr(config, 'RATE', 2)",
}


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "sweep_config.py").write_text(CONFIG)
    yield importlib.import_module("sweep_config")
    for name in ("sweep_config", "sweep_job"):
        sys.modules.pop(name, None)


def plan(folder, use):
    (folder / "sweep_job.py").write_text(JOB.format(use))
    return meshcut.plan(folder / "sweep_job.py", {"x": 1})


@pytest.mark.parametrize("assignment", USES)
def test_an_assignment_that_changes_the_job_is_refused(assignment, config, tmp_path):
    exec(assignment, vars(config))
    with pytest.raises(meshcut.BadInput, match=r"sweep_config(.|\n)*`settings`"):
        plan(tmp_path, USES[assignment])


def test_a_module_that_has_only_been_used_or_changed_elsewhere_is_accepted(config, tmp_path):
    config.LAYER.init(config.KEY, config.ON_DEVICE), config.STREAM(1), config.OPTIMIZER.init(1.0)
    config.SETTINGS.scale, config.SCHEDULE(20), config.jax.grad(config.clip)(1.0), config.loss(1.0), config.schedule(1)
    config.NOTHING = 1
    assert plan(tmp_path, " + ".join(USES.values())).plan_hash


def test_an_assignment_to_the_jobs_own_module_is_refused(config, tmp_path):
    plan(tmp_path, "1")
    job = importlib.import_module("sweep_job")
    assert plan(tmp_path, "1").plan_hash
    job.OWN = 2
    with pytest.raises(meshcut.BadInput, match="the job's file"):
        plan(tmp_path, "1")


def test_a_module_that_was_replaced_is_refused(config, tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "sweep_config", types.SimpleNamespace(RATE=2))
    with pytest.raises(meshcut.BadInput, match="sweep_config"):
        plan(tmp_path, "config.RATE")
