"""Defines a training job, and the names by which the leaves of its pytrees are known."""

import math
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field, fields, replace
from numbers import Integral, Real
from typing import Any

import jax
from jax.sharding import PartitionSpec

from meshcut.backends.executable import own_name
from meshcut.data.for_jax import as_batch_function
from meshcut.data.placing import for_shapes
from meshcut.data.schedules import as_feed
from meshcut.errors import BadInput
from meshcut.job.evaluation import Evaluation
from meshcut.job.frontend import Frontend
from meshcut.job.user_code import user_code
from meshcut.job.weights import Sources
from meshcut.metrics.media import Decode

_REQUIRED = ("init", "batch", "step")
_RUN_OPTIONS = ("steps", "eval_every", "commit_every", "keep", "keep_every")

AxisRules = Mapping[str, Any] | Sequence[tuple[str, Any]]
"""Maps each of Flax's logical axis names to a mesh axis, to several, or to None."""


@dataclass(frozen=True)
class Job:
    """A training job: JAX functions that are written for one device, and shardings for a few of their arrays.

    A job means the same as this loop, on any mesh:

        state = jax.jit(init)(jax.random.key(seed))
        for n in range(steps):
            state, metrics = jax.jit(step)(state, batch(n))
    """

    mesh: Mapping[str, int]
    """The size of each mesh axis, such as `{"data": 64, "model": 8}`."""
    init: Callable[[jax.Array], Any]
    """Makes the state from a PRNG key. It is partitioned too, so the state never has to exist on one machine."""
    batch: Callable[[int], Any]
    """Makes a pytree of NumPy arrays from a step number. It must give the same data when a step is replayed."""
    step: Callable[[Any, Any], tuple[Any, Any]]
    """Takes the state and a batch, and returns the new state and a pytree of metrics."""
    state_rules: Mapping[str, PartitionSpec] = field(default_factory=dict)
    """Maps regular expressions over leaf paths to shardings. The first match wins; the compiler shards the rest."""
    batch_rules: Mapping[str, PartitionSpec] = field(default_factory=dict)
    """The same as `state_rules`, for the leaves of a batch."""
    memory_per_device: int | None = None
    """The cap on each device's memory in bytes, or None for no cap."""
    rtol: float | None = None
    """The relative error that `meshcut check` allows a float leaf. None takes the default in docs/tolerances.md."""
    evaluate: Callable[[Any, Any], Any] | None = None
    """Takes the state and a batch, and returns metrics without changing the state."""
    eval_batch: Callable[[int], Any] | None = None
    """Makes the batch for `evaluate` from the number of the step that it follows."""
    batch_shapes: Any = None
    """A batch as a pytree of `jax.ShapeDtypeStruct`s. With it, planning does not have to call `batch(0)`."""
    logical_axis_rules: AxisRules = ()
    """Maps the logical axis names in Flax's partitioning metadata to mesh axes, such as `{"mlp": "model"}`."""
    init_from: Sources = ()
    """Weights that a new run starts from, as with `--init-from`. For a leaf that both name, the flag counts."""
    decode: Decode | None = None
    """Turns a list of token ids into a string, for the metrics that `meshcut.Text` marks."""
    evaluations: Mapping[str, Evaluation] = field(default_factory=dict)
    """Evaluations over whole data sets, by name. They run whenever `evaluate` would."""
    shape_changes: Sequence[int] = ()
    """Each n from which `batch(n)` has other shapes than before. A `Feed` or a `Schedule` brings its own."""
    run_options: Mapping[str, int] = field(default_factory=dict)
    """Options of `train` that a new run takes if it is not given them. `steps` is where the job's schedule ends."""
    frontend: Frontend = field(default_factory=Frontend)
    """What a front end other than JAX adds. It is not public."""

    def __post_init__(self) -> None:
        object.__setattr__(self, "batch", as_batch_function(as_feed(self.batch)))
        object.__setattr__(self, "eval_batch", as_batch_function(self.eval_batch, "eval_batch"))
        for name in _REQUIRED:
            if not callable(getattr(self, name)):
                raise BadInput(f"The job's `{name}` is a {type(getattr(self, name)).__name__}. Make it a function.")
        for name in ("state_rules", "batch_rules"):
            if not isinstance(getattr(self, name), Mapping):
                raise BadInput(f'The job\'s `{name}` is not a dict. Write it like {{"^params/embed$": P("model")}}.')
        for name, wanted in (("memory_per_device", "a number of bytes"), ("rtol", "a number such as 1e-4")):
            if (value := getattr(self, name)) is not None and not (isinstance(value, Real) and float(value) >= 0):
                raise BadInput(f"The job's `{name}` is {value!r}. Give {wanted}, or None.")
        if (cap := self.memory_per_device) is not None:
            object.__setattr__(self, "memory_per_device", int(cap) if math.isfinite(cap) else None)
        if not isinstance(self.logical_axis_rules, Mapping) and not all(map(_is_pair, self.logical_axis_rules)):
            raise BadInput('The job\'s `logical_axis_rules` are not a dict or pairs. Write them like {"mlp": "model"}.')
        require_evaluations(self.evaluations)
        if unknown := set(self.run_options) - set(_RUN_OPTIONS):
            raise BadInput(f"The job's `run_options` have {min(unknown)!r}. Give only {', '.join(_RUN_OPTIONS)}.")
        if self.evaluate and not self.eval_batch:
            raise BadInput("The job has `evaluate` but no `eval_batch`. Give it a function from step number to batch.")
        changes = self.shape_changes if _has_items(self.shape_changes) else getattr(self.batch, "shape_changes", ())
        if not (
            isinstance(changes, Collection) and all(isinstance(each, Integral) and int(each) >= 0 for each in changes)
        ):
            raise BadInput(f"The job's `shape_changes` are {changes!r}. List numbers of batches, such as [1000, 5000].")
        object.__setattr__(self, "shape_changes", tuple(sorted({int(each) for each in changes} - {0})))

    def with_shapes_of(self, number: int) -> "Job":
        """Returns the job as it is compiled for the batches from this one on, which is 0 or among `shape_changes`."""
        if not number:
            return self
        with user_code(f"calling batch({number})"), for_shapes():
            batch = self.batch(number)
        job: Job = self.frontend.for_shapes(self, number)
        return replace(job, mesh=self.mesh, batch_shapes=batch)

    def function(self, name: str) -> Callable[..., Any]:
        """Returns the function that is compiled under a name, such as "step" or "evaluate/valid"."""
        own, *of_set = own_name(name).split("/")
        return self.evaluations[of_set[0]].evaluate if of_set else getattr(self, own)

    def for_a_command(self) -> "Job":
        """Returns the job as its code is now, since the caller may have changed a variable or a seed."""
        job: Job = self.frontend.afresh(self)
        return job

    def first_key(self, seed: int) -> jax.Array:
        """Returns the key that `init` gets in a run with this seed."""
        key = jax.random.key(seed)
        for own in self.frontend.seeds():
            key = jax.random.fold_in(jax.random.fold_in(key, own >> 32), own % (1 << 32))
        return key

    def batch_of_set(self, name: str, number: int) -> Any:
        """Makes a batch of one of the `evaluations`."""
        return self.evaluations[name].batches.batch(number)

    @staticmethod
    def like(source: Any, mesh: Mapping[str, int]) -> "Job":
        """Returns a Job on this mesh, copied from any object that has a job's attributes."""
        if missing := [name for name in _REQUIRED if not hasattr(source, name)]:
            raise BadInput(
                f"build() returned a {type(source).__name__}, which has no `{missing[0]}`. Return a meshcut.Job."
            )
        given = {each.name: getattr(source, each.name, None) for each in fields(Job) if each.name != "mesh"}
        optional: dict[str, Any] = {
            name: value for name, value in given.items() if value is not None or name in _REQUIRED
        }
        return Job(dict(mesh), **optional)


def require_evaluations(given: Any) -> None:
    """Raises BadInput unless this can be a job's `evaluations`."""
    if not (isinstance(given, Mapping) and all(isinstance(each, Evaluation) for each in given.values())):
        raise BadInput('Write the job\'s `evaluations` like {"valid": meshcut.Evaluation(evaluate, batches)}.')
    for name in given:
        if not (isinstance(name, str) and name and "/" not in name):
            raise BadInput(f'The job has an evaluation named {name!r}. Use a word with no slash, such as "valid".')


def _has_items(value: Any) -> bool:
    return not isinstance(value, Collection) or len(value) > 0


def _is_pair(rule: Any) -> bool:
    return isinstance(rule, tuple | list) and len(rule) == 2


def leaf_name(path: Any) -> str:
    """Returns the name of the leaf at a pytree key path, such as "params/blocks/wq"."""
    return jax.tree_util.keystr(path, simple=True, separator="/")


def named_leaves(tree: Any) -> dict[str, Any]:
    """Returns a pytree's leaves by name, in JAX's order. Raises BadInput if two have the same name."""
    leaves = {}
    for path, leaf in jax.tree.leaves_with_path(tree):
        name = leaf_name(path)
        if name in leaves:
            raise BadInput(f'Two leaves have the path "{name}", so they cannot be told apart on disk. Rename one.')
        leaves[name] = leaf
    return leaves
