"""SubAxes that vary the values: every dtype, zeros, infinities and NaNs, random keys and real training."""

from dataclasses import dataclass
from random import Random

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from tests.fuzz.jobs import updates, values
from tests.fuzz.jobs.parts.base import Part


@dataclass
class Tensor(Part):
    """An array of any dtype and shape, which a chain of updates mixes with the batch."""

    dtype: str
    shape: tuple[int, ...]
    axis: int
    chain: list[str]
    special_share: float
    keeps_nans: bool
    """Otherwise the step discards them, which must not stop a run."""

    @classmethod
    def draw(cls, rng: Random, x64: bool):
        dtype, shape = values.draw_dtype(rng, x64), values.draw_shape(rng)
        chain = rng.choices(updates.updates_for(shape, dtype), k=rng.randint(1, 3))
        axis = rng.randrange(len(shape) or 1)
        return cls(dtype, shape, axis, chain, rng.choice((0, 0.01, 0.3)), rng.random() < 0.1)

    def init(self, key):
        return values.traced_array(key, self.shape, self.dtype)

    def batch(self, rng, n):
        other = values.host_array(rng, self.shape, self.dtype, self.special_share)
        order = rng.permutation(self.shape[self.axis] if self.shape else 0).astype(np.int32)
        return other, order, np.int32(rng.integers(6))

    def step(self, state, batch):
        new = state
        for name in self.chain:
            new = updates.apply_update(name, new, updates.Operands(*batch, self.axis))
        metrics = self._metrics(new, batch[0])
        if values.is_float(self.dtype) and not self.keeps_nans:
            new = jnp.where(jnp.isnan(new), state, new)
        return new, metrics

    def _metrics(self, new, other):
        if not self.shape or 0 in self.shape:
            return new
        metrics = {"corner": new.ravel()[-3:]}
        if values.is_float(self.dtype) or values.is_integer(self.dtype):
            metrics["sum"] = updates.widened(new).sum()
            metrics["argmax"] = updates.widened(new).argmax()
            if self.dtype not in values.PACKED:
                numbers = jnp.where(jnp.isnan(other), jnp.ones_like(other), other)
                metrics["top"] = lax.top_k(numbers.ravel(), min(2, other.size))
        return metrics


@dataclass
class MaskedMean(Part):
    """A sum over rows that are mostly masked out, times or over a vector that has zeros and infinities.

    Some devices add up nothing but zeros. If one of them scales its own term, it makes a NaN where one device has none.
    """

    rows: int
    divides: bool

    @classmethod
    def draw(cls, rng: Random, x64: bool):
        return cls(rng.choice((7, 1000, 100_000)), rng.random() < 0.5)

    def init(self, key):
        return jnp.zeros((), jnp.float32)

    def batch(self, rng, n):
        rows = np.zeros((self.rows, 4), np.float32)
        rows[:3] = rng.integers(1, 4, (3, 4))
        scale = np.float32([1, 2, 0.5, 1])
        scale[rng.integers(4)] = rng.choice([1, 0, 0] if self.divides else [1, np.inf, -np.inf])
        return {"rows": rows, "scale": scale}

    def step(self, state, batch):
        totals = batch["rows"].sum(0)
        total = (totals / batch["scale"] if self.divides else totals * batch["scale"]).sum()
        return state + jnp.clip(total, -99, 99), {"total": jnp.abs(total)}


@dataclass
class Divergence(Part):
    """A state that overflows to infinity, which is legitimate, and may get one NaN at a later step."""

    dtype: str
    size: int
    nan_step: int | None
    recovers: bool
    """Whether the next step overwrites the NaN."""

    @classmethod
    def draw(cls, rng: Random, x64: bool):
        dtype = rng.choice(("float32", "bfloat16", "float16", "float8_e5m2", "complex64"))
        return cls(dtype, rng.choice((1, 5, 1001)), rng.choice((None, 1, 2, 3, 4, 5)), rng.random() < 0.3)

    def init(self, key):
        return jnp.ones(self.size, self.dtype)

    def batch(self, rng, n):
        news = np.zeros(self.size, np.float32)
        news[rng.integers(self.size)] = np.nan if n + 1 == self.nan_step else np.inf
        return news

    def step(self, state, batch):
        kept = batch if self.recovers else state.real.astype(jnp.float32) + batch
        return kept.astype(self.dtype), {"loss": kept.sum()}


@dataclass
class Keys(Part):
    """An array of random keys in the state, typed or raw, and a key in the batch."""

    implementation: str
    shape: tuple[int, ...]

    @classmethod
    def draw(cls, rng: Random, x64: bool):
        return cls(rng.choice(("threefry2x32", "threefry2x32", "rbg", "raw")), rng.choice(((), (5,), (3, 2))))

    def init(self, key):
        if self.implementation == "rbg":
            key = jax.random.wrap_key_data(jnp.tile(jax.random.key_data(key), 2), impl="rbg")
        keys = jax.random.split(key, self.shape)
        return {
            "keys": jax.random.key_data(keys) if self.implementation == "raw" else keys,
            "bits": jnp.zeros((7, 5), jnp.uint32),
        }

    def batch(self, rng, n):
        return jax.random.key(rng.integers(1 << 30))

    def step(self, state, batch):
        def advance(key):
            return jax.random.fold_in(key, jax.random.bits(batch, dtype=jnp.uint32))

        for _ in self.shape:
            advance = jax.vmap(advance)
        keys = advance(state["keys"])
        first = keys[(0,) * len(self.shape)]
        return {"keys": keys, "bits": state["bits"] ^ jax.random.bits(first, (7, 5), jnp.uint32)}, {"key": first}


@dataclass
class Model(Part):
    """A two-layer network that Optax trains, so that the state has the containers and counters of real jobs."""

    rounds = True
    rows: int
    hidden: int
    accumulates: bool

    @classmethod
    def draw(cls, rng: Random, x64: bool):
        return cls(rng.choice((5, 64)), rng.choice((7, 96)), rng.random() < 0.5)

    @property
    def _optimizer(self):
        import optax  # Only here, because the import costs each process of the job a third of a second.

        sgd = optax.inject_hyperparams(optax.sgd)(optax.linear_schedule(0.1, 0.01, 5), momentum=0.9)
        chain = optax.chain(optax.clip_by_global_norm(1.0), sgd)
        return optax.MultiSteps(chain, 2) if self.accumulates else chain

    def init(self, key):
        up = jax.random.normal(key, (6, self.hidden), jnp.float32) / 3
        params = {"up": up, "down": jnp.flip(up).T / 3}
        return params, self._optimizer.init(params)

    def batch(self, rng, n):
        return rng.standard_normal((self.rows, 6), np.float32)

    def step(self, state, batch):
        def loss_of(params):
            return jnp.mean((jnp.tanh(batch @ params["up"]) @ params["down"] - batch) ** 2)

        params, optimizer_state = state
        loss, gradients = jax.value_and_grad(loss_of)(params)
        changes, optimizer_state = self._optimizer.update(gradients, optimizer_state, params)
        return (jax.tree.map(jnp.add, params, changes), optimizer_state), {"loss": loss}
