"""Finds the batches of the data sets that a job evaluates on. Each evaluation goes through all the sets in turn."""

from collections.abc import Mapping
from typing import NamedTuple

from meshcut.backends.executable import LAST_BATCH, SET_PREFIX, Bundle
from meshcut.combining import count_examples, is_plain
from meshcut.errors import BadInput
from meshcut.runtime.protocol.set_batches import place_in_sets


class SetBatch(NamedTuple):
    """One batch of a named data set, and the compiled function that takes it."""

    name: str
    number: int
    function: str


def batch_at(position: int, lengths: Mapping[str, int], bundle: Bundle) -> SetBatch:
    """Returns the batch that `place_in_sets` finds."""
    name, number = place_in_sets(position, lengths)
    has_own = number == lengths[name] - 1 and SET_PREFIX + name + LAST_BATCH in bundle.functions
    return SetBatch(name, number, SET_PREFIX + name + LAST_BATCH * has_own)


def examples_in(bundle: Bundle, function: str) -> int | None:
    """Returns the weight of a function's batch among those of its set, or None if the shapes do not give one."""
    shapes = {each: [leaf.shape for leaf in bundle.batch_of(each)] for each in _of_same_set(bundle, function)}
    return count_examples(shapes[function], list(shapes.values()))


def require_weights(bundle: Bundle) -> None:
    """Refuses to evaluate a plain metric of a data set if the shapes do not say how much its last batch counts."""
    for function in (each for each in bundle.evaluations if each + LAST_BATCH in bundle.functions):
        plain = [leaf.name or "the metric" for leaf in bundle.results_of(function) if is_plain(leaf.name)]
        if plain and function.startswith(SET_PREFIX) and examples_in(bundle, function) is None:
            first, last = (
                ", ".join(f"{leaf.name} {list(leaf.shape)}" for leaf in bundle.batch_of(each))
                for each in (function, function + LAST_BATCH)
            )
            raise BadInput(
                f'The last batch of the evaluation "{function.removeprefix(SET_PREFIX)}" has {last}, and the first '
                f"has {first}. Their rows are not in one proportion, so they do not say how much the last batch "
                f"counts. Return `{plain[0]}` as meshcut.Mean(value, weight), with the number of things that it is "
                "the mean of."
            )


def _of_same_set(bundle: Bundle, function: str) -> list[str]:
    name = function.removeprefix(SET_PREFIX).partition("/")[0]
    return [each for each in bundle.evaluations if (each + "/").startswith(f"{SET_PREFIX}{name}/")]
