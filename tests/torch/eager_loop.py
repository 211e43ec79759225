"""Trains a PyTorch job twice, in a plain eager loop and as Meshcut translates it, and compares the two."""

import copy
from typing import NamedTuple

import jax
import numpy as np
import torch

import meshcut.torch
from meshcut.backends.jax.virtual import VirtualMesh
from meshcut.compiler import Options, compile_job
from meshcut.ir.keys import to_stored


class Trained(NamedTuple):
    metrics: list[dict]
    tensors: dict


def initial_state(job, seed=0):
    def read(path, name, like):
        from safetensors.torch import load_file

        return load_file(path)[name].float().numpy().astype(like.dtype)

    return jax.jit(lambda key: job.frontend.init_reading(key, read))(jax.random.key(seed))


def translated(job, state, steps, on_mesh=False):
    step = jax.jit(job.step)
    if on_mesh:
        planned = compile_job(job, Options(cache=False)).main
        mesh = VirtualMesh(planned.program, target=planned.target, settings=planned.function.settings)
        results = planned.function.result_shapes

        def step(*arguments):
            arrays = mesh(*(np.asarray(to_stored(each)) for each in jax.tree.leaves(arguments)))
            return jax.tree.structure(results).unflatten(arrays)

    metrics = []
    for n in range(steps):
        if n in job.shape_changes:
            step = jax.jit(job.with_shapes_of(n).step)
        batch = jax.tree.map(np.asarray, job.batch(n))
        job.frontend.confirm_step(n)
        state, reported = step(state, batch)
        metrics.append(jax.tree.map(np.asarray, reported))
    return Trained(metrics, state)


def eager(make, step, batch, schedule, state, steps):
    """It shares nothing with Meshcut but `deliver`, and the first values of the parameters and the buffers."""
    model, optimizer = make()
    with torch.no_grad():
        for name, tensor in tensors_of(model).items():
            if name in state:
                tensor.copy_(torch.from_numpy(np.array(state[name], np.float64)))
    scheduler, metrics = schedule and schedule(optimizer), []
    for n in range(steps):
        reported = step(model, optimizer, meshcut.torch.deliver(batch(n)))
        metrics.append({k: _copied(v) for k, v in reported.items()})
        for each in scheduler if isinstance(scheduler, list) else filter(None, [scheduler]):
            each.step()
    return Trained(metrics, {name: each.detach().double().numpy() for name, each in tensors_of(model).items()})


def _copied(metric):
    return metric.detach().double().numpy().copy() if torch.is_tensor(metric) else copy.deepcopy(metric)


def tensors_of(model):
    parameters = {f"params/{name}": each for name, each in model.named_parameters()}
    return parameters | {f"buffers/{name}": each for name, each in model.named_buffers()}


def relative_error(got, want):
    """A key's bias has no gradient but rounding noise, and stays at zero. So tiny norms count as 1e-3."""
    got, want = np.asarray(got, np.float64), np.asarray(want, np.float64)
    return float(np.linalg.norm(got - want) / max(np.linalg.norm(want), 1e-3))


def errors_against_eager(make, step, batch, schedule=None, steps=6, mesh=None, **options):
    """Returns the relative error of each metric, at its worst step, and of each tensor after the last step."""
    job = meshcut.torch.job(mesh or {"data": 1}, make, step, batch, schedule, **options)
    state = initial_state(job)
    got = translated(job, state, steps, on_mesh=bool(mesh))
    want = eager(make, step, batch, schedule, state, steps)
    errors = {name: relative_error(got.tensors[name], each) for name, each in want.tensors.items() if name in state}
    assert errors.keys() >= {name for name in want.tensors if name.startswith("params/")}
    for name in want.metrics[0]:
        errors[name] = max(relative_error(a[name], b[name]) for a, b in zip(got.metrics, want.metrics, strict=True))
    return errors


def assert_matches_eager(*arguments, tolerance=1e-4, **options):
    errors = errors_against_eager(*arguments, **options)
    too_far = {name: error for name, error in errors.items() if not error <= tolerance}
    assert not too_far, too_far
