"""Records a body once, and repeats it in a `lax.while_loop`.

The body is eager code that writes to the carried tensors in place. Those hold placeholders while it runs, so Python
cannot look at them. The calls that the placeholders feed are then cut out of the recording, and become one routine.
"""

from collections import defaultdict
from collections.abc import Callable, Hashable, Sequence
from functools import cache, reduce
from typing import Any, NamedTuple
from unittest import mock

import jax
import jax.numpy as jnp
import numpy as np
import torch
from jax.extend import source_info_util

from meshcut.frontend.torch import private
from meshcut.frontend.torch.symbolic import tensors, values
from meshcut.frontend.torch.symbolic.recordings import Numbering, calls_behind, placeholder
from meshcut.frontend.torch.symbolic.values import Call, Routine, Value
from meshcut.frontend.torch.tracing.replay import Replay, without_lines

_ROUTINES: dict[Hashable, Routine] = {}
"""Two recordings of one loop must share a routine, or `Numbering` would tell them apart."""
_VIEWS = frozenset({"transpose", "reshape", "squeeze", "slice", "broadcast_in_dim"})


class NotCarried(Exception):
    """The body writes to a tensor from before the loop, which the next trip would not see."""


def repeat(
    replay: Replay, body: Callable[[], torch.Tensor], carried: Sequence[torch.Tensor], most: int, starts: torch.Tensor
) -> None:
    """Runs `body` up to `most` times, if `starts` is true and for as long as the body returns true.

    Each trip draws new random numbers and makes the body's checks. The body may change nothing but the `carried`
    tensors, and may hold no other loop.
    """
    initial = [replay.value(each) for each in (starts, *carried)]
    trip = _hole(0, (), np.dtype(np.uint32))
    holes = [_hole(at, each.shape, each.dtype) for at, each in enumerate(initial[1:], 1)]
    for tensor, hole in zip(carried, holes, strict=True):
        replay.bind(tensor, hole)
    draw, write, noted = replay.draw, replay.write, defaultdict[str, list[Value]](list)
    start, own = values.next_serial(), [each.untyped_storage() for each in carried]

    def guarded_write(tensor: torch.Tensor, *rest: Any) -> None:
        old = tensors.contents_of(tensor)
        if old and old.serial < start and not any(tensor.untyped_storage() is each for each in own):
            raise NotCarried
        write(tensor, *rest)

    within: Any = {"conditions": noted, "write": guarded_write, "draw": lambda x: replay.fold_in(draw(x), trip)}
    with mock.patch.multiple(replay, **within):
        results = [replay.value(each) for each in (body(), *carried)]
    checks = without_lines(noted)  # In a rerun, equal checks all have the line of the first.
    loop = _Loop.cut(most, [trip, *holes], [[each] for each in results] + list(checks.values()))
    if (form := loop.form()) not in _ROUTINES:
        _ROUTINES[form] = Routine(loop.run, [*initial, *loop.outside], is_wide=True)
    with private.without_function_modes():
        final = replay.apply(_ROUTINES[form], [*initial, *loop.outside])
    for tensor, value in zip(carried, final, strict=False):
        replay.bind(tensor, value)
    for message, holds in zip(checks, final[len(carried) :], strict=True):
        replay.add_condition(message, holds)


@cache
def _hole(position: int, shape: tuple[int, ...], dtype: Any) -> Value:
    """Every loop has the same placeholders, so that a rerun finds the body's calls in its memo."""
    return placeholder(shape, dtype)


class _Loop(NamedTuple):
    """A body, whose values are named by their places in one list: the holes, the outside, and each step's results."""

    most: int
    outside: list[Value]
    """The values that are the same on every trip."""
    steps: list[tuple[Call, tuple[int, ...]]]
    results: tuple[tuple[int, ...], ...]
    """The test, each carried array, and then the booleans of each check."""

    @staticmethod
    def cut(most: int, holes: list[Value], results: list[list[Value]]) -> "_Loop":
        """Equal calls count once, and in the order in which the results need them, since a memo keeps neither."""
        wanted, number = [each for group in results for each in group], Numbering()
        number.add([*holes, *wanted])
        varying = {each.call for each in holes}
        for call in calls_behind(wanted):
            if any(each.call in varying for each in call.operands):
                varying.add(call)
        outside, inside, waiting = dict[Hashable, Value](), dict[int, Call](), wanted[::-1]
        seen = set(map(number, holes))
        while waiting:
            if (name := number(value := waiting[-1])) in seen or name[0] in inside:
                waiting.pop()
            elif value.call not in varying and not _is_view(value.call):
                outside[name] = value
                seen.add(name)
            elif missing := [x for x in value.call.operands if number(x) not in seen and number(x)[0] not in inside]:
                waiting += reversed(missing)
            else:
                inside[name[0]] = value.call
        made = [(at, index) for at, x in inside.items() if x.routine for index in range(len(x.routine.results))]
        place = {name: at for at, name in enumerate([*map(number, holes), *outside, *made])}
        steps = [(call, tuple(place[number(each)] for each in call.operands)) for call in inside.values()]
        groups = tuple(tuple(dict.fromkeys(place[number(each)] for each in group)) for group in results)
        return _Loop(most, list(outside.values()), steps, groups)

    def form(self) -> Hashable:
        """Returns what two loops have in common only if they compute the same from the same operands."""
        types = tuple((each.shape, each.dtype, each.is_known) for each in self.outside)
        return self.most, types, tuple((call.routine, operands) for call, operands in self.steps), self.results

    def run(self, starts: Any, *arrays: Any) -> list[Any]:
        """Returns the carried arrays after the last trip, and whether each check has held on every trip."""
        count = len(arrays) - len(self.outside)

        def body(carry: Any) -> Any:
            trip, _, state, held = carry
            known = [trip.astype(np.uint32), *state, *arrays[count:]]
            for call, operands in self.steps:
                with source_info_util.user_context(call.origin.traceback):
                    known += values.run(call, [known[at] for at in operands])
            goes_on, *state = (known[at] for (at,) in self.results[: count + 1])
            checks = zip(self.results[count + 1 :], held, strict=True)
            return trip + 1, goes_on, state, [reduce(jnp.logical_and, (known[at] for at in x), y) for x, y in checks]

        first = np.int32(0), starts, list(arrays[:count]), [jnp.array(True)] * (len(self.results) - count - 1)
        _, _, state, held = jax.lax.while_loop(lambda carry: (carry[0] < self.most) & carry[1], body, first)
        return [*state, *held]


def _is_view(call: Call) -> bool:
    """Tells whether a call is free beside the one that reads it. Before the loop, `weight.t()` would be a copy."""
    return call.routine is not None and _VIEWS.issuperset(each.primitive.name for each in call.routine.jaxpr.eqns)
