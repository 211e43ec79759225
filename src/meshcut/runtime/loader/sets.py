"""Looks at the data sets that a job evaluates on, and refuses a metric whose batches nothing says how to weigh."""

from collections.abc import Mapping

from meshcut.backends.additions import other_shapes
from meshcut.backends.executable import SET_PREFIX, Bundle, own_name
from meshcut.data.placing import for_shapes
from meshcut.errors import BadInput, DataFault
from meshcut.job.evaluation import COMPARED_BATCHES, Evaluation
from meshcut.job.hashing import arrays_of
from meshcut.job.user_code import user_code
from meshcut.metrics.combining import is_plain
from meshcut.runtime.loader.additions import function_for


def examples_of(evaluations: Mapping[str, Evaluation]) -> dict[str, tuple[int, ...]]:
    """Returns the `Pass.examples` of the sets whose batches Meshcut has cut."""
    counts = {name: each.batches.examples for name, each in evaluations.items()}
    return {name: tuple(map(int, examples)) for name, examples in counts.items() if examples}


def look_at_sets(bundle: Bundle, evaluations: Mapping[str, Evaluation]) -> None:
    """Makes the first few batches and the last of each set, to bring forward what a loader would refuse."""
    for name, evaluation in evaluations.items():
        function, (make, length, _, is_computed) = SET_PREFIX + name, evaluation.batches
        for number in sorted({*range(1, 1 if is_computed else min(length, COMPARED_BATCHES)), length - 1} - {0}):
            with user_code(f"calling {name}'s batch({number})"), for_shapes():
                arrays = arrays_of(make(number))
            try:
                taker = function_for(function, arrays, bundle.batch_of(function))
            except DataFault as fault:
                raise BadInput(f'Batch {number} of the evaluation "{name}" is unlike the first: {fault}') from None
            if taker != function:
                require_weights(bundle, taker, evaluation)


def require_weights(bundle: Bundle, name: str, evaluation: Evaluation) -> None:
    """Refuses a plain metric of a set whose batches differ in their sizes, if nothing says how much each counts.

    `name` is that of the function for one of the other sizes.
    """
    function = own_name(name)
    plain = [leaf.name or "the metric" for leaf in bundle.results_of(function) if is_plain(leaf.name)]
    if plain and not evaluation.batches.examples:
        raise BadInput(
            f'The batches of the evaluation "{function.removeprefix(SET_PREFIX)}" differ in their sizes: one has '
            f"{other_shapes(bundle, name)}. The job has "
            f"made them, so only it knows how much each one counts. Return `{plain[0]}` as "
            "meshcut.Mean(value, weight), with the number of things that it is the mean of. Or give the "
            "Evaluation the examples and a batch_size."
        )
