"""Puts a case's parts together into one job, in drawn containers and with drawn sharding rules."""

import re
from collections import OrderedDict, namedtuple
from collections.abc import Mapping, Sequence
from random import Random
from typing import Any

import jax
import numpy as np
from jax.sharding import PartitionSpec

from tests.fuzz.jobs.case import Case
from tests.fuzz.jobs.parts.contract import Box

NAMES = ("params", "opt state", "größe", "a/b", "w.0", "(x)*", '"q"', "..", "step", "__metadata__", "-", "n" * 300)
MOST_RULES = 20


def named_leaves(tree: Any) -> dict[str, Any]:
    """Returns a pytree's leaves under the names that Meshcut documents."""
    leaves = jax.tree.leaves_with_path(tree)
    return {jax.tree_util.keystr(path, simple=True, separator="/"): leaf for path, leaf in leaves}


class Container:
    """A drawn kind of pytree node that holds one subtree for each part."""

    def __init__(self, rng: Random, count: int) -> None:
        kinds = ["dict", "dict", "ordered", "numbered", "list", "tuple", "namedtuple", "dataclass"]
        self._kind = rng.choice(kinds + ["bare"] * 4 * (count == 1))
        self._keys: Sequence[Any] = rng.sample(range(20) if self._kind == "numbered" else NAMES, count)
        self._tuple = namedtuple("SubAxes", [f"part{index}" for index in range(count)])

    def pack(self, subtrees: Sequence[Any]) -> Any:
        match self._kind:
            case "dict" | "numbered":
                return dict(zip(self._keys, subtrees, strict=True))
            case "ordered":
                return OrderedDict(zip(self._keys, subtrees, strict=True))
            case "namedtuple":
                return self._tuple(*subtrees)
            case "dataclass":
                return Box(list(subtrees), label=len)
            case "bare":
                return subtrees[0]
            case _:
                return (list if self._kind == "list" else tuple)(subtrees)

    def unpack(self, tree: Any) -> Sequence[Any]:
        if isinstance(tree, dict) and self._kind != "bare":
            return [tree[key] for key in self._keys]
        return [tree] if self._kind == "bare" else tree.value if self._kind == "dataclass" else tree


class FuzzedJob:
    """A job that runs the parts of a case side by side. `data` is a setting that changes only the batches."""

    def __init__(self, case: Case, mesh: Mapping[str, int], data: int = 0) -> None:
        self._case, self._data = case, data
        rng = Random(f"{case.seed} containers")
        self.states, self._batches, self.metrics = (Container(rng, len(case.parts)) for _ in range(3))
        self.state_rules = _draw_rules(case.seed, jax.eval_shape(self.init, jax.random.key(0)), mesh)
        self.batch_rules = _draw_rules(case.seed, self.batch(0), mesh)

    def init(self, key: jax.Array) -> Any:
        return self.states.pack([part and part.init(key) for part in self._case.parts])

    def batch(self, n: int) -> Any:
        return self._load(n, stream=0)

    def eval_batch(self, n: int) -> Any:
        return self._load(0, stream=1 + n)

    def step(self, state: Any, batch: Any) -> tuple[Any, Any]:
        results = [part.step(*arguments) if part else (None, None) for part, *arguments in self._zip(state, batch)]
        states, metrics = zip(*results, strict=True)
        return self.states.pack(states), self.metrics.pack(metrics)

    def evaluate(self, state: Any, batch: Any) -> Any:
        return self.metrics.pack([part and part.evaluate(*arguments) for part, *arguments in self._zip(state, batch)])

    def _load(self, n: int, stream: int) -> Any:
        entropy = [self._case.seed, self._data, stream, n]
        parts = enumerate(self._case.parts)
        return self._batches.pack([part and part.batch(np.random.default_rng([*entropy, i]), n) for i, part in parts])

    def _zip(self, state: Any, batch: Any) -> zip:
        return zip(self._case.parts, self.states.unpack(state), self._batches.unpack(batch), strict=True)


def _draw_rules(seed: int, tree: Any, mesh: Mapping[str, int]) -> dict[str, PartitionSpec]:
    """Draws a rule for most of the largest leaves. Each depends on its leaf alone, so dropping a part moves none."""
    shapes = {name: getattr(leaf, "shape", ()) for name, leaf in named_leaves(tree).items()}
    largest = sorted(shapes, key=lambda name: -np.prod(shapes[name]))[:MOST_RULES]
    specs = {name: _draw_spec(Random(f"{seed} {name}"), shapes[name], mesh) for name in largest}
    return {f"^{re.escape(name)}$": spec for name, spec in specs.items() if spec is not None}


def _draw_spec(rng: Random, shape: tuple[int, ...], mesh: Mapping[str, int]) -> PartitionSpec | None:
    if rng.random() < 0.15:
        return None
    axes: list[list[str]] = [[] for _ in shape]
    for axis in rng.sample(list(mesh), len(mesh)):
        if shape and rng.random() < 0.8:
            longest = int(np.argmax(shape))
            axes[rng.choice((longest, rng.randrange(len(shape))))].append(axis)
    return PartitionSpec(*(tuple(names) or rng.choice((None, None, PartitionSpec.UNCONSTRAINED)) for names in axes))
