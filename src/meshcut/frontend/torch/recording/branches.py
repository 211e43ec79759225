"""Lets Python branch on a counter or a flag, if the branch goes the same way in every step but the first.

    if self.n_averaged == 0: ...      # true in the first step, and false ever after
    if counter % 100 == 0: ...        # changes at step 100, so selection.py takes both branches

A *counter* here is a small part of the state that no batch and no random draw ever feeds. Its values can be worked out
while the step is recorded. Each branch that relies on one leaves a guard. The counters are then run ahead by themselves
to see that every guard keeps holding, and the compiled step tests the guards too.
"""

import math
from collections.abc import Mapping
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.frontend.torch.symbolic import refusals
from meshcut.frontend.torch.symbolic.dtypes import Array
from meshcut.frontend.torch.symbolic.recordings import calls_behind, emit, is_input
from meshcut.frontend.torch.symbolic.values import Call, Value

GUARD = "Python has branched on a counter or a flag, and would now go the other way"
LARGEST_COUNTER = 1024
"""The most elements that a counter has."""
LOOK_AHEAD = 50_000_000
"""The counters are run ahead for about this many operations, which is millions of steps for a few of them."""


class Guard(NamedTuple):
    """A boolean that must hold in every later step."""

    holds: Value
    where: Any
    """The JAX traceback of the branch."""


class _NotACounter(Exception):
    """A value depends on a batch, a random draw or a large tensor."""


class Counters:
    """Works out what the counters hold in the step that is being recorded."""

    def __init__(self) -> None:
        self._before: list[Mapping[Call, Value]] = []
        """For each step so far, what the one before left for each placeholder of the state."""
        self._computed: dict[tuple[Call, int], Any] = {}

    def copy(self) -> "Counters":
        """Returns counters that go on from here by themselves."""
        other = Counters()
        other._before = self._before.copy()
        return other

    def begin_step(self, state: Mapping[Call, Value]) -> None:
        """Notes the state that the next recording starts from."""
        self._before.append(state)

    def foresee(self, value: Value) -> Array | None:
        """Returns a value's elements in the present step, or None if it is not a function of counters."""
        try:
            with jax.core.eval_context(), jax.default_device("cpu"):
                return np.asarray(self._compute(value, len(self._before) - 1))
        except _NotACounter:
            return None

    def _compute(self, value: Value, step: int) -> Any:
        inputs = _inputs([value], self._before[step] if step >= 0 else {})
        for call in inputs:
            if (call, step) not in self._computed:
                self._computed[call, step] = self._compute(self._before[step][call], step - 1)
        return emit({0: value}, lambda call: self._computed[call, step])[0]

    def require_steady(self, guards: list[Guard], after: Mapping[Call, Value]) -> None:
        """Refuses the latest recording if a later step would break one of its guards. `after` is its new state."""
        if not guards:
            return
        conditions, updates = {index: guard.holds for index, guard in enumerate(guards)}, dict[Call, Value]()
        for guard in guards:
            try:
                waiting = _inputs([guard.holds], after)
                while new := {call: after[call] for call in waiting if call not in updates}:
                    updates |= new
                    waiting = _inputs(list(new.values()), after)
            except _NotACounter:
                raise refusals.python_reads_data().at(guard.where) from None
        horizon = LOOK_AHEAD // len(calls_behind([*conditions.values(), *updates.values()]))

        def take_step(carry: Any) -> Any:
            step, _, arrays = carry
            results = emit({**conditions, **updates}, dict(zip(updates, arrays, strict=True)).__getitem__)
            return step + 1, jnp.stack([results[index] for index in conditions]), [results[call] for call in updates]

        with jax.core.eval_context(), jax.default_device("cpu"), jax.enable_x64():
            arrays = [jnp.asarray(self._compute(self._before[-1][call], len(self._before) - 2)) for call in updates]
            start = len(self._before) - 1, jnp.ones(len(guards), bool), arrays
            step, held, _ = jax.lax.while_loop(lambda carry: (carry[0] < horizon) & carry[1].all(), take_step, start)
            if not held.all():
                raise refusals.Untraceable(
                    f"Python looks at a counter here, and would find something else in step {step} than in step "
                    f"{step - 1}, but the step is compiled once.",
                    "Compute both outcomes and choose with torch.where, or put the decision in the batch as a factor. "
                    "To accumulate gradients, give the step the whole batch.",
                    may_be_a_test=True,
                ).at(guards[int(held.argmin())].where)


def _inputs(values: list[Value], state: Mapping[Call, Value]) -> list[Call]:
    inputs = [call for call in calls_behind(values) if is_input(call)]
    if not all(call in state and math.prod(state[call].shape) <= LARGEST_COUNTER for call in inputs):
        raise _NotACounter
    return inputs
