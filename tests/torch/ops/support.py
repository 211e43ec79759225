"""Runs a PyTorch function both eagerly and through the interpreter, and compares the two."""

import jax
import numpy as np
import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.symbolic.dtypes import array_of, tensor_of
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.tracing.devices import as_on_gpu
from meshcut.frontend.torch.tracing.replay import Replay

QUICK_COMPILE = {"xla_backend_optimization_level": 0, "xla_llvm_disable_expensive_passes": True}


def as_jax(function, seed=0):
    """Returns a JAX function of arrays that gives the results of a PyTorch function of tensors, and its checks."""

    def traced(*arrays):
        with Replay(jax.random.key(seed)) as replay:
            results = private.leaves(function(*map(replay.tensor, arrays)))
            is_array = lambda each: isinstance(each, torch.Tensor | Number)
            with jax.enable_x64():
                plain = [None if each is None or is_array(each) else jax.numpy.asarray(each) for each in results]
            return [replay.read(x) if is_array(x) else y for x, y in zip(results, plain, strict=True)], replay.checks()

    return traced


def trace(function, *tensors, seed=0):
    """Traces with 64-bit types off, as a job is. They are on only to let the arguments in."""
    traced = as_jax(function, seed)

    def narrow(*arrays):
        with jax.enable_x64(False):
            return traced(*arrays)

    with jax.enable_x64():
        return jax.jit(narrow).trace(*map(array_of, tensors))


def replayed(function, *tensors, seed=0):
    """Returns the flattened results of a function whose arguments are not known, and the checks that failed."""
    traced = trace(function, *tensors, seed=seed)
    with jax.enable_x64():
        results, checks = traced.lower().compile(QUICK_COMPILE)(*map(array_of, tensors))
    failed = [message for message, holds in checks.items() if not holds]
    return [None if each is None else tensor_of(each) for each in results], failed


def eager(function, *tensors):
    with as_on_gpu():
        results = private.leaves(function(*(each.detach().clone() for each in tensors)))
    return [each if each is None or isinstance(each, torch.Tensor) else tensor_of(np.asarray(each)) for each in results]


def assert_same(function, *tensors, **tolerances):
    """Asserts that the results have the dtypes, shapes and values that eager PyTorch gives them."""
    results, failed = replayed(function, *tensors)
    assert not failed
    torch.testing.assert_close(results, eager(function, *tensors), equal_nan=True, **tolerances)


def primitives(function, *tensors):
    """Returns the names of the primitives that the results need, in order."""
    jaxpr = trace(function, *tensors).jaxpr.jaxpr
    needed, names = {id(each) for each in jaxpr.outvars}, []
    for equation in reversed(jaxpr.eqns):
        if any(id(each) in needed for each in equation.outvars):
            needed.update(map(id, equation.invars))
            names.append(equation.primitive.name)
    return names[::-1]


def draw(*shape):
    return torch.randn(shape, generator=torch.Generator().manual_seed(sum(shape)))


def with_gradients(function):
    """Returns a function that also gives the gradients of a weighted sum of the results, for each float argument."""

    def both(*tensors):
        variables = [each.requires_grad_() for each in tensors if each.is_floating_point()]
        results = private.leaves(function(*tensors))
        sum((x.flatten() * torch.arange(1, x.numel() + 1).sin()).sum() for x in results if x.requires_grad).backward()
        return results, [each.grad for each in variables]

    return both
