"""A training job: single-device JAX functions, and shardings for a few of their arrays."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, fields
from numbers import Real
from typing import Any

import jax
from jax.sharding import PartitionSpec

from meshcut.errors import BadInput

_REQUIRED = ("init", "batch", "step")


@dataclass(frozen=True)
class Job:
    mesh: Mapping[str, int]
    init: Callable[[jax.Array], Any]
    """PRNG key -> state. It is traced, so the state never has to exist on one machine."""
    batch: Callable[[int], Any]
    """Step number -> pytree of NumPy arrays. A step that is replayed must get the same data."""
    step: Callable[[Any, Any], tuple[Any, Any]]
    """(state, batch) -> (new state, metrics)."""
    state_rules: Mapping[str, PartitionSpec] = field(default_factory=dict)
    """Regular expression over a leaf's path -> sharding. The first match wins; the compiler chooses for the rest."""
    batch_rules: Mapping[str, PartitionSpec] = field(default_factory=dict)
    memory_per_device: int | None = None
    """Bytes, or None for no cap."""
    rtol: float | None = None
    """What `meshcut check` allows each float leaf, in the 2-norm. None takes the default for its dtype."""
    evaluate: Callable[[Any, Any], Any] | None = None
    """(state, batch) -> metrics."""
    eval_batch: Callable[[int], Any] | None = None
    """Like `batch`, for `evaluate`."""

    def __post_init__(self) -> None:
        for name in _REQUIRED:
            if not callable(getattr(self, name)):
                raise BadInput(f"The job's `{name}` is a {type(getattr(self, name)).__name__}. Make it a function.")
        for name in ("state_rules", "batch_rules"):
            if not isinstance(getattr(self, name), Mapping):
                raise BadInput(f'The job\'s `{name}` is not a dict. Write it like {{"^params/embed$": P("model")}}.')
        for name, wanted in (("memory_per_device", "a number of bytes"), ("rtol", "a number such as 1e-4")):
            if (value := getattr(self, name)) is not None and not (isinstance(value, Real) and float(value) >= 0):
                raise BadInput(f"The job's `{name}` is {value!r}. Give {wanted}, or None.")
        if self.evaluate and not self.eval_batch:
            raise BadInput("The job has `evaluate` but no `eval_batch`. Give it a function from step number to batch.")

    @staticmethod
    def like(source: Any, mesh: Mapping[str, int]) -> "Job":
        """From any object that has a job's attributes."""
        if missing := [name for name in _REQUIRED if not hasattr(source, name)]:
            raise BadInput(
                f"build() returned a {type(source).__name__}, which has no `{missing[0]}`. Return a meshcut.Job."
            )
        given = {each.name: getattr(source, each.name, None) for each in fields(Job) if each.name != "mesh"}
        optional: dict[str, Any] = {
            name: value for name, value in given.items() if value is not None or name in _REQUIRED
        }
        return Job(dict(mesh), **optional)


def leaf_name(path: Any) -> str:
    return jax.tree_util.keystr(path, simple=True, separator="/")


def named_leaves(tree: Any) -> dict[str, Any]:
    """A pytree's leaves, in order, by paths such as "params/blocks/wq"."""
    leaves = {}
    for path, leaf in jax.tree.leaves_with_path(tree):
        name = leaf_name(path)
        if name in leaves:
            raise BadInput(f'Two leaves have the path "{name}", so they cannot be told apart on disk. Rename one.')
        leaves[name] = leaf
    return leaves
