"""Runs a PyTorch job eagerly on real tensors, as the reference of `meshcut check`.

Before each call the tensors get the values of the state that the mesh is given, so errors do not pile up. Eager PyTorch
is also given the random numbers that Meshcut draws, so dropout has the same masks on both sides.
"""

import contextlib
import warnings
from collections.abc import Iterator, Mapping
from typing import Any

import jax
import numpy as np
import torch

from meshcut.frontend.torch import devices, kernels, private, wide
from meshcut.frontend.torch.adoption import preserved
from meshcut.frontend.torch.batches import Batches, Evaluations, dtype_in_step, leaves_of
from meshcut.frontend.torch.dtypes import array_of, tensor_of
from meshcut.frontend.torch.program import Program, evaluation_key, step_key
from meshcut.frontend.torch.replay import Replay
from meshcut.frontend.torch.session import Code, Session, leaf_name

_LONG_SUMS = (
    torch.ops.aten.linalg_vector_norm.default,
    torch.ops.aten._log_softmax.default,
    torch.ops.aten._softmax.default,
)
"""On a CPU, PyTorch adds these up in order, and over a vocabulary that loses four digits. The error is a bias, so it
would not count as rounding noise. The reference therefore computes them in float64, and rounds the result."""


@contextlib.contextmanager
def eager_run(code: Code, program: Program, batches: Batches, evaluations: Evaluations) -> Iterator["EagerRun"]:
    """Makes the real model, and yields its run. Afterwards the user's variables are as they were."""
    with code.undone(), preserved(program.adopted), torch.random.fork_rng([]), torch.compiler.set_stance("force_eager"):
        with devices.as_on_gpu():
            session = Session(code)
        yield EagerRun(session, program.dtypes, batches, evaluations)


class EagerRun:
    """The user's own loop, which takes one call at a time."""

    name = "eager PyTorch"

    def __init__(self, session: Session, dtypes: Mapping[str, Any], batches: Batches, evaluations: Evaluations) -> None:
        self._session, self._dtypes, self._batches, self._evaluations = session, dtypes, batches, evaluations
        self._scheduler = session.code.schedule(session.optimizer) if session.code.schedule else None
        with warnings.catch_warnings(action="ignore"):  # PyTorch warns of a scheduler that steps before its optimizer.
            for _ in range(batches.number):
                if self._scheduler:
                    self._scheduler.step()

    def __call__(self, function: str, state: Any, batch: Any) -> dict[str, Any]:
        def convert(name: str, like: Any) -> Any:
            tensor = tensor_of(batch[name]).to(dtype_in_step(like))
            return tensor.item() if type(like) in (bool, int, float) else tensor

        for name, tensor in self._tensors().items():
            value = tensor_of(wide.join(name, self._dtypes[name], state))
            if not torch.equal(tensor, value):  # An expanded tensor could not be written.
                tensor.data.copy_(value)
        evaluate, batches = self._evaluations.get(function, (None, self._batches))
        batch = batches.assemble(convert)
        self._session.restart_generators(self._session.snapshot())
        with devices.as_on_gpu(), _SameDraws(step_key(state) if function == "step" else evaluation_key(state)):
            returned = self._session.evaluate(evaluate, batch) if evaluate else self._session.step(batch)
        results = {f"metrics/{name}".rstrip("/"): x for name, x in leaves_of(returned).items() if x is not None}
        if function == "step":
            results |= self._tensors()
            if self._scheduler:
                self._scheduler.step()
        return {name: _as_array(each) for name, each in results.items()}

    def _tensors(self) -> dict[str, torch.Tensor]:
        found = {leaf_name(path): tensor for path, tensor in self._session.snapshot().tensors.items()}
        return {name: tensor for name, tensor in found.items() if name in self._dtypes}


def _as_array(result: Any) -> Any:
    array = array_of(result) if isinstance(result, torch.Tensor) else np.asarray(result)
    return array.astype(jax.dtypes.canonicalize_dtype(array.dtype))


class _SameDraws(private.DispatchMode):
    """Runs each operator that draws random numbers by its translation, and every other one in PyTorch."""

    def __init__(self, key: Any) -> None:
        super().__init__()
        self._replay = Replay(key)
        self._replay.begin_step(key)

    def __torch_dispatch__(self, op: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if op is torch.ops.aten._foreach_norm.Scalar:
            norm = torch.ops.aten.linalg_vector_norm.default
            return [self.__torch_dispatch__(norm, types, (each, *args[1:]), kwargs) for each in args[0]]
        if op in _LONG_SUMS and args[0].dtype == torch.float32 and kwargs.get("dtype") is None:
            return op(args[0].double(), *args[1:], **kwargs).float()
        if not kernels.draws(op) or "attention" in op.name():
            return op(*args, **kwargs)
        real: dict[int, torch.Tensor] = {}

        def traced(leaf: Any) -> Any:
            if isinstance(leaf, torch.Tensor):
                real[id(twin := self._replay.tensor(array_of(leaf)))] = leaf
                return twin
            return leaf

        def computed(leaf: Any) -> Any:
            if not isinstance(leaf, torch.Tensor):
                return leaf
            result = tensor_of(self._replay.read(leaf))
            return real[id(leaf)].copy_(result) if id(leaf) in real else result

        twins = private.map_leaves(traced, (args, kwargs))
        return private.map_leaves(computed, self._replay.__torch_dispatch__(op, types, *twins))
