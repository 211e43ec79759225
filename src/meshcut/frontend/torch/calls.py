"""Translates what a caller gives an open run of a PyTorch job. A function takes the model in place of the state.

It is recorded as `evaluate` is: in eval mode, without gradients, and with whatever it does to the model forgotten.
"""

from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any

import jax
import numpy as np
import torch
import xxhash

from meshcut.errors import BadInput
from meshcut.frontend.torch import wide
from meshcut.frontend.torch.batches import ARRAYS, Batches, dtype_in_step, map_leaves
from meshcut.frontend.torch.dtypes import tensor_of, to_numpy
from meshcut.frontend.torch.program import Program, evaluation_key
from meshcut.frontend.torch.readings import readings_of
from meshcut.frontend.torch.session import Code
from meshcut.garbage import without_garbage_collection
from meshcut.job.calls import Arguments, Translated

_STREAMS = 1 << 18
"""Calls are counted in at most this many streams, so that a loop which takes no step does not grow."""


class TorchDialect:
    """Takes and gives tensors, in any nest of containers. `scheduled` returns the schedule's leaves of a batch."""

    def __init__(self, code: Code, batches: Batches, scheduled: Callable[[int], dict[str, Any]]) -> None:
        self._code, self._batches, self._scheduled = code, batches, scheduled
        self._step, self._calls = 0, Counter[int]()

    def batch(self, given: Any, step: int) -> dict[str, Any]:
        return self._batches.flatten(given, "The batch") | self._scheduled(step)

    def arguments(self, args: tuple[Any, ...], kwargs: dict[str, Any], title: str, step: int) -> Arguments:
        given = Batches(lambda _: (args, kwargs), "arguments")
        signature = repr(map_leaves(_describe, given.first))
        draw = self._next_draw(title, arrays := given(0), step)
        return Arguments((arrays, *draw), signature, partial(self._translate, given), readings_of)

    def _next_draw(self, title: str, arrays: dict[str, Any], step: int) -> tuple[np.uint32, np.uint32]:
        """Returns a call's stream of random numbers, and its place in that stream since the last step.

        Only like calls share a stream, since a resumed loop does not repeat others, such as an evaluation.
        """
        if step != self._step:
            self._step, self._calls = step, Counter()
        hasher = xxhash.xxh3_64(title.encode())
        for array in arrays.values():
            hasher.update(np.ravel(array).view(np.uint8).data)
        self._calls[stream := hasher.intdigest() % _STREAMS] += 1
        return np.uint32(stream), np.uint32(self._calls[stream])

    def _translate(self, arguments: Batches, function: Callable[..., Any]) -> Translated:
        returned: list[Any] = []

        def run(model: Any, given: Any) -> Any:
            result = function(model, *given[0], **given[1])
            returned[:] = [map_leaves(lambda _, leaf: _kind(leaf), result)]
            return result

        run.__name__ = getattr(function, "__name__", "the function")
        with jax.core.eval_context(), without_garbage_collection():
            recorded = Program(self._code, self._batches, {"call": (run, arguments)})

        def in_jax(state: dict[str, Any], arrays: dict[str, Any], stream: Any, place: Any) -> Any:
            program = recorded.sharing_counters(state)
            if missing := sorted(name for name in program.dtypes if name not in state):
                raise BadInput(f"{run.__name__} reads {missing[0]}, which no step keeps. Make it a buffer.")
            key = jax.random.fold_in(evaluation_key(state), stream)
            return program.apply(state, arrays, jax.random.fold_in(key, place))

        return Translated(in_jax, partial(_restore, returned[0]))


def _describe(_: str, leaf: Any) -> Any:
    """Returns what the recording depends on. Of an object that has no literal, that is its identity."""
    if isinstance(leaf, ARRAYS):
        return type(leaf) in (bool, int, float), tuple(getattr(leaf, "shape", ())), dtype_in_step(leaf)
    if isinstance(leaf, str | bytes | torch.dtype | None):
        return leaf
    raise BadInput(f"An argument holds a {type(leaf).__name__}. Give tensors and numbers, and close over the rest.")


def _kind(leaf: Any) -> Any:
    return leaf.dtype if isinstance(leaf, torch.Tensor) else leaf if leaf is None else type(leaf)


def _restore(kinds: Any, results: tuple[dict[str, np.ndarray], dict[str, np.ndarray]]) -> Any:
    """Returns the results as eager PyTorch would, or raises the error that it would."""
    arrays, checks = jax.tree.map(np.asarray, results)
    if failed := [message for message, holds in checks.items() if not holds]:
        raise BadInput(f"In eager PyTorch this call would fail: {failed[0]}.")

    def restored(name: str, kind: Any) -> Any:
        if isinstance(kind, torch.dtype) and wide.EXACT + name in arrays:
            return tensor_of(arrays[wide.EXACT + name].reshape(-1).view(to_numpy(kind)).reshape(arrays[name].shape))
        if isinstance(kind, torch.dtype):
            return tensor_of(arrays[name]).to(kind)
        return kind and (arrays[name] if kind is np.ndarray else arrays[name].item())

    return map_leaves(restored, kinds)
