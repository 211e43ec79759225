"""SubAxes that use what `jax.jit` tolerates in a Python loop, and that a compiler of one fixed step can get wrong."""

from collections import OrderedDict
from dataclasses import dataclass, field
from random import Random
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np

from tests.fuzz.jobs import values
from tests.fuzz.jobs.parts.base import Part


@jax.tree_util.register_dataclass
@dataclass
class Box:
    """A pytree with a static field, like Flax's `pytree_node=False` and Equinox's `static=True`."""

    value: Any
    label: Any = field(metadata={"static": True})


@dataclass
class StaticField(Part):
    """A static field that steers the step. It stays as it is, or changes in the state or in a batch."""

    changes_in: str | None
    at_step: int
    labels: tuple[Any, Any]

    @classmethod
    def draw(cls, rng: Random, x64: bool):
        labels = rng.choice((("warm-up", "main"), (1, 2), (False, True), ((1, "a"), (1, "b")), (None, 0.5)))
        changes_in = rng.choice((None, None, None, "state", "batch"))
        return cls(changes_in, rng.randint(2, 5), labels)

    @property
    def changes_program_at(self):
        # A field of the state is traced, so its change shows before any step has run, however late it takes effect.
        return {"state": 1, "batch": self.at_step, None: None}[self.changes_in]

    def init(self, key):
        return Box(jnp.zeros(5, jnp.int32), self.labels[0])

    def batch(self, rng, n):
        has_changed = self.changes_in == "batch" and n + 1 >= self.at_step
        return Box(rng.integers(1, 9, 5, np.int32), self.labels[has_changed])

    def step(self, state, batch):
        gain = 100 if self.labels[1] in (state.label, batch.label) else 1
        return Box(state.value + gain * batch.value, self.labels[self.changes_in == "state"]), {}


@dataclass
class WeakLeaf(Part):
    """A leaf that `init` makes from a Python number, so that it takes the dtype of whatever it meets."""

    variant: str

    @classmethod
    def draw(cls, rng: Random, x64: bool):
        return cls(rng.choice(("stays_weak", "stays_weak", "harmless", "harmless", "turns_strong", "turns_weak")))

    @property
    def changes_program_at(self):
        return 1 if self.variant in ("turns_strong", "turns_weak") else None

    def init(self, key):
        gain = jnp.asarray(2, int) if self.variant == "turns_weak" else 2
        return {"total": jnp.zeros(4, jnp.int32), "gain": gain, "best": -jnp.inf, "count": 0, "done": False}

    def batch(self, rng, n):
        return {"pixels": rng.integers(130, 256, 4, np.uint8), "score": float(rng.integers(9))}

    def step(self, state, batch):
        # uint8 times a weak integer wraps around, and uint8 times int32 does not.
        total = state["total"] + (batch["pixels"] * state["gain"]).astype(jnp.int32)
        gain = {"turns_strong": jnp.asarray(state["gain"], int), "turns_weak": 2}.get(self.variant, state["gain"])
        # As in most real jobs, "best" turns strong with no effect on any value.
        score = jnp.asarray(batch["score"], float) if self.variant == "harmless" else batch["score"]
        new = {"total": total, "gain": gain, "best": jnp.maximum(state["best"], score), "count": state["count"] + 1}
        return new | {"done": state["count"] > 2}, {"count": state["count"], "constant": 1.5}


@dataclass
class Aliases(Part):
    """Leaves that are one and the same array, or that the step only swaps, copies or takes from the batch."""

    dtype: str
    shape: tuple[int, ...]
    sources: list[int]
    """For each new leaf, which of the four old leaves, the batch, a constant and one computed array it is."""

    @classmethod
    def draw(cls, rng: Random, x64: bool):
        return cls(values.draw_dtype(rng, x64), values.draw_shape(rng), [rng.randrange(7) for _ in range(4)])

    def init(self, key):
        shared = values.traced_array(key, self.shape, self.dtype)
        return [shared, shared, jnp.flip(shared), jnp.ones(self.shape, self.dtype)]

    def batch(self, rng, n):
        shared = values.host_array(rng, self.shape, self.dtype)
        return shared, shared

    def step(self, state, batch):
        candidates = [*state, batch[1], np.ones(self.shape, self.dtype), jnp.flip(state[0])]
        new = [candidates[source] for source in self.sources]
        return new, [state[0], new[0], new[0], batch[0]] if state[0].size < 500 else None


@dataclass
class Loader(Part):
    """A data loader that returns its batch in an unusual container, or in a buffer that its next call overwrites."""

    form: str
    buffer: np.ndarray = field(default_factory=lambda: np.empty((7, 6), np.int32), repr=False)

    FORMS = ("reused", "strided", "fortran", "broadcast", "read_only", "int64", "float64", "jax", "lists", "unaligned")

    @classmethod
    def draw(cls, rng: Random, x64: bool):
        return cls("reused" if rng.random() < 0.4 else rng.choice(cls.FORMS))

    def init(self, key):
        return jnp.zeros((7, 6), jnp.int32)

    def batch(self, rng, n):
        data = rng.integers(100, size=(7, 6), dtype=np.int32)
        match self.form:
            case "reused":
                self.buffer[:] = data
                return self.buffer
            case "strided":
                return np.tile(data, 2)[::-1, ::2]
            case "fortran":
                return np.asfortranarray(data)
            case "broadcast":
                return np.broadcast_to(data[0], data.shape)
            case "read_only" | "unaligned":
                offset = int(self.form == "unaligned")
                return np.frombuffer(bytes(offset) + data.tobytes(), np.int32, offset=offset).reshape(data.shape)
            case "jax":
                return jnp.asarray(data)
            case "lists":
                return data[0].tolist()
            case _:
                return data.astype(self.form)

    def step(self, state, batch):
        data = jnp.asarray(batch).astype(jnp.int32)
        return state * 3 + data, {"seen": data.sum()}


@dataclass
class ChangingBatch(Part):
    """A loader whose batches change their shape, dtype, weak type or structure in the middle of a run."""

    change: str
    at_step: int

    @classmethod
    def draw(cls, rng: Random, x64: bool):
        return cls(rng.choice(("shape", "dtype", "weak_type", "order", "container", "extra_leaf")), rng.randint(2, 9))

    @property
    def changes_program_at(self):
        return self.at_step

    def init(self, key):
        return jnp.zeros((), jnp.int32)

    def batch(self, rng, n):
        change = self.change if n + 1 >= self.at_step else None
        pixels = rng.integers(130, 256, 3 if change == "shape" else 4).astype("i2" if change == "dtype" else "u1")
        gain = np.int32(2) if change == "weak_type" else 2
        pair = (tuple if change == "container" else list)([pixels, gain])
        items = [("pair", pair), ("first", np.int32(1)), ("second", np.int32(2))]
        items += [("extra", np.int32(3))] * (change == "extra_leaf")
        return OrderedDict(reversed(items) if change == "order" else items)

    def step(self, state, batch):
        pixels, gain = batch["pair"]
        state = state + (pixels * gain).astype(jnp.int32).sum(dtype=jnp.int32) + isinstance(batch["pair"], tuple)
        for name, number in batch.items():
            state = state if name == "pair" else state * 3 + number
        return state, {}


@dataclass
class ClosedOver(Part):
    """A table that the job's functions close over, and that is therefore a constant of the compiled program."""

    dtype: str
    rows: int
    columns: int
    on_device: bool
    use: str

    @classmethod
    def draw(cls, rng: Random, x64: bool):
        use = rng.choice(("row", "whole", "init"))
        return cls(values.draw_dtype(rng, x64), rng.choice((1, 3, 40)), rng.choice((5, 300)), rng.random() < 0.5, use)

    def _table(self):
        table = values.host_array(np.random.default_rng(self.rows), (self.rows, self.columns), self.dtype)
        with jax.ensure_compile_time_eval():
            return jnp.asarray(table) if self.on_device else table

    def init(self, key):
        if self.use == "init":
            return self._table()
        return jnp.ones((self.rows, self.columns) if self.use == "whole" else self.columns, self.dtype)

    def batch(self, rng, n):
        return np.int32(rng.integers(self.rows))

    def step(self, state, batch):
        if self.use == "init":
            new = jnp.flip(state, 1)
        else:
            news = self._table() if self.use == "whole" else jnp.asarray(self._table())[batch]
            new = jnp.where((jnp.arange(self.columns) + batch) % 3 == 0, news, state)
        return new, {"last": new[..., -1].ravel()[-1]}
