"""Compares what a trained model computes with what the model that its folder opens as would.

The step is run again, to see how it calls the model. Both models are then recorded on those arguments, in eval mode
and with the same weights. So a hook, a wrapper or a replaced method matters only if it changes a result.
"""

import contextlib
import inspect
import itertools
from collections.abc import Callable, Sequence
from functools import partial, update_wrapper
from types import FunctionType
from typing import Any, NamedTuple
from unittest import mock

import torch
from torch.nn import Module

from meshcut.errors import BadInput
from meshcut.frontend.sources import model_frames
from meshcut.frontend.torch import private
from meshcut.frontend.torch.exports.adapters import is_peft_model
from meshcut.frontend.torch.exports.pairs import Pair, Pairing, Place, own_tensors
from meshcut.frontend.torch.exports.sameness import Sameness
from meshcut.frontend.torch.exports.trained import Differs, Trained
from meshcut.frontend.torch.state.heap import Snapshot
from meshcut.frontend.torch.symbolic import tensors
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.values import Call, Value, next_serial
from meshcut.frontend.torch.symbolic.views import Geometry
from meshcut.frontend.torch.tracing.replay import Replay


class Use(NamedTuple):
    """A call that the step makes of the model, of one of its modules, or of one of their methods."""

    module: Any
    method: str
    args: tuple[Any, ...]
    kwargs: dict[str, Any]
    autocast: torch.dtype | None


class Way(NamedTuple):
    """A way to repeat the step's calls."""

    has_labels: bool
    """A loss belongs to the training, and jobs often replace it. But a decoder may take its inputs from the labels."""
    is_training: bool


_LOSS = "result[loss]"
_WAYS = Way(False, False), Way(True, False), Way(True, True)


def compare_operations(
    trained: Trained, pairing: Pairing, equal: Sequence[tuple[Pair, Place]]
) -> tuple[list[Use], Way]:
    """Raises Differs unless both models compute the same, and returns the calls that show it, with their way.

    `equal` has the places where the models' tensors are equal.
    """
    run, phase = trained.run, trained.run.steady[-1]
    for has_methods, way in itertools.product((True, False), _WAYS):  # A method that takes a step cannot be repeated.
        try:
            with run.resumed(phase), run.recorder.at(phase.moment) as between_steps:
                uses = _Uses(pairing, run.replay, has_methods).of(lambda: run.recorder.step(phase.batches))
                between_steps.restore()  # The step may have switched to another adapter for its first call.
                _share(run.replay, equal)
                _set_modes(pairing, way)
                for use in uses:
                    ours = results_of(run.replay, use.module, use, way)
                    _compare_use(run.replay, ours, pairing.counterparts[use.module], use, way)
            return uses, way
        except Differs:
            raise
        except Exception as error:  # The trained model cannot be called in this way.
            failure = error
    raise Differs.of_error("its operations cannot be compared", failure) from failure


class _Uses:
    """Finds a step's outermost calls of a model's modules, and of those of their methods that compute a tensor."""

    def __init__(self, pairing: Pairing, replay: Replay, has_methods: bool) -> None:
        self._pairing, self._replay, self._has_methods = pairing, replay, has_methods
        self._uses: list[Use] = []
        self._is_in_module = self._has_called_backward = False

    def of(self, step: Callable[[], object]) -> list[Use]:
        """Runs a step without its backward passes, and returns one call of each kind."""
        modules, call = set(self._pairing.pairs[0].trained.modules()), Module.__call__

        def calling(module: Module, /, *args: Any, **kwargs: Any) -> Any:
            run = partial(call, module)
            return self._noting(module, "__call__", run, *args, **kwargs) if module in modules else run(*args, **kwargs)

        with contextlib.ExitStack() as stack:
            stack.enter_context(mock.patch.object(Module, "__call__", calling))
            stack.enter_context(mock.patch.object(torch.autograd, "backward", self._backward))
            for module in modules:
                own = {name: getattr(module, name) for name in self._methods_of(module)}
                noting = {name: update_wrapper(partial(self._noting, module, name, x), x) for name, x in own.items()}
                stack.enter_context(mock.patch.dict(vars(module), noting))
            try:
                step()
            except BadInput:
                if not self._has_called_backward:  # After that, the step may miss its gradients.
                    raise
        switches = {name for module in modules for name in _own_keywords(module)}
        uses = [use for use in self._uses if use.module in self._pairing.counterparts]
        uses = [use._replace(kwargs={key: x for key, x in use.kwargs.items() if key not in switches}) for use in uses]
        return list({(x.module, x.method, repr(private.map_leaves(_form, x[2:]))): x for x in uses}.values())

    def _methods_of(self, module: Module) -> set[str]:
        """A method that only the trained module has is part of the step."""
        kinds = type(self._pairing.counterparts.get(module)).__mro__ if self._has_methods else ()
        found = (item for kind in kinds if kind.__module__.partition(".")[0] != "torch" for item in vars(kind).items())
        names = {name for name, each in found if isinstance(each, FunctionType) and not name.startswith("__")}
        return {"forward"} | {name for name in names if not hasattr(Module, name) and hasattr(type(module), name)}

    def _backward(self, *args: Any, **kwargs: Any) -> None:
        self._has_called_backward = True

    def _noting(self, module: Module, method: str, run: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        if self._is_in_module:
            return run(*args, **kwargs)
        autocast = torch.get_autocast_dtype("cpu") if torch.is_autocast_enabled("cpu") else None
        use, before, start = Use(module, method, args, kwargs, autocast), len(self._uses), next_serial()
        if is_call := method in ("__call__", "forward"):
            self._uses.append(use._replace(method="__call__"))
        with mock.patch.object(self, "_is_in_module", is_call):
            result = run(*args, **kwargs)
        found = () if is_call or isinstance(result, Module) else Snapshot({"result": result}).tensors.values()
        if any(isinstance(x, tensors.TracedTensor) and self._replay.value(x).call.serial > start for x in found):
            self._uses[before:] = [use]
        return result


def _own_keywords(module: Module) -> set[str]:
    """Returns the options that a replaced `forward` adds to its class's, as TRL's does. A reader gives none."""
    forward = vars(module).get("_original_forward") or vars(module).get("forward")
    options = getattr(forward, "__kwdefaults__", None) or {}
    return options.keys() - inspect.signature(type(module).forward).parameters.keys() if options else set()


def _form(leaf: Any) -> Any:
    return (leaf.shape, leaf.dtype) if isinstance(leaf, torch.Tensor) else "number" if type(leaf) is Number else leaf


def _share(replay: Replay, equal: Sequence[tuple[Pair, Place]]) -> None:
    """Gives the opened model's tensors the values, dtypes, strides and devices that the trained ones have now."""
    for pair, place in equal:
        ours, theirs = own_tensors(pair.trained).get(place), own_tensors(pair.opened).get(place)
        if ours is not None and isinstance(theirs, tensors.TracedTensor) and theirs.is_leaf:
            geometry = Geometry.of(ours)
            if not geometry.fills(ours.untyped_storage().nbytes()):
                geometry = Geometry.contiguous(ours.shape, ours.dtype)
            twin = replay.bind(tensors.empty(geometry), replay.value(ours))
            theirs.requires_grad_(False).data = twin.to(ours.device)  # A move between devices is a copy.
            theirs.requires_grad_(ours.requires_grad)  # PyTorch goes by that in choosing a product's kernel.


def _set_modes(pairing: Pairing, way: Way) -> None:
    """Sets what a reader chooses for each use of a model, and the folder does not."""
    for module in pairing.pairs[0].trained.modules():  # A class's `eval` may do more, such as drop a patch.
        module.training = module.training and way.is_training
    for pair in pairing.pairs:
        ours: Any = pair.trained
        theirs: Any = pair.opened
        theirs.training = ours.training
        if "_original_forward" in vars(ours):  # Accelerate has put its mixed precision around that.
            ours.forward = ours._original_forward
        if hasattr(vars(ours).get("config"), "use_cache") and hasattr(theirs, "config"):
            theirs.config.use_cache = ours.config.use_cache
        for name, adapter in theirs.peft_config.items() if is_peft_model(ours) else ():
            adapter.inference_mode = ours.peft_config[name].inference_mode


def results_of(replay: Replay, module: Module, use: Use, way: Way) -> dict[str, Value]:
    """Records a call, and returns the values of the tensors that it returns, by their paths."""
    kwargs = {name: each for name, each in use.kwargs.items() if way.has_labels or name != "labels"}
    given = Snapshot({"args": use.args, "kwargs": kwargs})
    contents = [(x, replay.value(x)) for x in given.tensors.values() if isinstance(x, tensors.TracedTensor)]
    assert replay.key
    key = replay.key
    replay.begin_step(key.call.arrays[0], next_serial())
    replay.key = key
    with torch.no_grad(), torch.autocast("cpu", use.autocast, enabled=use.autocast is not None):
        returned = Snapshot({"result": getattr(module, use.method)(*use.args, **kwargs)})
        results = {path: replay.value(tensor) for path, tensor in returned.tensors.items()}
        given.restore()  # The call may have filled a cache, or written to an input.
        for tensor, value in contents:
            if replay.value(tensor) is not value:
                replay.bind(tensor, value)
    return results


def _compare_use(replay: Replay, ours: dict[str, Value], module: Module, use: Use, way: Way) -> None:
    try:
        theirs = results_of(replay, module, use, way)
    except Exception as error:
        raise Differs.of_error("it would fail on the step's arguments", error) from error
    # A job may return more than the library does, such as a term of its loss, or return the same in another container.
    shared = {path for path in ours.keys() & theirs.keys() if path != _LOSS} or ours.keys() & theirs.keys()
    wanted, got = ([each[path] for path in sorted(shared) or each] for each in (ours, theirs))
    same = Sameness(sees_through=False)
    elements = [[(same(value), value.shape) for value in each] for each in (wanted, got)]
    if elements[0] != elements[1]:
        call = same.first_difference(got, wanted) or same.first_difference(wanted, got)
        raise Differs(f"it would compute something else{line_of(call)}")


def line_of(call: Call | None) -> str:
    """Returns the words for where a difference begins, if that is known."""
    frames = model_frames(call.origin.traceback) if call and call.origin.traceback else ()
    return f" from {frames[-1].file}:{frames[-1].line} on" if frames else ""
