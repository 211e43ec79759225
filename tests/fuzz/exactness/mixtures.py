"""A mixture of experts and its gradients, on a batch of which half is one token."""

from dataclasses import dataclass
from typing import ClassVar

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.passes import RouteExperts
from tests.fuzz.exactness.running import with_rewrite
from tests.passes.mixtures import COMBINES, DISPATCHES, EXPERTS, OTHER_SIZES, SIZES, WRONG_COMBINES

SORTS = {  # Each takes the experts and the gates of the rows, and returns their order.
    "argsort": lambda experts, gates: jnp.argsort(experts),
    "descending": lambda experts, gates: jnp.argsort(-experts),
    "by gate too": lambda experts, gates: lax.sort([experts, -gates, jnp.arange(len(gates))], num_keys=2)[2],
    "last first": lambda experts, gates: jnp.lexsort([-jnp.arange(len(gates)), experts]),
}
BETWEEN = {  # Each takes the sorted hidden rows, and the unsorted experts.
    "silu": lambda h, experts: jax.nn.silu(h),
    "sorted again": lambda h, experts: h * lax.sort_key_val(experts, lax.stop_gradient(h.sum(1)))[1][:, None],
    "by expert": lambda h, experts: h * jnp.sort(experts)[:, None].astype(h.dtype),
    "by unsorted expert": lambda h, experts: h * experts[:, None].astype(h.dtype),
    "centred": lambda h, experts: h - h.mean(0),
    "less the first": lambda h, experts: h - h[0],
}


@dataclass(frozen=True)
class Mixture:
    seed: int = 0
    dtype: str = "float32"
    tokens: int = 24
    width: int = 8
    devices: int = 1
    has_gradients: bool = True
    sort: str = "argsort"
    sizes: str = "bincount"
    dispatch: str = "divide"
    between: str = "silu"
    combine: str = "argsort"
    is_exact: bool = False

    FREE: ClassVar = {
        "dtype": ["float32", "bfloat16"],
        "tokens": [6, 24, 510],
        "width": [8, 128],
        "devices": [1, 2, 3],
        "has_gradients": [False, True],
    }
    DETAILS: ClassVar = {
        "sort": SORTS,
        "sizes": SIZES | OTHER_SIZES,
        "dispatch": DISPATCHES,
        "between": BETWEEN,
        "combine": [*COMBINES, "sorted_twice", "backwards"],
    }

    def arguments(self):
        """The choices are given, since rounding could change those of a router."""
        rng, dtype = np.random.default_rng(self.seed), jnp.dtype(self.dtype)
        tokens = rng.integers(0, 20, self.tokens) * (rng.random(self.tokens) < 0.5)
        shapes = (EXPERTS, self.width, 4 * self.width), (EXPERTS, 4 * self.width, self.width)
        weights = [(rng.normal(size=shape) / shape[1] ** 0.5).astype(dtype) for shape in shapes]
        x, gates = (each[tokens].astype(dtype) for each in (rng.normal(size=(20, self.width)), rng.random((20, 2))))
        return weights, np.int32(rng.random((20, EXPERTS)).argsort(1)[tokens, :2]), gates, x

    def rewritten(self, arguments):
        return with_rewrite(self, arguments, RouteExperts())

    def __call__(self, weights, chosen, gates, x):
        def mixed(weights, x):
            order = SORTS[self.sort](chosen.ravel(), jnp.exp(gates.astype(np.float32)).ravel())
            sizes = (SIZES | OTHER_SIZES)[self.sizes](chosen, order).astype(np.int32)
            hidden = lax.ragged_dot(DISPATCHES[self.dispatch](x, order, 2), weights[0], sizes)
            rows = lax.ragged_dot(BETWEEN[self.between](hidden, chosen.ravel()), weights[1], sizes)
            return (COMBINES | WRONG_COMBINES)[self.combine](rows, order, gates)

        out, pull_back = jax.vjp(mixed, weights, x)
        return [out, *pull_back(x)] if self.has_gradients else [out]
