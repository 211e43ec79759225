"""Joins two recordings, such as the first step and a later one, into what one program computes."""

from collections.abc import Iterable
from functools import cache, reduce

import jax
import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch.recording.first_step import Merge
from meshcut.frontend.torch.recording.recorded import Recorded
from meshcut.frontend.torch.symbolic.dtypes import to_torch
from meshcut.frontend.torch.symbolic.recordings import Numbering
from meshcut.frontend.torch.symbolic.values import Routine, Value
from meshcut.frontend.torch.tracing.replay import Replay


def results(
    replay: Replay, first: Recorded, later: Recorded, checks: Iterable[str]
) -> tuple[dict[str, Value], dict[str, Value]]:
    """Returns all that two steps compute under the same names and in the same types, as in "metrics/loss"."""
    if [each.fmt for each in first.prints] != [each.fmt for each in later.prints]:
        raise BadInput("The first step calls jax.debug.print with other texts than later ones. Keep them the same.")
    shapes = [{name: value.shape for name, value in each.metrics.items()} for each in (first, later)]
    if odd := sorted(shapes[0].items() ^ shapes[1].items()):
        raise BadInput(f'The metric "{odd[0][0]}" is missing from some steps, or changes its shape. Keep both fixed.')
    pairs = {name: (first.state[name], value) for name, value in later.state.items()}
    for name, value in later.metrics.items():
        dtype = torch.promote_types(to_torch(value.dtype), to_torch(first.metrics[name].dtype))
        one, other = (replay.converted(each, value.shape, dtype) for each in (first.metrics[name], value))
        pairs[f"metrics/{name}"] = one, other
    for message in checks:
        pairs[f"checks/{message}"] = (
            _all(replay, first.checks.get(message, [])),
            _all(replay, later.checks.get(message, [])),
        )
    return {name: pair[0] for name, pair in pairs.items()}, {name: pair[1] for name, pair in pairs.items()}


def selected(replay: Replay, condition: Value, one: Recorded, other: Recorded) -> Recorded:
    """Returns a recording that is `one` if a condition holds, and otherwise `other`."""
    if one.is_like(other):
        return other
    number = Numbering()
    numbers = [{text: [*map(number, x)] for text, x in each.checks.items()} for each in (one, other)]
    odd = [text for text in one.checks | other.checks if numbers[0].get(text) != numbers[1].get(text)]
    merged = Merge(*results(replay, one, other, odd), (), condition).results
    state = {name: merged[name] for name in other.state}
    checks = other.checks | {text: [merged[f"checks/{text}"]] for text in odd}
    return Recorded(state, {name: merged[f"metrics/{name}"] for name in other.metrics}, checks, other.prints)


def _all(replay: Replay, conditions: list[Value]) -> Value:
    return replay.apply(_conjunction(len(conditions)), conditions)[0]


@cache
def _conjunction(count: int) -> Routine:
    types = [jax.ShapeDtypeStruct((), bool)] * count
    return Routine(lambda *conditions: [reduce(jax.numpy.logical_and, conditions, jax.numpy.array(True))], types)
