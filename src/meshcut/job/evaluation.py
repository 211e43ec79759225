"""Defines an evaluation over a whole data set, and cuts that set into batches."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Any, NamedTuple

import jax
import numpy as np

from meshcut.data import Examples, Rows
from meshcut.data.sources import forget_source
from meshcut.errors import BadInput

COMPARED_BATCHES = 16
"""This many of a set's first batches are looked at before a run starts, unless the job's own function makes them."""
NUMBER = "_number"
"""The leaf with the number of a PyTorch evaluation's batch, for its random numbers. No `batch_rules` apply to it."""


class Pass(NamedTuple):
    """One pass over a data set."""

    batch: Callable[[int], Any]
    length: int
    """The number of batches."""
    examples: tuple[int, ...] | None = None
    """The number of examples in each batch, if Meshcut has cut the batches. No shape tells these numbers.

    The last entry is for the last batch. If there are too few, the first stands for all that are left out.
    """
    is_computed: bool = False
    """Whether the job's own function makes the batches."""

    @staticmethod
    def cut(batch: Callable[[int], Any], examples: int, batch_size: int) -> "Pass":
        """Returns the pass whose batches take so many examples in turn."""
        return Pass(batch, -(-examples // batch_size), (batch_size, (examples - 1) % batch_size + 1))

    def at_most(self, count: int | None) -> "Pass":
        """Returns the pass over the first batches."""
        if count is None or count >= self.length:
            return self
        examples = self.examples and tuple(examples_in(self.examples, at, self.length) for at in range(count))
        return self._replace(length=int(count), examples=examples)


def examples_in(examples: Sequence[int], number: int, length: int) -> int:
    """Returns the examples in one batch of a pass, given its `Pass.examples`."""
    return examples[max(number - length + len(examples), 0)]


@dataclass(frozen=True, eq=False)
class Evaluation:
    """An evaluation over every batch of a data set. The batches may differ in their sizes.

    A plain metric is taken as a mean over its batch's examples. `meshcut.Mean`, `Sum`, `Max` and `Min` mark others.
    If the job makes the batches itself and they differ in their sizes, every metric needs such a mark.
    """

    evaluate: Callable[[Any, Any], Any]
    """Takes the state and a batch, and returns metrics."""
    data: Any
    """A list of batches, a `TokenFiles` or `Examples`, or with `count` any function from a number to a batch. With
    `batch_size` it is a dict or a tuple of arrays whose rows are the examples, or a dataset with `len` and indexing."""
    batch_size: int | None = None
    count: int | None = None
    """The most batches to use."""

    def __post_init__(self) -> None:
        if not callable(self.evaluate):
            raise BadInput(f"An Evaluation's first argument is a {type(self.evaluate).__name__}. Make it a function.")
        for name in ("batch_size", "count"):
            if (value := getattr(self, name)) is not None and not (isinstance(value, int | np.integer) and value > 0):
                raise BadInput(f"An Evaluation's `{name}` is {value!r}. Give a whole number above 0.")
        forget_source(self.data)

    @cached_property
    def batches(self) -> Pass:
        """The batches to evaluate on."""
        whole = self._whole_pass()
        if not whole.length:
            raise BadInput("An Evaluation has no examples. Check where it reads them from.")
        return whole.at_most(self.count)

    def _whole_pass(self) -> Pass:
        data, kind = self.data, type(self.data).__name__
        if hasattr(data, "examples_a_pass"):
            if self.batch_size not in (None, data.batch_size):
                raise BadInput(f"An Evaluation's {kind} has its own batch size of {data.batch_size}. Give only that.")
            return Pass.cut(partial(_up_to_the_end, data), data.examples_a_pass, data.batch_size)
        if callable(data):
            if not self.count:
                raise BadInput("An Evaluation's data is a function. Say how many batches it has, with count=.")
            return Pass(data, self.count, is_computed=True)
        if not (hasattr(data, "__getitem__") and hasattr(data, "__len__")):
            raise BadInput(f"An Evaluation's data is a {kind}, which cannot be indexed. Make a list of its batches.")
        if self.batch_size is None:
            if not isinstance(data, Sequence) or (isinstance(data, tuple) and all(hasattr(x, "shape") for x in data)):
                raise BadInput(f"An Evaluation's data is a {kind}. Give a batch_size=, or a list of batches.")
            return Pass(data.__getitem__, len(data))
        if isinstance(data, Mapping | tuple) or hasattr(data, "dtype"):
            return _pass_over_rows(dict(data) if isinstance(data, Mapping) else data, self.batch_size)
        return Evaluation(self.evaluate, Examples(data, self.batch_size)).batches


def _pass_over_rows(arrays: Any, size: int) -> Pass:
    lengths = {np.shape(array)[:1] for array in jax.tree.leaves(arrays)}
    if len(lengths) != 1 or () in lengths:
        found = " and ".join(str(each[0]) if each else "no" for each in sorted(lengths)) or "no"
        raise BadInput(f"An Evaluation's arrays have {found} rows. Give arrays with one row for each example.")
    ((rows,),) = lengths
    return Pass.cut(lambda at: jax.tree.map(lambda array: array[at * size : (at + 1) * size], arrays), rows, size)


def _up_to_the_end(source: Any, number: int) -> Any:
    """Returns a batch of a source that repeats its examples, without those of the second pass."""
    batch, rows = source(number), source.examples_a_pass - number * source.batch_size
    if rows >= source.batch_size:
        return batch
    if any(np.shape(leaf) for leaf in jax.tree.leaves(batch) if not isinstance(leaf, Rows)):
        raise BadInput(
            f"An Evaluation's {type(source).__name__} makes its own arrays, and its last batch has only {rows} new "
            "examples. Meshcut cannot take the others out of those arrays. Transform each example in the dataset, or "
            "choose a batch size that divides their number."
        )
    return jax.tree.map(lambda leaf: leaf[:rows] if isinstance(leaf, Rows) else leaf, batch)
