"""Finds the batches of the data sets that a job evaluates on. Each evaluation goes through all the sets in turn."""

from collections.abc import Mapping
from typing import NamedTuple

from meshcut.backends.executable import LAST_BATCH, SET_PREFIX, Bundle
from meshcut.errors import BadInput
from meshcut.job.evaluation import NUMBER, Evaluation
from meshcut.metrics.combining import is_plain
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


def examples_of(evaluations: Mapping[str, Evaluation]) -> dict[str, tuple[int, int]]:
    """Returns the `Pass.examples` of the sets whose batches Meshcut has cut."""
    counts = {name: each.batches.examples for name, each in evaluations.items()}
    return {name: (int(pair[0]), int(pair[1])) for name, pair in counts.items() if pair}


def require_weights(bundle: Bundle, evaluations: Mapping[str, Evaluation]) -> None:
    """Refuses to evaluate a plain metric of a data set if nothing says how much its last batch counts."""
    for name, evaluation in evaluations.items():
        function = SET_PREFIX + name
        if function + LAST_BATCH not in bundle.functions or evaluation.batches.examples:
            continue
        if plain := [leaf.name or "the metric" for leaf in bundle.results_of(function) if is_plain(leaf.name)]:
            first, last = (
                ", ".join(f"{leaf.name} {list(leaf.shape)}" for leaf in bundle.batch_of(each) if leaf.name != NUMBER)
                for each in (function, function + LAST_BATCH)
            )
            raise BadInput(
                f'The last batch of the evaluation "{name}" has {last}, and the first has {first}. The job has made '
                f"these batches, so only it knows how much the last one counts. Return `{plain[0]}` as "
                "meshcut.Mean(value, weight), with the number of things that it is the mean of. Or give the "
                "Evaluation the examples and a batch_size."
            )
