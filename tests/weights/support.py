"""Works out in this process, on one device, the state that a run would start from."""

import jax
import numpy as np
from safetensors.numpy import save_file

import meshcut
from meshcut.compiler import Options
from meshcut.frontend.trace import trace_job
from meshcut.ir.evaluate import evaluate
from meshcut.ir.keys import to_stored
from meshcut.job import named_leaves
from meshcut.job.weights import parse_sources
from meshcut.runtime.launch.initial_weights import choose_start

KEY = 0


def holding(init, mesh=None, **fields):
    """Returns a job whose step leaves the state alone."""
    return meshcut.Job(mesh or {"x": 2}, init, lambda _: np.ones(2, "f4"), lambda state, x: (state, x.sum()), **fields)


def values(*shape, seed=0):
    return np.random.default_rng(seed).normal(size=shape).astype("f4")


def saved(path, arrays, metadata=None):
    save_file({name: np.array(array, order="C") for name, array in arrays.items()}, path, metadata)
    return path


def by_name(state):
    return {name: np.asarray(to_stored(leaf)) for name, leaf in named_leaves(state).items()}


def start_of(job, *flags, **more):
    return choose_start(job, parse_sources(*flags, **more), Options())


def first_state(job, *flags, **more):
    start, key = start_of(job, *flags, **more), jax.random.key(KEY)
    state = by_name(jax.jit(job.init)(key))
    state |= {name: start.read_whole(name, state[name].dtype) for name in state if name in start.choice.arrays}
    if derive := trace_job(job, loaded=start.choice.arrays).get("derive"):
        reads = [start.read_whole(each.name, each.type.dtype) for each in derive.inputs[len(state) + 1 :]]
        run = jax.jit(lambda *arrays: evaluate(derive.graph, *arrays))
        state = dict(zip(state, map(np.asarray, run(*state.values(), jax.random.key_data(key), *reads)), strict=True))
    return state


def assert_same(found, wanted):
    wanted = by_name(wanted)
    assert found.keys() == wanted.keys()
    for name, array in wanted.items():
        np.testing.assert_allclose(found[name].astype("f8"), array.astype("f8"), rtol=1e-6, atol=1e-7, err_msg=name)
