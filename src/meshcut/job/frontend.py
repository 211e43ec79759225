"""Defines what a front end, such as PyTorch's, adds to a job. None of it is public, and a JAX job needs none of it."""

import operator
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Protocol

import jax

from meshcut.job.calls import Dialect
from meshcut.job.model_folder import ModelFolder

Read = Callable[[str, str, jax.ShapeDtypeStruct], jax.Array]
"""Takes the path of some weights, an array's name there and the type to load it as, and returns the traced array."""

Apart = Callable[[Any, Mapping[str, Callable[..., Any]]], Any]
"""Has the loop that `Original.start` has returned answer a request. It may ask for these callbacks by name."""


class Original(Protocol):
    """The program from which a job was translated. It is given the calls of a run in their order."""

    name: str
    """What a report calls it."""

    def run(self, function: str, state: Any, number: int, apart: Apart) -> Mapping[str, Any]:
        """Runs a function on its batch of this number, and returns arrays by leaf name or as "metrics/NAME"."""

    def start(self, ask: Callable[..., Any], is_alone: bool) -> Callable[[Any], Any]:
        """Returns the loop that does the work of `run`. Unless it `is_alone` in its process, it must leave no trace."""


@dataclass(frozen=True)
class Frontend:
    """A front end's hooks. The defaults are those of a job that is written in JAX."""

    init_reading: Callable[[jax.Array, Read], Any] | None = None
    """`init` for a front end that computes the state from stored arrays. `init` must equal it when those are zeros."""
    original: Original | None = None
    """The program from which the job was translated, such as eager PyTorch, for `check` to compare with."""
    model_folder: Callable[[], ModelFolder] | None = None
    """Describes the folder that `meshcut export --huggingface` writes."""
    dialect: Dialect | None = None
    """How the front end takes the functions and batches that are given to `meshcut.open`'s run."""
    for_shapes: Callable[[Any, int], Any] = lambda job, number: job
    """For a front end whose `step` takes only one shape, returns the job for the shapes of `batch(number)`."""
    prepare_batches: Callable[..., None] = lambda check=None: None
    """Does the slow work that the first batch would. A loader calls it while it waits.

    It may be given a check of the data, which it calls with a function of batches before that work.
    """
    read_data: Callable[[Callable[[], Any]], Any] = operator.call
    """Calls a function that reads the job's sources, among the settings that the front end gives to `batch`."""
    afresh: Callable[[Any], Any] = lambda job: job
    """Returns the job without what the front end has recorded for an earlier command."""
    seeds: Callable[[], Sequence[int]] = tuple
    """Returns the seeds that the job's own code has set, such as PyTorch's. They change the key that `init` gets."""
    confirm_step: Callable[[int], None] = lambda number: None
    """Raises if the step would no longer do with `batch(number)` what was compiled. Whoever feeds a step calls this
    once the batch's rows are loaded, and before the workers get them. A recheck of earlier batches does not."""
    may_leave_notes: Callable[[int], bool] = lambda number: False
    """Tells whether the step of `batch(number)` may leave anything in Python that a new process would lack. It knows
    best if that batch has just been made."""
