"""Makes a job's `init`, `step` and `evaluate` from the recordings of a PyTorch job.

The state is a flat dict. Beside the leaves that session.py names, it has the number of finished `steps`, the `key` that
random draws come from, and a leaf under `checks/` for each error that eager PyTorch could raise, which turns NaN.
"""

import copy
import re
from collections.abc import Callable, Collection, Mapping
from functools import cache, partial, reduce
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax.experimental import checkify
from jax.extend import source_info_util

from meshcut.errors import BadInput
from meshcut.frontend.sources import model_frames
from meshcut.frontend.torch.recording.first_step import Merge
from meshcut.frontend.torch.recording.recorded import Recorded
from meshcut.frontend.torch.recording.recorded_run import RecordedRun
from meshcut.frontend.torch.recording.recorder import Recorder
from meshcut.frontend.torch.recording.shared_counters import shared_leaves
from meshcut.frontend.torch.recording.skipped_steps import STATE_OF_PYTHON
from meshcut.frontend.torch.symbolic import wide
from meshcut.frontend.torch.symbolic.dtypes import is_inexact
from meshcut.frontend.torch.symbolic.recordings import Numbering, calls_behind, emit
from meshcut.frontend.torch.symbolic.values import Call, Value
from meshcut.frontend.torch.tracing.loading import beyond_32_bits, stored_behind
from meshcut.frontend.torch.tracing.prints import PRINTED, emit_prints
from meshcut.job.evaluation import NUMBER
from meshcut.job.saved_leaves import MADE

Read = Callable[[str, str, jax.ShapeDtypeStruct], Any]
"""Returns the array with this name in this file, in the given type."""

_METRIC, _FIRST_ONLY = "metrics/", "first/"
_ALWAYS_KEPT = ("params/", "buffers/", "optimizer/", MADE)
_SAME_STATE = "The state must not depend on the shapes, so pad all batches alike."
_TOO_LARGE = "checks/an integer metric needs more than 32 bits, so report it as a float"


class Program:
    """A PyTorch job's functions, as pure functions of JAX arrays."""

    _is_only_later = False
    _checked_by: Mapping[str, str] = {}
    """The leaf for each check whose message has other sizes in it than with the first shapes."""

    def __init__(self, recorded_run: RecordedRun, number: int, evaluated: Mapping[str, Recorded] = {}) -> None:
        """It is for the shapes of the batch of this `number`. The programs of all shapes have the same state."""
        phase, self._stored = recorded_run.phase_of(number), recorded_run.recorder.stored
        self._evaluated, self._prints = phase.evaluated | dict(evaluated), phase.step.prints
        self._merge(recorded_run, phase.step)
        results = [self._merged.results, *(each.results for each in recorded_run.phases[1:])]
        self._of_all_shapes, self._results = results, results[recorded_run.phases.index(phase)]
        read = [each for phase in recorded_run.phases for each in phase.evaluated.values()]
        self._choose_leaves(recorded_run.recorder, [*read, *evaluated.values()])

    def _merge(self, recorded_run: RecordedRun, later: Recorded) -> None:
        recorder, steps = recorded_run.recorder, (recorded_run.first_results, recorded_run.phases[0].results)
        made = {recorder.inputs["state", name, x.shape, x.dtype].call: name for name, x in recorder.made.state.items()}
        carried = {recorder.inputs["state", name, x.shape, x.dtype].call: name for name, x in later.state.items()}
        self._initial = {call: recorder.made.state[name] for call, name in made.items()}
        self._leaves = {call: _FIRST_ONLY + name for call, name in made.items()} | carried
        """The name of the leaf behind each of the state's placeholders."""
        self._lazy = carried.keys() - made.keys()
        self._merged = Merge(*steps, self._lazy, recorder.is_first)
        self._initial |= self._merged.initial
        lines = {text: [each.call.origin.traceback for each in values] for text, values in later.checks.items()}
        self._check_lines = {
            f"checks/{text}": each[0]
            for text, each in lines.items()
            if all(each) and len(set(map(model_frames, each))) == 1
        }

    def _choose_leaves(self, recorder: Recorder, evaluated: list[Recorded]) -> None:
        """Leaves out of the state what nothing reads and any step makes anew, such as gradients that it will zero."""
        self._sources = {value.call: key[:2] for key, value in recorder.inputs.items()}
        results, reached = self._results, set[Call]()
        kept = {name for name in self._leaves.values() if name.startswith(_ALWAYS_KEPT)} | recorder.always_kept

        def keep(names: Collection[str], waiting: Collection[Value] = ()) -> None:
            while calls := calls_behind([*waiting, *self._next_values(names)], reached.__contains__):
                reached.update(calls)
                kept.update(names := {self._leaves[call] for call in calls if call in self._leaves})

        reported = {name for each in self._of_all_shapes for name in each} - set(self._leaves.values())
        keep(kept | reported, [value for each in evaluated for value in each.values])
        unread = set(self._leaves.values()) - kept - {STATE_OF_PYTHON}
        unread = {x for x in unread for value in self._next_values([x]) if self._leaves.get(value.call) != x}
        state = {(x.call, x.index) for x in self._next_values(kept)} | {(x, 0) for x in self._leaves if x in reached}
        copies = {
            x for x in unread if x.startswith("kept/") and all(_is_copy(y, state) for y in self._next_values([x]))
        }
        kept |= (lasting := self._building_on_themselves(unread, reached) | copies)
        keep(lasting)
        self.left_out = sorted(x.removeprefix("kept/") for x in unread - kept if x.startswith("kept/"))
        """The variables that each step sets, and that are no part of the state."""
        self._dropped = dropped = set(self._leaves.values()) - kept
        self._leaves = {call: name for call, name in self._leaves.items() if name in kept}
        self._results = {name: value for name, value in results.items() if name not in dropped}
        metrics = [x for name, x in results.items() if name.startswith(_METRIC) and PRINTED not in name]
        self._checks = [name for name in results if name.startswith("checks/")]
        self._checks += [_TOO_LARGE] * any(_is_narrowed_integer(each.dtype) for each in metrics)

    def _next_values(self, names: Collection[str]) -> list[Value]:
        return [step[name] for step in self._of_all_shapes for name in sorted(names) if name in step]

    def _building_on_themselves(self, unread: set[str], reached: set[Call]) -> set[str]:
        """Returns the leaves that carry history, as an average does, so that no later step could make them again.

        They are what is left once those have been peeled off whose next value needs none of the others.
        """
        left, calls = set(unread), calls_behind(self._next_values(unread), reached.__contains__)
        while True:
            needing = set[Call]()
            for call in calls:
                if self._leaves.get(call) in left or any(each.call in needing for each in call.operands):
                    needing.add(call)
            if not (peeled := {x for x in left if needing.isdisjoint(y.call for y in self._next_values([x]))}):
                return left
            left -= peeled

    def reshaped(self, run: RecordedRun, number: int, function: str, saved: Collection[str]) -> "Program":
        """Returns what `sharing_counters` does, with one function from recordings for other shapes of its batch."""
        phase, other = run.phase_of(number), copy.copy(self)
        other._sources = {value.call: key[:2] for key, value in run.recorder.inputs.items()}
        if function == "step":
            other._is_only_later = run.lacks_first_step or phase is not run.phases[0]
            results = phase.results if other._is_only_later else self._with_first_step(run)
            other._results = {name: value for name, value in results.items() if name not in self._dropped}
            other._of_all_shapes, other._prints = [*self._of_all_shapes, results], phase.step.prints
            needed = list(other._results.values())
        else:
            other._evaluated = {function: phase.evaluated[function]}
            needed = phase.evaluated[function].values
        read = (other._sources.get(call, ("", "")) for call in calls_behind(needed) if call not in self._leaves)
        unknown = [name for source, name in read if source == "state"]
        new = [name for name in other._results if name not in self._results and not name.startswith(_METRIC)]
        by_wording = {_without_sizes(name): name for name in self._checks}
        other._checked_by = {
            name: by_wording[_without_sizes(name)] for name in new if _without_sizes(name) in by_wording
        }
        unknown += [name for name in new if name not in other._checked_by]
        if unknown:
            raise BadInput(f"It needs the leaf {min(unknown)}, which the state lacks. {_SAME_STATE}")
        other = other.sharing_counters(saved)
        if other._leaves != self.sharing_counters(saved)._leaves:
            raise BadInput(f"The step counts the updates of some parameters otherwise. {_SAME_STATE}")
        return other

    def _with_first_step(self, run: RecordedRun) -> dict[str, Value]:
        """Merges the first step of other shapes into a later one. It must need the values that `init` gives."""
        merged, number = Merge(run.first_results, run.phases[0].results, self._lazy, run.recorder.is_first), Numbering()
        for call, value in merged.initial.items():
            if call in self._leaves and not (call in self._initial and number(self._initial[call]) == number(value)):
                raise BadInput(f"The first step would begin {self._leaves[call]} otherwise. {_SAME_STATE}")
        return merged.results

    def sharing_counters(self, saved: Collection[str]) -> "Program":
        """Returns the program with one leaf for the optimizer's equal scalars, as far as the `saved` leaves allow."""
        other = copy.copy(self)
        other._leaves, other._results = dict(self._leaves), dict(self._results)
        renamed = shared_leaves(self._leaves, self._initial, self._of_all_shapes, saved)
        # 0.2.0 has numbered a variable's leaf by the functions that name it.
        numbered = {x.rpartition("~")[0]: x for x in {*saved} - {*self._leaves.values()} if "~" in x}
        renamed |= {call: numbered[x] for call, x in self._leaves.items() if x in numbered and x not in saved}
        for call, shared in renamed.items():
            other._results[shared] = other._results.pop(self._leaves[call])
            other._leaves[call] = shared
        return other

    def missing_from(self, saved: Collection[str]) -> set[str]:
        """Returns the leaves that a saved state has neither by themselves nor in a common leaf."""
        return {self._leaves[call] for call, name in self.sharing_counters(saved)._leaves.items() if name not in saved}

    @property
    def lazy(self) -> set[str]:
        """The leaves that the first step makes, whatever they hold before it."""
        return {name for call, name in self._leaves.items() if call not in self._initial} - {STATE_OF_PYTHON}

    def irreplaceable(self) -> tuple[set[str], set[str]]:
        """Returns the leaves that a step writes, and those that a step reads and `make` draws from the run's seed."""
        written = {
            name for step in self._of_all_shapes for name, value in step.items() if self._leaves.get(value.call) != name
        }
        results = [step[name] for step in self._of_all_shapes for name in written if name in step]
        read = [call for call in calls_behind(results) if call in self._leaves and call in self._initial]
        random = set[Call]()
        for call in calls_behind(self._initial[call] for call in read):
            if self._sources.get(call) == ("key", "") or any(each.call in random for each in call.operands):
                random.add(call)
        return written, {self._leaves[call] for call in read if self._initial[call].call in random}

    @property
    def first_values(self) -> dict[str, Value]:
        """What `make` gives each leaf."""
        return {name: self._initial[call] for call, name in self._leaves.items() if call in self._initial}

    def files_behind(self, names: Collection[str]) -> list[str]:
        """Returns the files from which `make` loads some leaves, in its order."""
        used = set(calls_behind(value for call, value in self._initial.items() if self._leaves.get(call) in names))
        return list(dict.fromkeys(stored.path for call, stored in self._stored.items() if call in used))

    @property
    def dtypes(self) -> dict[str, Any]:
        """The dtype that each tensor of the state has in PyTorch."""
        return {name: call.arrays[0].dtype for call, name in self._leaves.items()}

    def init(self, key: Any, read: Read) -> dict[str, Any]:
        """Returns the state before the first step."""

        def loaded(call: Call, like: Any) -> Any:
            narrow = jax.dtypes.canonicalize_dtype(like.dtype)
            array = None if narrow == like.dtype else beyond_32_bits(call, self._stored[call])
            if array is None:
                array = read(*self._stored[call], jax.ShapeDtypeStruct(like.shape, narrow))
            return array if array.dtype == like.dtype else wide.converted(array, like.dtype)

        for_model, for_steps = jax.random.split(key)
        arrays, computed = {}, {}
        for call, name in self._leaves.items():
            if call not in self._initial:
                with jax.enable_x64():
                    arrays[name] = jnp.zeros(call.arrays[0].shape, call.arrays[0].dtype)
            elif stored := stored_behind(self._initial[call], self._stored):
                arrays[name] = loaded(stored, call.arrays[0])
            else:
                computed[name] = self._initial[call]
        arrays |= emit(computed, lambda x: loaded(x, x.arrays[0]) if x in self._stored else for_model)
        state = {"key": for_steps, "steps": jnp.zeros((), jnp.int32)}
        return state | {name: jnp.zeros((), jnp.float32) for name in self._checks} | _as_leaves(arrays)

    def step(self, state: dict[str, Any], batch: Mapping[str, Any]) -> tuple[dict[str, Any], dict[str, Any]]:
        """Takes one step, whether or not it is the first."""
        if self._is_only_later and self._merged.selects:
            checkify.check(state["steps"] > 0, "a state that has had no step needs a batch of the first shapes")
        results = self._emit(self._results, state, batch, step_key(state))
        metrics = {name.removeprefix(_METRIC): results.pop(name) for name in list(results) if name.startswith(_METRIC)}
        emit_prints(self._prints, metrics)
        narrow = _narrowed(metrics)
        if _TOO_LARGE in self._checks:
            results[_TOO_LARGE] = reduce(jnp.logical_and, _integers_fit(metrics, narrow))
        for name, leaf in self._checked_by.items():
            results[leaf] = results.pop(name) & results.get(leaf, True)
        checks = {}
        for name in filter(results.__contains__, self._checks):
            with source_info_util.user_context(self._check_lines.get(name)):  # `meshcut replay` then names that line.
                checks[name] = jax.lax.select(results.pop(name), state[name], np.float32("nan"))
        return state | checks | _as_leaves(results) | {"steps": state["steps"] + 1}, narrow

    def evaluate(self, name: str, state: dict[str, Any], batch: Mapping[str, Any]) -> dict[str, Any]:
        """Returns the metrics of an evaluation. They are all spoilt if one of its checks fails."""
        recorded = self._evaluated[name]
        results = self._emit(dict(enumerate(recorded.values)), state, batch, evaluation_key(state, batch.get(NUMBER)))
        arrays, count = list(results.values()), len(recorded.metrics)
        metrics = dict(zip(recorded.metrics, arrays[:count], strict=True))
        emit_prints(recorded.prints, metrics)
        narrow, tests = _narrowed(metrics), iter(arrays[count:])
        checks = {text: [next(tests) for _ in each] for text, each in recorded.checks.items()}
        if any(_is_narrowed_integer(x.dtype) for x in metrics.values()):
            checks[_TOO_LARGE.removeprefix("checks/")] = _integers_fit(metrics, narrow)
        is_sound = jnp.array(True)
        for text, each in checks.items():
            holds = reduce(jnp.logical_and, each)
            jax.lax.cond(holds, lambda: None, partial(jax.debug.print, "The evaluation is spoilt: {}", text))
            is_sound &= holds
        return {name: jnp.where(is_sound, x, _spoilt(x.dtype)) for name, x in narrow.items()}

    def apply(self, state: dict[str, Any], arguments: Mapping[str, Any], key: Any) -> tuple[dict[str, Any], ...]:
        """Returns the results of a caller's function, and for each error that it could raise, whether it does not."""
        recorded = self._evaluated["call"]
        arrays = iter(self._emit(dict(enumerate(recorded.values)), state, arguments, key).values())
        results = {name: next(arrays) for name in recorded.metrics}
        checks = {text: jnp.all(jnp.stack([next(arrays) for _ in each])) for text, each in recorded.checks.items()}
        emit_prints(recorded.prints, results)
        return _as_leaves(results), checks

    def _emit(self, results: Mapping[Any, Value], state: Any, batch: Any, key: Any) -> dict[Any, Any]:
        joined = cache(lambda leaf, dtype: wide.join(leaf, dtype, state))

        def array_for(call: Call) -> Any:
            (source, name), dtype = self._sources[call], call.arrays[0].dtype
            if source == "state":
                return joined(self._leaves[call], dtype)
            if source == "batch":
                return wide.converted(wide.join(name, dtype, batch), dtype)
            return key if source == "key" else state["steps"] == 0

        return emit(results, array_for, merges_scalars=True)


def step_key(state: Mapping[str, Any]) -> Any:
    """Returns the key that the next step draws from."""
    return jax.random.fold_in(state["key"], state["steps"])


def evaluation_key(state: Mapping[str, Any], number: Any = None) -> Any:
    """Returns the key that an evaluation of this state draws from. A set's batches each have their `number`."""
    key = jax.random.fold_in(state["key"], ~state["steps"])
    return key if number is None else jax.random.fold_in(key, number)


def _is_copy(value: Value, originals: Collection[tuple[Call, int]]) -> bool:
    """Tells whether a value is made from just one of some others, as the buffers of an averaged model are."""
    while (value.call, value.index) not in originals:
        if [(x.shape, x.dtype) for x in value.call.operands] != [(value.shape, value.dtype)]:
            return False
        (value,) = value.call.operands
    return not value.is_known


def _without_sizes(message: str) -> str:
    return re.sub(r"\d+", "", message)


def _spoilt(dtype: Any) -> Any:
    """Returns NaN, or for a type that lacks it, the value that is least likely to be taken for a result."""
    if is_inexact(dtype):
        return np.asarray(np.nan, dtype)
    return np.asarray(dtype.kind != "b" and (np.iinfo(dtype).min or np.iinfo(dtype).max), dtype)


def _as_leaves(arrays: Mapping[str, Any]) -> dict[str, Any]:
    return {leaf: part for name, array in arrays.items() for leaf, part in wide.split(name, array).items()}


def _narrowed(metrics: Mapping[str, Any]) -> dict[str, Any]:
    return {name: wide.converted(x, jax.dtypes.canonicalize_dtype(x.dtype)) for name, x in metrics.items()}


def _integers_fit(metrics: Mapping[str, Any], narrow: Mapping[str, Any]) -> list[Any]:
    with jax.enable_x64():
        return [(x == narrow[name]).all() for name, x in metrics.items() if x.dtype.kind in "iu"]


def _is_narrowed_integer(dtype: Any) -> bool:
    return dtype.kind in "iu" and jax.dtypes.canonicalize_dtype(dtype) != dtype
