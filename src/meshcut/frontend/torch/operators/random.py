"""Translates the random operators. They have PyTorch's distributions but JAX's bits, which are the same on any mesh."""

import math
from collections.abc import Callable
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
import torch
from jax import lax

from meshcut.frontend.torch.operators.helpers import Array, require_probabilities, unsupported_if
from meshcut.frontend.torch.symbolic.dtypes import cast, category, is_inexact, widened, working
from meshcut.frontend.torch.symbolic.registry import SHAPE_RULES, entry, expected, random_key, require, translation


def _draw(sampler: Callable[..., Array]) -> Array:
    dtype = expected().dtype
    return sampler(random_key(), expected().shape, working(dtype) if is_inexact(dtype) else np.float32)


@translation("rand rand_like")
def uniform(*_: Any, **__: Any) -> Array:
    return uniform_between(expected())


@translation("uniform")
def uniform_between(x: Array, low: float = 0, high: float = 1, **_: Any) -> Array:
    """A draw that rounds up to `high` becomes `low`, as in PyTorch's kernels."""
    unsupported_if(category(x.dtype) != 2, "it draws complex numbers")
    drawn = _draw(jax.random.uniform)
    if (low, high) == (0, 1) and drawn.dtype == x.dtype:
        return drawn
    bits = jnp.finfo(x.dtype).nmant
    drawn = lax.reduce_precision(low + (high - low) * drawn, jnp.finfo(drawn.dtype).nexp, bits)
    return jnp.where(drawn >= widened(cast(high, x.dtype)), low, drawn)


def _exponential() -> Array:
    """JAX's is 0 once in 2**23 draws, and PyTorch's never is. Its CUDA kernel has the same least value as this."""
    drawn = _draw(jax.random.exponential)
    return jnp.maximum(drawn, jnp.finfo(drawn.dtype).eps / 2)


translation("randn randn_like")(lambda *_, **__: _draw(jax.random.normal))


@translation("normal")
def normal(mean: Any = 0.0, std: Any = 1.0, *_: Any, **__: Any) -> Any:
    if isinstance(std, Array):
        require(std >= 0, "a standard deviation is negative or NaN")
    noise = _draw(jax.random.normal)
    return cast(std, noise.dtype) * noise if isinstance(mean, float) and not mean else mean + std * noise


translation("normal_ normal_functional")(lambda _, *args, **__: normal(*args))
translation("log_normal")(lambda _, mean=1.0, std=2.0, **__: jnp.exp(normal(mean, std)))
translation("exponential")(lambda _, rate=1.0, **__: _exponential() / rate)
translation("cauchy")(lambda _, median=0.0, sigma=1.0, **__: median + sigma * _draw(jax.random.cauchy))
translation("geometric")(lambda _, p, **__: jnp.floor(_draw(jax.random.exponential) / -math.log1p(-p)) + 1)


def _coin(p: Any) -> Array:
    """Draws in float32 whatever the result's dtype, so that a mask does not depend on that."""
    if isinstance(p, Array):
        require_probabilities(p)
    return jax.random.uniform(random_key(), expected().shape, np.float32) < cast(p, np.float32)  # type: ignore[no-any-return]


translation("bernoulli.default bernoulli.out")(lambda p, **_: _coin(p))
translation("bernoulli_ bernoulli")(lambda _, p=0.5, **__: _coin(p))


@translation("native_dropout")
def dropout(x: Array, p: float, train: bool | None) -> tuple[Any, Any]:
    if train is False:
        return x, True
    kept = _coin(1 - p)
    return widened(x) * kept * (1 / (1 - p) if p < 1 else 0), kept


@translation("rrelu_with_noise")
def random_relu(
    x: Array, noise: Array, low: float = 1 / 8, high: float = 1 / 3, training: bool = False, *_: Any
) -> Any:
    slopes = jnp.where(x > 0, 1, uniform_between(x, low, high) if training else (low + high) / 2)
    return widened(x) * slopes, slopes


def _integers(low: int, high: int) -> Array:
    is_narrow = low >= -(2**31) and high < 2**31
    unsupported_if(not is_narrow and expected().dtype.itemsize < 8, "its range needs 64 bits")
    # JAX takes a remainder, which in 32 bits favours the low numbers of a wide range.
    dtype = np.int32 if is_narrow and (high - low <= 2**16 or expected().dtype.itemsize < 8) else np.int64
    return jax.random.randint(random_key(), expected().shape, low, min(high, 2**63 - 1), dtype)


@translation("randint")
def integers(*args: Any, **_: Any) -> Array:
    return _integers(*(0, *args[:-1])[-2:])


@translation("randint_like random")
def integers_like(x: Array, *bounds: Any, **_: Any) -> Array:
    unsupported_if(not bounds or not isinstance(bounds[-1], int), "it needs an upper bound that is a Python integer")
    return _integers(*(0, *bounds)[-2:])


translation("randperm")(lambda count, **_: jax.random.permutation(random_key(), lax.iota(np.int32, count)))


@translation("multinomial")
def multinomial(weights: Array, count: int, replacement: bool = False, **_: Any) -> Array:
    """Takes the greatest logits after adding Gumbel noise, which is how PyTorch draws without replacement too."""
    require((weights >= 0) & (weights.sum(-1, keepdims=True) > 0), "probabilities are negative, NaN or all zero")
    logits = jnp.log(widened(weights))
    if replacement:
        return jax.random.categorical(random_key(), logits[..., None, :], shape=expected().shape)
    return lax.top_k(logits + jax.random.gumbel(random_key(), logits.shape, logits.dtype), count)[1]


@translation("poisson")
def poisson(rate: Array, *_: Any, **__: Any) -> Array:
    require((rate >= 0) & (widened(rate) < 2e9), "a Poisson rate is negative, NaN or over 2e9")
    return jax.random.poisson(random_key(), widened(rate), dtype=np.int32)


translation("binomial")(lambda n, p, *_, **__: jax.random.binomial(random_key(), n, p, dtype=working(p.dtype)))


@translation("_standard_gamma")
def gamma(shape: Array, *_: Any, **__: Any) -> Array:
    return jnp.maximum(jax.random.gamma(random_key(), widened(shape), dtype=working(shape.dtype)), _tiny(shape))


translation("_standard_gamma_grad")(lambda shape, drawn: lax.random_gamma_grad(widened(shape), widened(drawn)))


@translation("_sample_dirichlet")
def dirichlet(shape: Array, *_: Any, **__: Any) -> Array:
    drawn = jax.random.dirichlet(random_key(), widened(shape), dtype=working(shape.dtype))
    return jnp.clip(drawn, _tiny(shape), 1 - float(jnp.finfo(shape.dtype).epsneg))


entry(SHAPE_RULES, "binomial _sample_dirichlet _standard_gamma_grad")(lambda x, *_, **__: torch.empty_like(x))


def _tiny(x: Array) -> float:
    return float(jnp.finfo(x.dtype).tiny)


def truncated_normal(tensor: torch.Tensor, mean: float, std: float, a: float, b: float, generator: Any = None) -> Any:
    """Stands in for `nn.init.trunc_normal_`, which loops until no sample is rejected. This inverts the distribution."""
    low, high = (math.erf((bound - mean) / std / math.sqrt(2)) for bound in (a, b))
    limit = 1 - 2**-24  # At 1 the inverse is infinite, which would be clamped to a bound that may be far out.
    with torch.no_grad():
        drawn = torch.empty_like(tensor, dtype=torch.promote_types(tensor.dtype, torch.float32))
        drawn.uniform_(low, high, generator=generator).clamp_(-limit, limit)
        return tensor.copy_(drawn.erfinv_().mul_(std * math.sqrt(2)).add_(mean).clamp_(a, b))
