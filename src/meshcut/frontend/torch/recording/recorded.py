"""Defines what recorder.py makes of the user's code."""

from dataclasses import dataclass, field
from numbers import Real
from typing import Any, NamedTuple

import numpy as np
import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch.batches.delivery import Batches, leaves_of
from meshcut.frontend.torch.recording.branches import Counters
from meshcut.frontend.torch.state.heap import Snapshot
from meshcut.frontend.torch.state.overlay import Overlay, TensorStates
from meshcut.frontend.torch.state.scalars import as_number
from meshcut.frontend.torch.symbolic.masked import Masked
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.recordings import Numbering, placeholder
from meshcut.frontend.torch.symbolic.tensors import TracedTensor
from meshcut.frontend.torch.symbolic.tripwires import Tripwire
from meshcut.frontend.torch.symbolic.values import Value
from meshcut.frontend.torch.tracing.prints import Print
from meshcut.frontend.torch.tracing.replay import Replay


class Inputs(dict[tuple[str, str, tuple[int, ...], Any], Value]):
    """The placeholders of all recordings, by their source ("state", "batch" or "key"), name, shape and dtype."""

    def __missing__(self, key: tuple[str, str, tuple[int, ...], Any]) -> Value:
        return self.setdefault(key, placeholder(*key[2:]))


class Footprint(NamedTuple):
    """The variables around a recording, for running its code again (tape.py)."""

    reached: Snapshot
    """All that the code could reach when it began."""
    assigned: Overlay
    """The places that each call assigns to."""


@dataclass
class Recorded:
    """What one call of the user's code computes."""

    state: dict[str, Value]
    metrics: dict[str, Value] = field(default_factory=dict)
    checks: dict[str, list[Value]] = field(default_factory=dict)
    """The booleans that are false if eager PyTorch would raise an error, by its message."""
    prints: list[Print] = field(default_factory=list)
    forks: dict[int, Value] = field(default_factory=dict)
    """Whether `GradScaler` skips, for each of its calls after which Python would then differ (skipped_steps.py)."""
    footprint: Footprint | None = None
    """A later step and an evaluation have one."""

    @property
    def values(self) -> list[Value]:
        return [*self.state.values(), *self.metrics.values(), *(x for each in self.checks.values() for x in each)]

    def is_like(self, other: "Recorded") -> bool:
        """Tells whether two recordings compute the same."""
        number = Numbering()
        one, two = ((*x.state, *x.metrics, *x.checks, repr(x.prints), *map(number, x.values)) for x in (self, other))
        return one == two


class Moment(NamedTuple):
    """What a recorder needs to go on from the end of some step, but for Python's variables."""

    snapshot: Snapshot
    tensors: TensorStates
    slots: dict[str, torch.Tensor]
    constants: dict[str, Value]
    latest: Recorded
    counters: Counters
    fixed: dict[str, torch.Tensor]
    """The tensors that hold the `constants`."""
    has_gradients: bool
    next_hook: int
    """The number that PyTorch would give a new hook. It is part of the path to that hook."""

    @property
    def leaves(self) -> dict[str, torch.Tensor]:
        """The tensors of the state, and those that are left out of it as constants."""
        return self.slots | self.fixed


@dataclass(eq=False)
class Phase:
    """The recordings for one shape of the batches."""

    batches: Batches
    step: Recorded
    moment: Moment
    evaluated: dict[str, Recorded]
    results: dict[str, Value] = field(default_factory=dict)
    """All that the step computes, by the names that the first step has for it."""
    variables: Overlay = field(default_factory=Overlay)
    """How Python's variables differ from those after the last shape."""


def metrics_of(replay: Replay, returned: Any, function: str) -> dict[str, Value]:
    """Returns the values of what the `function` of this name has returned."""
    metrics = {}
    for name, leaf in leaves_of(returned).items():
        if type(leaf) is Tripwire:
            leaf.ring()
        if isinstance(leaf, TracedTensor) and (refusal := getattr(leaf.untyped_storage(), "refusal", None)):
            raise replay.refuse(refusal)
        if type(leaf) is Masked:
            leaf.refuse()
        if isinstance(leaf, np.ndarray):
            leaf = torch.from_numpy(leaf.copy())
        leaf = as_number(leaf) if isinstance(leaf, Real | np.bool_) else leaf
        if isinstance(leaf, Number | torch.Tensor):
            metrics[name] = replay.value(leaf.tensor if isinstance(leaf, Number) else leaf)
        elif leaf is not None:
            raise BadInput(f'{function} returns a {type(leaf).__name__} at "{name}". Return tensors and numbers.')
    return metrics
