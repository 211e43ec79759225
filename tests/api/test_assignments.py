"""A job file runs in a fresh process, so a value that its caller has assigned to one of its modules is refused."""

import importlib
import sys
import types
import warnings

import pytest

import meshcut
from meshcut.errors import BadInput
from meshcut.job import assignments
from meshcut.job.child import Surroundings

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
ASSIGNMENTS = [
    "RATE = 0.05",
    "SCALE = np.float32(5)",
    "SCALE = np.float64(1)",
    "_HIDDEN = 2",
    "NOTHING = 0",
    "NEW = 1",
    "TABLE[40_000] = 1",
    "ON_DEVICE = jnp.zeros(3)",
    "KEY = jax.random.key(1)",
    "NAMES.add('e')",
    "SIZES['width'][1] = 3",
    "FOLDER = pathlib.Path('other')",
    "DTYPE = jnp.bfloat16",
    "ARGUMENTS.rate = 2",
    "COUNTS['a'] += 1",
    "RULE = PartitionSpec('model')",
    "OPTIMIZER = optax.adam(0.2)",
    "RANDOM = np.random.default_rng(1)",
    "ACTIVATION = lambda x: x + 2",
    "tanh = jnp.sin",
    "MODEL.width = 2",
    "KIND = Kind.B",
    "VARIABLE.set(2)",
    "LOCAL.rate = 2",
    "SETTINGS.rate = 5",
    "SETTINGS.scale = 5",
    "SCHEDULE = optax.warmup_cosine_decay_schedule(0, 1, 10, 101)",
    "clip.defvjp(lambda x: (x, None), lambda _, g: (2 * g,))",
    "LAYER = nn.Dense(3)",
    "STREAM = meshcut.data.Stream([np.ones(2)] * 3)",
    "Defaults.depth = 2",
    "Defaults.layer = warm_up",
    "loss = jax.jit(warm_up)",
    "warm_up.__defaults__ = (20,)",
]


@pytest.fixture
def imported(tmp_path, monkeypatch):
    """Imports a text as the module `sweep_config`."""
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)

    def imported(text):
        (tmp_path / "sweep_config.py").write_text(text)
        return importlib.import_module("sweep_config")

    yield imported
    del sys.modules["sweep_config"]


def refuse(module):
    assignments.refuse_assignments({module.__name__: module.__file__}, Surroundings.here())


@pytest.mark.parametrize("assignment", ASSIGNMENTS)
def test_any_assignment_changes_the_hash_of_its_global(imported, assignment):
    before = assignments._hash_globals(config := imported(CONFIG))
    exec(assignment, vars(config))
    name = assignment.replace(".", " ").replace("[", " ").split()[0]
    assert assignments._hash_globals(config)[name] != before.get(name)


def test_a_mark_that_one_library_puts_on_a_method_of_another_is_no_assignment(imported, monkeypatch):
    """Importing torch does this to the method that every enumeration shares."""
    before = assignments._hash_globals(config := imported(CONFIG))
    monkeypatch.setattr(config.enum.Enum.__new__, "mark", 1, raising=False)
    assert assignments._hash_globals(config) == before


@pytest.mark.processes
def test_a_module_that_has_only_been_used_is_accepted_and_one_that_is_assigned_to_is_not(imported):
    importlib.import_module("flax.linen").Dense(1)  # Flax numbers its modules.
    config = imported(CONFIG)
    config.LAYER.init(config.KEY, config.ON_DEVICE), config.STREAM(1), config.OPTIMIZER.init(1.0)
    config.SETTINGS.scale, config.SCHEDULE(20), config.jax.grad(config.clip)(1.0)
    config.loss(1.0), config.schedule(1), config.Model(2), config.Kind(2), config.log.info("a"), str(config.FOLDER)
    with warnings.catch_warnings(action="error"):
        refuse(config)
    config.SCALE = config.np.float32(5)
    with pytest.raises(BadInput, match=r"sweep_config.SCALE has another value(.|\n)*settings"):
        refuse(config)


@pytest.mark.processes
def test_an_edit_to_the_file_between_calls_is_no_assignment(imported):
    refuse(config := imported("RATE = 1"))
    imported("RATE = 2")
    refuse(config)
    config.RATE = 3
    with pytest.raises(BadInput):
        refuse(config)


@pytest.mark.processes
def test_a_value_that_no_two_imports_share_is_warned_of_and_refused_once_it_changes(imported):
    config = imported("import os\nLABEL = os.getpid()")
    with pytest.warns(UserWarning, match="sweep_config.LABEL"):
        refuse(config)
    config.LABEL = 0
    with pytest.raises(BadInput):
        refuse(config)


@pytest.mark.processes
def test_a_global_that_was_deleted_and_a_module_that_was_replaced_are_refused(imported, monkeypatch):
    config = imported("CLIP = 1")
    del config.CLIP
    with pytest.raises(BadInput, match=r"sweep_config.CLIP"):
        refuse(config)
    for other in (types.ModuleType("sweep_config"), types.SimpleNamespace(CLIP=2), assignments):
        with monkeypatch.context() as patch, pytest.raises(BadInput, match="has been replaced"):
            patch.setitem(sys.modules, "sweep_config", other)
            refuse(config)


@pytest.mark.processes
def test_an_assignment_is_refused_although_only_one_late_batch_uses_it(imported, tmp_path):
    imported("LATE = 1").LATE = 100
    (tmp_path / "job.py").write_text(
        "import numpy as np, meshcut, sweep_config\n"
        "batch = lambda n: np.float32(sweep_config.LATE if n == 777 else 1)\n"
        "build = lambda mesh: meshcut.Job(mesh, lambda key: np.float32(0), batch, lambda w, x: (w + x, {}))"
    )
    with pytest.raises(BadInput, match=r"sweep_config\.LATE"):
        meshcut.train(tmp_path / "job.py", {"x": 1}, steps=1000, run_dir=tmp_path / "run")
