"""Refuses a job's `lengths` if padding changes what its step or an evaluation computes.

Each is recorded for two rows of a few tokens, and for the same rows padded to twice that. Both recordings are computed
here, with random weights. Weights of one shape are the same array, so a model of any depth takes little memory.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterator, Mapping
from functools import cache
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.errors import BadInput
from meshcut.frontend.torch.batches.delivery import Batches
from meshcut.frontend.torch.batches.lengths import TOKENS, filler_of, padded_up, per_token
from meshcut.frontend.torch.recording import reshaping
from meshcut.frontend.torch.recording.recorded import Recorded
from meshcut.frontend.torch.recording.recorded_run import RecordedRun
from meshcut.frontend.torch.symbolic.dtypes import is_inexact
from meshcut.frontend.torch.symbolic.recordings import Numbering, calls_behind, is_input
from meshcut.frontend.torch.symbolic.values import Call, Value

_ROWS, _TOKENS = 2, 8
_MOST_ELEMENTS = 1 << 23
"""The smallest leaves of the state are compared, up to this many elements."""
_TOLERANCE, _NARROW_TOLERANCE = 1e-4, 0.05
_REMEDY = "Leave out `lengths`, and each shape is compiled as it comes. Or have your collator pad to a few lengths."


def require_harmless_padding(run: RecordedRun) -> None:
    """Raises BadInput unless the trial shows no difference. The recorded variables must be shown."""
    if not per_token(run.start.batches.arrays):
        raise BadInput(f"The job has `lengths`, but its batch has no matrix named {TOKENS} to pad. {_REMEDY}")
    _try(run, "the step", run.start.batches, lambda batches: reshaping.first_step(run, batches))
    for name, (_, batches) in run.evaluations.items():
        if per_token(batches.arrays):
            _try(run, f"`{name}`", batches, lambda x, name=name: reshaping.evaluation(run, run.steady[0], name, x))


def _try(run: RecordedRun, title: str, batches: Batches, record: Callable[..., Recorded]) -> None:
    names = per_token(batches.arrays)
    rows = batches.arrays[names[0]].shape[0]

    def cut(new_rows: int, length: int) -> Batches:
        shapes = {name: tuple(getattr(leaf, "shape", ())) for name, leaf in batches.arrays.items()}
        shapes = {name: (new_rows, *x[1:]) if x[:1] == (rows,) else x for name, x in shapes.items()}
        return batches.reshaped(tuple((x[0], length) if name in names else x for name, x in shapes.items()))

    try:
        try:
            plain = record(short := cut(min(rows, _ROWS), _TOKENS))
        except BadInput:  # It may count on its number of rows.
            plain = record(short := cut(rows, _TOKENS))
        padded = record(cut(short.arrays[names[0]].shape[0], 2 * _TOKENS))
    except BadInput as error:
        raise BadInput(f"To try `lengths`, {title} was given rows of {_TOKENS} tokens: {error}\n{_REMEDY}") from None
    whole, arrays = batches.flatten(batches.first, batches.name), short.flatten(short.first, batches.name)
    arrays |= {name: _all_counted(name, whole[name], arrays[name].shape) for name in names}
    longer = arrays | {name: padded_up(name, arrays[name], [2 * _TOKENS]) for name in names}
    if name := next(_differences(run, (plain, arrays), (padded, longer)), None):
        raise BadInput(f"Padding a batch changes {name} in {title}, so `lengths` would give other results. {_REMEDY}")


def _all_counted(name: str, leaf: np.ndarray, shape: tuple[int, ...]) -> np.ndarray:
    """Returns a short leaf in which every token counts, and none looks like padding.

    A real row may begin with a prompt that has no labels.
    """
    if name.endswith(("mask", "masks")):
        return np.ones(shape, leaf.dtype)
    return np.resize(leaf[leaf != filler_of(name)], shape)


def _differences(run: RecordedRun, *trials: tuple[Recorded, Mapping[str, Any]]) -> Iterator[str]:
    """Yields the results in which two recordings differ, given a batch for each."""
    sources = {value.call: key[:2] for key, value in run.recorder.inputs.items()}
    compared, weights = _compared_leaves(trials[0][0], sources), cache(_random_leaf)
    results = []
    for recorded, batch in trials:

        def array_for(call: Call, batch: Mapping[str, Any] = batch) -> Any:
            (source, name), like = sources[call], call.arrays[0]
            if source == "state":
                return weights(like.shape, like.dtype)
            # What a batch lacks are the schedule's settings.
            return jax.random.key(0) if source == "key" else np.asarray(batch.get(name, 0.25), like.dtype)

        wanted = {f'the metric "{name}"': x for name, x in recorded.metrics.items()}
        wanted |= {name: recorded.state[name] for name in compared}
        alike = {x: (x.arrays[0].shape, x.arrays[0].dtype) for x, (source, _) in sources.items() if source == "state"}
        results.append(_computed(wanted, array_for, Numbering(alike)))
    dtypes = {x.dtype for call in calls_behind(trials[0][0].values) for x in call.operands}
    tolerance = _NARROW_TOLERANCE if any("float" in str(x) and x.itemsize < 4 for x in dtypes) else _TOLERANCE
    errors, changes, made = defaultdict[str, float](float), defaultdict[str, float](float), run.recorder.made.state
    for name, plain in results[0].items():
        padded, start = (
            results[1].get(name, math.nan),
            weights(made[name].shape, made[name].dtype) if name in made else 0,
        )
        kind = name if name not in compared else "the optimizer's state" if "optimizer/" in name else "the state"
        errors[kind] += np.abs(plain - padded).sum() if np.shape(padded) == plain.shape else math.inf
        changes[kind] += np.abs(plain - np.asarray(start, np.float64)).sum() + 1e-3 * np.abs(plain).sum()
    return (kind for kind, error in errors.items() if not error <= tolerance * changes[kind])


def _compared_leaves(recorded: Recorded, sources: Mapping[Call, Any]) -> list[str]:
    """Chooses leaves that the step writes. Adam would blow up rounding in a weight, so its moments stand for those."""
    sizes = {name: math.prod(x.shape) for name, x in recorded.state.items() if x.call not in sources}
    if any(name.startswith("optimizer/") and size > 1 for name, size in sizes.items()):
        sizes = {name: size for name, size in sizes.items() if not name.startswith("params/")}
    names = sorted(sizes, key=sizes.__getitem__)
    totals = np.cumsum([sizes[name] for name in names])
    least = min((size for size in sizes.values() if size > 1), default=1)
    sampled = [name for name, total in zip(names, totals, strict=True) if total <= _MOST_ELEMENTS + least]
    return [name for name in sampled if is_inexact(recorded.state[name].dtype) and _is_computed(recorded, name)]


def _is_computed(recorded: Recorded, name: str) -> bool:
    """An optimizer's counters are equal anyway, and would drown its moments."""
    return bool(recorded.state[name].shape) or not name.startswith("optimizer/")


def _random_leaf(shape: tuple[int, ...], dtype: np.dtype) -> np.ndarray:
    """Returns values that keep a signal's size from layer to layer. A vector may be a norm's scale or a variance."""
    random = np.random.default_rng(shape)
    if not is_inexact(dtype):
        return random.integers(0, 100 if len(shape) > 1 else 1, shape).astype(dtype)
    uniform = random.random(shape, np.float32) - 0.5
    return np.asarray(uniform * (12 / max(shape[-1], 1)) ** 0.5 if len(shape) > 1 else uniform + 1, dtype)


def _computed(results: Mapping[str, Value], array_for: Callable[[Call], Any], number: Numbering) -> dict[str, Any]:
    """Computes equal calls once, each as late as it can be, and drops each array after its last use."""
    number.add(results.values())
    order: dict[int, Call] = {}
    waiting = [each.call for each in results.values()]
    while waiting:
        missing = next((x.call for x in waiting[-1].operands if number.of_call(x.call) not in order), None)
        if missing:
            waiting.append(missing)
        else:
            order.setdefault(number.of_call(waiting[-1]), waiting.pop())
    uses = Counter(number(x)[0] for x in (*results.values(), *(x for call in order.values() for x in call.operands)))
    arrays: dict[Hashable, Any] = {}
    with jax.core.eval_context(), jax.enable_x64(), jax.default_device("cpu"):
        for at, call in order.items():
            operands = [arrays[number(x)[0]][x.index] for x in call.operands]
            if not call.routine:
                arrays[at] = [jnp.asarray(array_for(call))] if is_input(call) else call.arrays
            elif any(map(_is_key, operands)):
                arrays[at] = list(map(_first_draw, call.routine.run(*operands)))
            else:
                arrays[at] = call.routine.run(*operands)
            for used in (number(x)[0] for x in call.operands):
                uses[used] -= 1
                if not uses[used]:
                    del arrays[used]
        return {name: np.asarray(arrays[number(x)[0]][x.index], np.float64) for name, x in results.items()}


def _is_key(array: Any) -> bool:
    return jax.dtypes.issubdtype(array.dtype, jax.dtypes.prng_key)


def _first_draw(array: Any) -> Any:
    """A random array of another shape has other values, but the same first one. So that stands for all."""
    return array if _is_key(array) or not array.size else jnp.full_like(array, array.reshape(-1)[0])
