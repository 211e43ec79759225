"""Holds the objects that `make` returned, and names the tensors among them. Tracing and eager checks share this."""

import os
import random
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch import private
from meshcut.frontend.torch.batches.delivery import leaves_of
from meshcut.frontend.torch.state.heap import Change, Snapshot
from meshcut.frontend.torch.state.holders import state_of_generator
from meshcut.frontend.torch.state.settings import SETTINGS
from meshcut.frontend.torch.symbolic.tensors import TracedTensor
from meshcut.frontend.torch.symbolic.views import Geometry
from meshcut.frontend.torch.tracing import random_draws
from meshcut.frontend.torch.tracing.device_arguments import with_any_device_map, with_any_generator
from meshcut.frontend.torch.tracing.generation import with_generate_as_loop
from meshcut.job.user_code import user_code

EAGER = "Correct this so that it runs in eager PyTorch."
_IN_A_STEP = (
    "If this runs in eager PyTorch, it needs a fixed value here, and was given one that may change from step to step.\n"
    "The step is compiled once, so compute with torch's functions, and choose with torch.where."
)
LEAST_DATASET = 10_000
"""`make` often reaches a dataset, for its length. That would take long to walk, and needs no undoing."""
_HOOKS = private.HOOKS_OF_ALL_MODULES + private.HOOKS_OF_ALL_OPTIMIZERS
NOTICED = ("callbacks", "registries")
"""The roots that gain items as the recordings come upon them."""
_NAMED = ("params/", "buffers/", "optimizer/", "grads/")


@dataclass(frozen=True)
class Code:
    """The user's functions."""

    make: Callable[[], Any]
    step: Callable[[Any, Any, Any], Any]
    schedule: Callable[[Any], Any] | None
    evaluate: Callable[[Any, Any], Any] | None

    @property
    def namespaces(self) -> list[dict[str, Any]]:
        """Their globals, which need not be those of an imported module."""
        return [each.__globals__ for each in vars(self).values() if hasattr(each, "__globals__")]

    def snapshot(self) -> Snapshot:
        """Returns all that the functions can reach before they have run."""
        return Snapshot(vars(self) | {"hooks": _HOOKS} | SETTINGS, most_items=LEAST_DATASET)


class Session:
    """A model and its optimizer, on traced tensors or on real ones."""

    def __init__(self, code: Code) -> None:
        with user_code("calling make()", EAGER), with_any_generator(), with_any_device_map():
            made = code.make()
        if not (isinstance(made, tuple | list) and len(made) == 2 and isinstance(made[0], torch.nn.Module)):
            raise BadInput(
                f"make() returned a {type(made).__name__}. Return (model, optimizer), with several models in one "
                "nn.ModuleDict."
            )
        self.code, self.model, self.optimizer = code, made[0], made[1]
        self.passed: list[Any] = []
        """The objects in the batches that are no arrays. A step can reach them like any variable."""
        self.callbacks: list[Any] = []
        """The user's functions that a library has called, though nothing else here leads to them (callbacks.py)."""
        self.registries: dict[str, Any] = {}
        """What the recorded code keeps in installed packages (registries.py)."""
        self.streams: dict[torch.Generator, int] = {}
        """A number for each of the user's own generators that lives from step to step."""
        self._states: dict[int, dict[bytes, int]] = {}
        found = leaves_of(self.optimizer).values()
        self.optimizers = [each for each in found if isinstance(each, torch.optim.Optimizer)]

    def restart_generators(self, generators: Iterable[torch.Generator]) -> None:
        """Readies the user's own generators for a step. Two that had the same state still draw the same."""
        for generator in generators:
            if generator is not torch.default_generator:
                if generator not in self.streams:
                    alike = self._states.setdefault(seed := generator.initial_seed(), {})
                    place = alike.setdefault(state_of_generator(generator), len(alike))
                    self.streams[generator] = hash((seed, place) if place else (seed,))
                random_draws.restart(generator, self.streams[generator])

    def step(self, batch: Any) -> Any:
        """Takes a step, and returns its metrics."""
        with user_code("running step", _IN_A_STEP), with_any_generator(), with_generate_as_loop():
            return self.code.step(self.model, self.optimizer, batch)

    def evaluate(self, function: Callable[[Any, Any], Any], batch: Any) -> Any:
        """Returns the metrics of an evaluation, which leaves the model in eval mode."""
        with (
            user_code(f"running {getattr(function, '__name__', 'evaluate')}", EAGER),
            torch.no_grad(),
            with_any_generator(),
            with_generate_as_loop(),
        ):
            return function(self.model.eval(), batch)

    def names(self) -> dict[int, str]:
        """Returns the leaf names of the parameters, buffers, optimizer state and gradients, by `id`."""
        names: dict[int, str] = {}
        parameters = list(self.model.named_parameters())
        named: list[tuple[str, Any]] = [(f"params/{name}", each) for name, each in parameters]
        named += [(f"buffers/{name}", each) for name, each in self.model.named_buffers()]
        for name, parameter in parameters:
            states = [item for each in self.optimizers for item in each.state.get(parameter, {}).items()]
            named += [(f"optimizer/{name}/{key}", each) for key, each in states]
            named.append((f"grads/{name}", parameter.grad if parameter.is_leaf else None))
        for name, each in named:
            if isinstance(each, torch.Tensor):
                names.setdefault(id(each), name)
        return names

    def roots(self) -> dict[str, Any]:
        """Returns what a step or `evaluate` starts from."""
        return {
            "model": self.model,
            "optimizer": self.optimizer,
            "step": self.code.step,
            "evaluate": self.code.evaluate,
            "batch": self.passed,
            "hooks": _HOOKS,
            "callbacks": self.callbacks,
            "registries": self.registries,
        }

    def snapshot(self, more: Mapping[str, Any] = {}) -> Snapshot:
        """Returns all the state that the next step can reach, with that of Python's and NumPy's own generators."""
        storages: dict[int, str] = {}

        def identify(tensor: torch.Tensor, path: str) -> Any:
            if not isinstance(tensor, TracedTensor):
                return id(tensor), private.version_of(tensor)
            owner = storages.setdefault(storage_id(tensor), path)
            return tensor.shape, tensor.dtype, tensor.requires_grad, owner != path and (owner, Geometry.of(tensor))

        roots = self.roots() | generators() | {"os.environ": os.environ.copy(), **more} | SETTINGS
        with private.without_function_modes():
            return Snapshot(roots, self.names(), identify)


def changes_between(one: Snapshot, other: Snapshot) -> list[Change]:
    """Returns the changes between two of a session's snapshots. It is none that only one has come upon a root."""
    return [each for each in one.changes_until(other) if each.after.group.owner.path not in NOTICED]


def leaf_name(path: str) -> str:
    """Returns the name in the state of the tensor or the number with this path in a snapshot."""
    return path if path.startswith(_NAMED) else f"kept/{path}"


def storage_id(tensor: torch.Tensor) -> int:
    """Returns a number that two live tensors share if they are views of one storage."""
    return id(tensor.untyped_storage())


def generators() -> dict[str, Any]:
    """Returns the generators behind Python's and NumPy's own random functions."""
    return {"random": random.random.__self__, "np.random": np.random.random.__self__}  # type: ignore[attr-defined]
