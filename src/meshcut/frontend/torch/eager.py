"""Runs a PyTorch job eagerly on real tensors, as the reference of `meshcut check`.

It runs in a process of its own, calls the user's `batch` itself, and keeps its own Python state from step to step.
It is given only two things. Before each call its tensors get the values that the mesh starts from, so errors do not
pile up. And it asks for the random numbers that Meshcut draws, so dropout has the same masks on both sides.
"""

import contextlib
import warnings
from collections.abc import Callable, Iterator, Mapping
from functools import cache, partial, reduce
from typing import Any, NamedTuple

import jax
import numpy as np
import torch

from meshcut.data.placing import for_shapes
from meshcut.frontend.torch import private
from meshcut.frontend.torch.batches.delivery import Batches, Evaluations, deliver, leaves_of
from meshcut.frontend.torch.recording.program import evaluation_key, step_key
from meshcut.frontend.torch.recording.schedule import stepping
from meshcut.frontend.torch.state.overlay import Overlay
from meshcut.frontend.torch.state.placement import note_names_of_the_host
from meshcut.frontend.torch.state.seeds import CudaGenerator
from meshcut.frontend.torch.symbolic import kernels, wide
from meshcut.frontend.torch.symbolic.dtypes import array_of, tensor_of
from meshcut.frontend.torch.tracing import devices
from meshcut.frontend.torch.tracing.guarded_functions import Unpatched
from meshcut.frontend.torch.tracing.random_draws import Draws
from meshcut.frontend.torch.tracing.replay import Replay
from meshcut.frontend.torch.tracing.session import Code, Session, leaf_name
from meshcut.job.child import is_in_fork
from meshcut.job.frontend import Apart
from meshcut.job.user_code import user_code

_LONG_SUMS = (
    torch.ops.aten.linalg_vector_norm.default,
    torch.ops.aten._log_softmax.default,
    torch.ops.aten._softmax.default,
)
"""On a CPU, PyTorch adds these up in order, and over a vocabulary that loses four digits. The error is a bias, so it
would not count as rounding noise. The reference therefore computes them in float64, and rounds the result."""


class _Request(NamedTuple):
    function: str
    number: int
    """The argument of the user's batch function."""
    tensors: dict[str, Any]


class EagerPyTorch:
    """A job's `original`. `dtypes` returns PyTorch's dtype for each tensor of the state."""

    name = "eager PyTorch"

    def __init__(
        self, code: Code, batches: Batches, evaluations: Evaluations, dtypes: Callable[[], Mapping[str, Any]]
    ) -> None:
        self._code, self._batches, self._evaluations, self._dtypes = code, batches, evaluations, dtypes

    def run(self, function: str, state: Any, number: int, apart: Apart) -> dict[str, Any]:
        if function == "step":
            key = step_key(state)
        else:
            key = evaluation_key(state, number if self._evaluations[function][1].is_numbered else None)
        tensors = {name: np.asarray(wide.join(name, dtype, state)) for name, dtype in self._dtypes().items()}
        with torch.random.fork_rng([]):
            (replay := Replay(key)).begin_step(key, number + 1)
            results = apart(_Request(function, number, tensors), {"draw": partial(_draw, replay)})
        return {
            name: each.astype(jax.dtypes.canonicalize_dtype(each.dtype), copy=False) for name, each in results.items()
        }

    def start(self, ask: Callable[..., Any], is_alone: bool) -> Callable[[_Request], dict[str, Any]]:
        if is_in_fork():  # It lacks the threads of PyTorch's pool.
            torch.set_num_threads(1)
        loop, own = cache(partial(_Loop, self._code, ask)), _OwnVariables(self._code)

        def serve(request: _Request) -> dict[str, Any]:
            evaluate, batches = self._evaluations.get(request.function, (None, self._batches))
            with contextlib.nullcontext() if is_alone else own.shown(), torch.enable_grad():
                return loop()(evaluate, batches, request)

        return serve


class _OwnVariables:
    """What an eager loop that has no process of its own has made of the user's variables."""

    def __init__(self, code: Code) -> None:
        self._code, self._overlay = code, Overlay()

    @contextlib.contextmanager
    def shown(self) -> Iterator[None]:
        before = self._code.snapshot()
        modules = before.instances(torch.nn.Module)
        weights = {x: x.data for module in modules for x in (*module.parameters(False), *module.buffers(False))}
        for tensor, data in weights.items():
            tensor.data = data.clone()
        self._overlay.apply()
        try:
            yield
        finally:
            self._overlay = Overlay.back_to(before).apply()
            for tensor, data in weights.items():
                tensor.data = data


class _Loop:
    """The user's own loop, which takes one call at a time."""

    def __init__(self, code: Code, ask: Callable[..., Any]) -> None:
        self._ask, self._cuda = ask, CudaGenerator()
        note_names_of_the_host(code.snapshot())
        with devices.as_on_gpu(), Draws(is_step=False).seeded(), self._cuda.standing_in():
            self._session = Session(code)
        self._scheduler, self._position = code.schedule(self._session.optimizer) if code.schedule else None, 0

    def __call__(self, evaluate: Any, batches: Batches, request: _Request) -> dict[str, Any]:
        session = self._session
        for name, tensor in self._tensors(request).items():
            if not torch.equal(tensor, value := tensor_of(request.tensors[name])):
                tensor.data.copy_(value)  # Only then, because an expanded tensor cannot be written.
        if not evaluate:
            self._schedule_for(request.number)
        with for_shapes():  # `check` makes the job's own batches in the same way.
            batch = deliver(batches.raw(request.number))
        before = session.snapshot({"evaluation": evaluate})
        session.restart_generators(before.instances(torch.Generator))
        self._cuda.reset()
        draws, same = Draws(True, request.number + 1), _SameDraws(self._ask, self._cuda)
        with devices.as_on_gpu(Unpatched()), draws.seeded(), self._cuda.standing_in(), same:
            returned = session.evaluate(evaluate, batch) if evaluate else session.step(batch)
        results = {f"metrics/{name}".rstrip("/"): x for name, x in leaves_of(returned).items() if x is not None}
        results |= {} if evaluate else self._tensors(request)
        arrays = {name: array_of(x) if isinstance(x, torch.Tensor) else np.array(x) for name, x in results.items()}
        if evaluate:
            before.restore()
        return arrays

    def _schedule_for(self, number: int) -> None:
        """Steps the scheduler, and more than once where a check leaps to the next shape."""
        with user_code("running the schedule", "Correct the schedule."), warnings.catch_warnings(action="ignore"):
            for _ in range(self._position, number):
                if self._scheduler:
                    stepping(self._scheduler)()
        self._position = number

    def _tensors(self, request: _Request) -> dict[str, torch.Tensor]:
        found = {leaf_name(path): tensor for path, tensor in self._session.snapshot().tensors.items()}
        return {name: tensor for name, tensor in found.items() if name in request.tensors}


class _SameDraws(private.DispatchMode):
    """Has the checking process run each operator that draws random numbers, and runs every other one in PyTorch."""

    def __init__(self, ask: Callable[..., Any], cuda: CudaGenerator) -> None:
        super().__init__()
        self._ask, self._cuda = ask, cuda

    def __torch_dispatch__(self, op: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if op is torch.ops.aten._foreach_norm.Scalar:
            norm = torch.ops.aten.linalg_vector_norm.default
            return [self.__torch_dispatch__(norm, types, (each, *args[1:]), kwargs) for each in args[0]]
        if op in _LONG_SUMS and args[0].dtype == torch.float32 and kwargs.get("dtype") is None:
            return op(args[0].double(), *args[1:], **kwargs).float()
        if not kernels.draws(op) or "attention" in op.name():
            return op(*args, **kwargs)
        with self._cuda.drawing():
            return self._drawn(op, args, kwargs)

    def _drawn(self, op: Any, args: Any, kwargs: dict[str, Any]) -> Any:
        operands = (args, kwargs, torch.default_generator)
        sent = private.map_leaves(lambda x: x.detach().clone() if isinstance(x, torch.Tensor) else x, operands)
        result, twins = self._ask("draw", str(op), sent)
        own = {id(twin): each for twin, each in zip(private.leaves(twins), private.leaves(operands), strict=True)}
        for twin in private.leaves(twins):
            if isinstance(twin, torch.Generator):
                own[id(twin)].set_state(twin.get_state())
        return private.map_leaves(lambda x: own[id(x)].copy_(x) if torch.is_tensor(x) and id(x) in own else x, result)


def _draw(replay: Replay, name: str, operands: Any) -> tuple[Any, Any]:
    """Runs an operator by its translation. It returns the result, and the operands as that has left them."""
    args, kwargs, default = operands
    real: dict[int, torch.Tensor] = {}

    def traced(leaf: Any) -> Any:
        if isinstance(leaf, torch.Tensor):
            real[id(twin := replay.tensor(array_of(leaf)))] = leaf
            return twin
        return leaf

    def computed(leaf: Any) -> Any:
        if not isinstance(leaf, torch.Tensor):
            return leaf
        result = tensor_of(replay.read(leaf))
        return real[id(leaf)].copy_(result) if id(leaf) in real else result

    torch.default_generator.set_state(default.get_state())
    twins, op = private.map_leaves(traced, (args, kwargs)), reduce(getattr, name.split("."), torch.ops)
    result = private.map_leaves(computed, replay.__torch_dispatch__(op, (), *twins))
    default.set_state(torch.default_generator.get_state())
    return result, operands
