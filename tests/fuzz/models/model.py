"""Describes a model and its training step by a few choices, which a seed draws and which can be made smaller."""

import functools
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from random import Random
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
import optax
from jax import lax

from tests.fuzz.models.blocks import BLOCKS, EXPERTS, VARIANTS

STACKS = ("scanned", "reversed", "nested", "scanned_pairs", "shared", "unrolled", "sliced")
"""The ways to apply the layers. "unrolled" has leaves of its own for each, and "sliced" indexes stacked ones."""


def recomputed_by_hand(
    function: Callable[..., Any], save: Callable[[Any], Any] = lambda leaf: leaf
) -> Callable[..., Any]:
    """Returns a function with a `custom_vjp` that saves only the arguments, and calls `jax.vjp` on them."""
    wrapped = jax.custom_vjp(function)
    wrapped.defvjp(
        lambda *inputs: (function(*inputs), jax.tree.map(save, inputs)),
        lambda inputs, g: jax.vjp(function, *inputs)[1](g),
    )
    return wrapped


CHECKPOINTS = {
    "none": lambda function: function,
    "layer": jax.checkpoint,
    "matmuls_kept": functools.partial(jax.checkpoint, policy=jax.checkpoint_policies.dots_saveable),
    "by_hand": recomputed_by_hand,
}
EARLY_CHECKPOINTS = ("none", "layer", "matmuls_kept")
DERIVATIVES = ("first", "penalty", "meta", "sharpness")
"""The step takes a gradient, or that of a gradient penalty, or one through an inner step, or two in a row."""
_ONCE_DIFFERENTIABLE = {"gate_in_a_kernel", "maximum_in_a_kernel", "sorted_experts"}
"""The blocks of which JAX has no second derivative."""
OPTIMIZERS = {
    "none": None,
    "momentum": optax.sgd(0.5, momentum=0.5),
    "clipped_adamw": optax.chain(optax.clip_by_global_norm(1.0), optax.adamw(0.1)),
    "adamax": optax.adamax(0.1, eps=0.01),
}
_ALL_OPTIMIZERS = OPTIMIZERS | {"adagrad": optax.adagrad(0.1)}
SMOOTH_LOSSES = ("cross_entropy", "squared_error", "contrastive")
LOSSES = (*SMOOTH_LOSSES, "worst_example", "hardest_examples", "distance_from_best", "iterated", "hinge")
DEEP = 48
"""A depth at which unrolled layers are so many operations that the compiler rerolls them unasked."""


@dataclass(frozen=True)
class Model:
    """A residual network over sequences, with its loss and optimizer."""

    blocks: tuple[tuple[str, int], ...]
    """The name and the variant of each block in a layer."""
    depth: int
    stack: str
    checkpoint: str
    loss: str
    optimizer: str
    accumulates: bool
    """Whether the step has its own loop over two halves of the batch."""
    dtype: str
    """The type of the activations. With bfloat16, the weights and the loss are float32."""
    examples: int
    length: int
    width: int
    hidden: int
    classes: int
    residual_scale: float = 0.5
    derivative: str = "first"
    closes_over_key: bool = False
    """Whether the layers' key comes from a typed key that is a constant of the step."""
    opposed_dtype: str | None = None
    """The 16-bit type of a further metric, if there is one: a sum over the batch whose shares cancel."""

    @property
    def weight_dtype(self) -> np.dtype:
        return np.dtype("float64" if self.dtype == "float64" else "float32")

    def draw_inputs(self, rng: np.random.Generator) -> tuple[Any, Any]:
        """Returns a state from the middle of training, and a batch. Adam's first step would amplify any rounding."""
        sizes = {"d": self.width, "f": self.hidden, "e": EXPERTS, "k": 3}

        def normal(*shape: int, fan_in: int = 1) -> np.ndarray:
            return (rng.standard_normal(shape) / math.sqrt(fan_in)).astype(self.weight_dtype)

        def weight(letters: str, *stacked: int) -> np.ndarray:
            shape = [sizes[letter] for letter in letters]
            return normal(*stacked, *shape, fan_in=math.prod(shape[-2:-1]))

        def layer(*stacked: int) -> list[dict[str, np.ndarray]]:
            shapes = [BLOCKS[name].weights for name, _ in self.blocks]
            return [{name: weight(letters, *stacked) for name, letters in each.items()} for each in shapes]

        def moment(leaf: Any) -> np.ndarray:
            return (rng.uniform(1e-3, 2e-3, leaf.shape) if leaf.ndim else np.array(3)).astype(leaf.dtype)

        if self.stack == "unrolled":
            layers: Any = [layer() for _ in range(self.depth)]
        else:
            layers = layer() if self.stack == "shared" else layer(self.depth)
        params = {"embedding": normal(self.classes, self.width, fan_in=2), "layers": layers}
        state = {"params": params, "key": rng.integers(1 << 32, size=2, dtype=np.uint32)}
        if optimizer := _ALL_OPTIMIZERS[self.optimizer]:
            state["moments"] = jax.tree.map(moment, jax.eval_shape(optimizer.init, params))
        tokens, labels = rng.integers(self.classes, size=(2, self.examples, self.length), dtype=np.int32)
        features = normal(self.examples, self.length, self.width, fan_in=2)
        return state, {"tokens": tokens, "labels": labels, "features": features}

    def step(self, state: Any, batch: Any) -> tuple[Any, Any]:
        """Takes one step of training. Without an optimizer it subtracts the gradients, and also returns them."""
        params, (key, next_key) = state["params"], jax.random.split(state["key"])
        gradient = functools.partial(self._gradient, params, key)
        if self.accumulates:

            def add(total: Any, half: Any) -> tuple[Any, Any]:
                gradients, metrics = gradient(half)
                return jax.tree.map(jnp.add, total, gradients), metrics

            halves = jax.tree.map(lambda leaf: leaf.reshape(2, -1, *leaf.shape[1:]), batch)
            gradients, metrics = lax.scan(add, jax.tree.map(jnp.zeros_like, params), halves)
        else:
            gradients, metrics = gradient(batch)
        if optimizer := _ALL_OPTIMIZERS[self.optimizer]:
            updates, moments = optimizer.update(gradients, state["moments"], params)
            return {"params": optax.apply_updates(params, updates), "key": next_key, "moments": moments}, metrics
        params = jax.tree.map(jnp.subtract, params, gradients)
        return {"params": params, "key": next_key}, metrics | {"gradients": gradients}

    def _gradient(self, params: Any, key: jax.Array, batch: Any) -> tuple[Any, Any]:
        if self.closes_over_key:
            with jax.ensure_compile_time_eval():
                constant = jax.random.key(7)
            key = jax.random.key_data(jax.random.fold_in(constant, key[0]))

        def loss(params: Any, features: jax.Array = batch["features"]) -> tuple[jax.Array, Any]:
            return self._loss(params, key, batch | {"features": features})

        def moved(params: Any, rate: float) -> Any:
            return jax.tree.map(
                lambda leaf, slope: leaf + rate * slope, params, jax.grad(loss, has_aux=True)(params)[0]
            )

        def penalized(params: Any) -> tuple[jax.Array, Any]:
            slopes, (value, metrics) = jax.grad(loss, 1, has_aux=True)(params, batch["features"])[0], loss(params)
            return value + ((jnp.sqrt((slopes**2).sum((1, 2)) + 1e-4) - 1) ** 2).mean(), metrics

        objective = {"penalty": penalized, "meta": lambda params: loss(moved(params, -0.05))}.get(self.derivative, loss)
        return jax.grad(objective, has_aux=True)(moved(params, 0.05) if self.derivative == "sharpness" else params)

    def _loss(self, params: Any, key: jax.Array, batch: Any) -> tuple[jax.Array, Any]:
        table, features, labels = params["embedding"], batch["features"], batch["labels"]
        start = (table[batch["tokens"]] + features).astype(self.dtype), key, jnp.zeros((), table.dtype)
        x, _, penalty = self._layers(start, jax.tree.map(lambda leaf: leaf.astype(self.dtype), params["layers"]))
        x = x.astype(table.dtype)
        errors, logits = ((jnp.tanh(x) - features) ** 2).mean((1, 2)), x @ table.T / math.sqrt(self.width)
        match self.loss:
            case "cross_entropy":
                loss = optax.softmax_cross_entropy_with_integer_labels(logits, labels).mean(where=labels > 0)
            case "indexed":
                loss = -jax.nn.log_softmax(logits)[(*jnp.indices(labels.shape, sparse=True), labels)].mean()
            case "next_token":
                loss = optax.softmax_cross_entropy_with_integer_labels(logits[:, :-1], labels[:, 1:]).mean()
            case "squared_error":
                loss = errors.mean()
            case "contrastive":
                loss = -jnp.trace(jax.nn.log_softmax(x.mean(1) @ features[:, 0].T)) / len(x)
            case "worst_example":
                loss = errors.max()
            case "hardest_examples":
                loss = errors.mean(where=errors >= lax.top_k(errors, 2)[0][-1])
            case "distance_from_best":
                loss = (errors * lax.stop_gradient((errors - errors.min()) ** 0.1)).mean()
            case "iterated":
                above, below = _parts_over_time(lax.stop_gradient(x), trips=2 + key[0] % 2)
                loss = (errors * (below * above.mean(0)).mean((1, 2))).mean()
            case "hinge":
                is_label = labels[..., None] == jnp.arange(self.classes)
                loss = jax.nn.relu(1 + jnp.where(is_label, -1e4, logits).max(-1) - (logits * is_label).sum(-1)).mean()
        opposed = {"opposed": _opposed_sum(batch, self.opposed_dtype)} if self.opposed_dtype else {}
        return loss + penalty, {"loss": loss, "penalty": penalty, **opposed}

    def _layer(self, carry: Any, weights: Any) -> Any:
        x, key, penalty = carry
        for (name, variant), own in zip(self.blocks, weights, strict=True):
            result = BLOCKS[name].apply(x, variant, key, **own)
            update, term = result if isinstance(result, tuple) else (result, 0)
            x, penalty = 0.8 * x + self.residual_scale * update, penalty + term
        return x, jax.random.fold_in(key, 1), penalty

    def _layers(self, carry: Any, layers: Any) -> Any:
        checkpoint = CHECKPOINTS[self.checkpoint]
        if (self.stack, self.checkpoint) == ("nested", "by_hand") and self.derivative in ("penalty", "meta"):
            # JAX itself hands such a rule the wrong residuals if they are the very arguments.
            checkpoint = functools.partial(recomputed_by_hand, save=jnp.copy)
        layer = checkpoint(self._layer)

        def scan(body: Any, carry: Any, stacked: Any, **options: Any) -> Any:
            return lax.scan(lambda carry, row: (body(carry, row), None), carry, stacked, **options)[0]

        def sliced(carry: Any, stacked: Any) -> Any:
            rows = range(len(jax.tree.leaves(stacked)[0]))
            return functools.reduce(layer, [jax.tree.map(lambda leaf, n=n: leaf[n], stacked) for n in rows], carry)

        def in_pairs() -> Any:
            return jax.tree.map(lambda leaf: leaf.reshape(-1, 2, *leaf.shape[1:]), layers)

        match self.stack:
            case "nested":
                return scan(checkpoint(functools.partial(scan, layer)), carry, in_pairs())
            case "scanned_pairs":
                return scan(sliced, carry, in_pairs())
            case "shared":
                return scan(lambda carry, _: layer(carry, layers), carry, None, length=self.depth)
            case "unrolled":
                return functools.reduce(layer, layers, carry)
            case "sliced":
                return sliced(carry, layers)
        return scan(layer, carry, layers, reverse=self.stack == "reversed")

    def smaller(self) -> Iterator["Model"]:
        """Yields models that are simpler than this one in one respect."""
        for index in range(len(self.blocks) if len(self.blocks) > 1 else 0):
            yield replace(self, blocks=self.blocks[:index] + self.blocks[index + 1 :])
        simplest: dict[str, Any] = {"accumulates": False, "optimizer": "none", "checkpoint": "none", "depth": 2}
        simplest |= {"stack": "scanned", "loss": "squared_error", "examples": 4, "length": 8, "width": 8}
        simplest |= {"derivative": "first", "closes_over_key": False, "opposed_dtype": None}
        yield from (replace(self, **{name: value}) for name, value in simplest.items() if getattr(self, name) != value)


def _opposed_sum(batch: Any, dtype: str) -> jax.Array:
    """Multiplies whole numbers, so that float32 is exact in any order, and any share that is rounded shows.

    Examples pull against their neighbours, and against the other half of the batch, which covers trips and devices.
    """
    position = jnp.arange(len(batch["labels"]))[:, None, None]
    pull = jnp.where(position % 2 == 0, 31, -31) + jnp.where(2 * position < len(position), 21, -21)
    inputs, slopes = (batch[name][..., None] % np.array([2, 3, 4], np.int32) for name in ("tokens", "labels"))
    return jnp.einsum("bti,btj->ij", (inputs + 1).astype(dtype), (slopes + pull).astype(dtype))


def _parts_over_time(h: jax.Array, trips: jax.Array) -> tuple[jax.Array, jax.Array]:
    """Adds up the positive and the negative parts of a sequence, in a loop of which a pass may need only one result."""

    def body(carry: Any) -> Any:
        trip, h, above, below = carry
        h = jnp.sin(2 * h + 1)
        is_above = h > 0
        return trip + 1, h, above + jnp.where(is_above, h, 0), below - jnp.where(is_above, 0, h)

    zeros = jnp.zeros_like(h)
    return lax.while_loop(lambda carry: carry[0] < trips, body, (jnp.zeros_like(trips), h, zeros, zeros))[2:]


def _blocks_for(dtype: str, is_late: bool) -> list[str]:
    suited = (name for name, block in BLOCKS.items() if block.is_smooth or dtype != "bfloat16")
    return [name for name in suited if BLOCKS[name].is_late == is_late]


def draw_model(rng: Random) -> Model:
    dtype = rng.choices(["float32", "float64", "bfloat16"], [5, 4, 1])[0]
    names = _blocks_for(dtype, is_late=False)
    stack = rng.choices(STACKS, [6, 1, 2, 1, 1, 3, 2])[0]
    if stack in ("unrolled", "sliced"):
        depth, count = (DEEP, 3) if rng.random() < 0.015 and dtype == "float64" else (rng.choice([2, 3, 4, 6]), 1)
    else:
        depth, count = rng.choice([4, 6] if stack in ("nested", "scanned_pairs") else [2, 3, 4, 5, 8, 16]), 1
    count += 0 if stack in ("unrolled", "sliced") and depth == 6 else rng.choices([0, 1, 2], [9, 6, 1])[0]
    return Model(
        blocks=tuple((rng.choice(names), rng.randrange(VARIANTS)) for _ in range(count)),
        depth=depth,
        stack=stack,
        checkpoint=rng.choices(EARLY_CHECKPOINTS, [7, 2, 1])[0],
        loss=rng.choice(SMOOTH_LOSSES if dtype == "bfloat16" else ("cross_entropy", *LOSSES)),
        optimizer=rng.choices(list(OPTIMIZERS), [5, 3, 2, 1])[0],
        accumulates=rng.random() < 0.06,
        dtype=dtype,
        examples=rng.choice([4, 6, 8, 8, 12, 16]),
        length=rng.choice([8, 15, 16, 24, 32]),
        width=rng.choice([8, 12, 16]),
        hidden=rng.choice([16, 30, 96]),
        classes=rng.choice([7, 32, 150]),
    )


def with_late_features(model: Model, rng: Random) -> Model:
    """Returns the model with some of the features that the early seeds do not draw."""
    blocks = model.blocks
    names = [name for name in _blocks_for(model.dtype, is_late=True) if name != "float8_matmul"]
    if names and rng.random() < 0.25:
        blocks = ((rng.choice(names), rng.randrange(VARIANTS)), *blocks[1:])
    allows_second = _ONCE_DIFFERENTIABLE.isdisjoint(name for name, _ in blocks)
    derivative = rng.choices(DERIVATIVES, [12, 3, 2, 3] if allows_second else [12, 0, 0, 3])[0]
    model = replace(
        model,
        blocks=blocks,
        checkpoint="by_hand" if rng.random() < 0.2 else model.checkpoint,
        derivative=derivative,
        closes_over_key=rng.random() < 0.2,
        opposed_dtype=rng.choice([None, None, "bfloat16", "float16"]),
    )
    if names and rng.random() < 0.05:  # It is drawn last, so that the seeds which are cited keep their models.
        return replace(model, blocks=(*blocks, ("float8_matmul", rng.randrange(VARIANTS))))
    return model
