"""Compares what a trained model computes with what the model that its folder opens as would.

The step is run again until it calls the model. Both models are then recorded on those arguments, in eval mode and with
the same weights. So a hook, a wrapper or a replaced method matters only if it changes a result.
"""

import contextlib
import sys
from collections.abc import Callable, Iterator, Sequence
from functools import partial, update_wrapper
from typing import Any, NamedTuple
from unittest import mock

import torch
from torch.nn import Module

from meshcut.frontend.sources import model_frames
from meshcut.frontend.torch.exports.adapters import is_peft_model
from meshcut.frontend.torch.exports.pairs import Pair, Pairing, Place, own_tensors
from meshcut.frontend.torch.exports.patches import refuse_users_code
from meshcut.frontend.torch.exports.sameness import Sameness
from meshcut.frontend.torch.exports.trained import Differs, Trained
from meshcut.frontend.torch.state.heap import Snapshot
from meshcut.frontend.torch.symbolic import tensors
from meshcut.frontend.torch.symbolic.recordings import calls_behind
from meshcut.frontend.torch.symbolic.values import Call, Value, next_serial
from meshcut.frontend.torch.symbolic.views import Geometry
from meshcut.frontend.torch.tracing.replay import Replay
from meshcut.project.own_code import is_users_file


class _Use(NamedTuple):
    """A call that the step makes of the model, or of one of its modules."""

    module: Module
    args: tuple[Any, ...]
    kwargs: dict[str, Any]
    autocast: torch.dtype | None


class _Way(NamedTuple):
    """A way to repeat the step's calls."""

    has_labels: bool
    """A loss belongs to the training, and jobs often replace it. But a decoder may take its inputs from the labels."""
    is_training: bool


class _Seen(BaseException):
    """Ends a step once it has called the whole model. It is no Exception, so that the user's code lets it pass."""


_LOSS = "result[loss]"
_WAYS = _Way(False, False), _Way(True, False), _Way(True, True)


def compare_operations(trained: Trained, pairing: Pairing, equal: Sequence[tuple[Pair, Place]]) -> None:
    """Raises Differs unless both models compute the same. `equal` has the places where their tensors are equal."""
    run, part, opened = trained.run, pairing.pairs[0].trained, pairing.pairs[0].opened
    phase = run.steady[-1]
    for way in _WAYS:
        try:
            with run.resumed(phase), run.recorder.at(phase.moment) as between_steps:
                uses = _uses_in(lambda: run.recorder.step(phase.batches), part)
                between_steps.restore()  # The step may have switched to another adapter for its first call.
                _share(run.replay, equal)
                _set_modes(pairing, way)
                for use in uses:
                    if use.module in pairing.counterparts:
                        ours = _results(run.replay, use.module, use, way)
                        _compare_use(run.replay, ours, pairing.counterparts[use.module], use, way, opened)
            return
        except Differs:
            raise
        except Exception as error:  # The trained model cannot be called in this way.
            failure = error
    raise Differs.of_error("its operations cannot be compared", failure) from failure


def _uses_in(step: Callable[[], object], part: Module) -> list[_Use]:
    """Runs a step, and returns its outermost calls of a model's modules, or of their `forward`."""
    modules, uses, call, depth = set(part.modules()), list[_Use](), Module.__call__, 0

    def noting(module: Module, run: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        nonlocal depth
        if not depth:
            autocast = torch.get_autocast_dtype("cpu") if torch.is_autocast_enabled("cpu") else None
            uses.append(_Use(module, args, kwargs, autocast))
            if module is part:
                raise _Seen
        depth += 1
        try:
            return run(*args, **kwargs)
        finally:
            depth -= 1

    def calling(module: Module, /, *args: Any, **kwargs: Any) -> Any:
        run = partial(call, module)
        return noting(module, run, *args, **kwargs) if module in modules else run(*args, **kwargs)

    with contextlib.suppress(_Seen), contextlib.ExitStack() as stack:
        stack.enter_context(mock.patch.object(Module, "__call__", calling))
        for module in modules:
            forward = update_wrapper(partial(noting, module, module.forward), module.forward)
            stack.enter_context(mock.patch.dict(vars(module), forward=forward))
        step()
    return uses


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


def _set_modes(pairing: Pairing, way: _Way) -> None:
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


def _results(replay: Replay, module: Module, use: _Use, way: _Way) -> dict[str, Value]:
    """Records a call, and returns the values of the tensors that it returns, by their paths."""
    kwargs = {name: each for name, each in use.kwargs.items() if way.has_labels or name != "labels"}
    given = Snapshot({"args": use.args, "kwargs": kwargs})
    contents = [(x, replay.value(x)) for x in given.tensors.values() if isinstance(x, tensors.TracedTensor)]
    assert replay.key
    key = replay.key
    replay.begin_step(key.call.arrays[0], next_serial())
    replay.key = key
    with torch.no_grad(), torch.autocast("cpu", use.autocast, enabled=use.autocast is not None):
        returned = Snapshot({"result": module(*use.args, **kwargs)})
        results = {path: replay.value(tensor) for path, tensor in returned.tensors.items()}
        given.restore()  # The call may have filled a cache, or written to an input.
        for tensor, value in contents:
            if replay.value(tensor) is not value:
                replay.bind(tensor, value)
    return results


def _compare_use(replay: Replay, ours: dict[str, Value], module: Module, use: _Use, way: _Way, whole: Any) -> None:
    start = next_serial()
    try:
        theirs = _results(replay, module, use, way)
    except Exception as error:
        raise Differs.of_error("it would fail on the step's arguments", error) from error
    # A job may return more than the library does, such as a term of its loss, or return the same in another container.
    shared = {path for path in ours.keys() & theirs.keys() if path != _LOSS} or ours.keys() & theirs.keys()
    wanted, got = ([each[path] for path in sorted(shared) or each] for each in (ours, theirs))
    same = Sameness(sees_through=False)
    elements = [[(same(value), value.shape) for value in each] for each in (wanted, got)]
    if elements[0] != elements[1]:
        call = same.first_difference(got, wanted) or same.first_difference(wanted, got)
        raise Differs(f"it would compute something else{_line_of(call)}")
    refuse_users_code(whole, _users_files(calls_behind(got, lambda call: call.serial < start)))


def _users_files(calls: Sequence[Call]) -> Iterator[str]:
    """Yields the user's files whose code has made some calls, other than the code that has called this function."""
    codes = {code for call in calls if call.origin.traceback for code in call.origin.traceback.raw_frames()[0]}
    frame: Any = sys._getframe()
    while frame:
        codes.discard(frame.f_code)
        frame = frame.f_back
    yield from sorted({code.co_filename for code in codes if is_users_file(code.co_filename)})


def _line_of(call: Call | None) -> str:
    frames = model_frames(call.origin.traceback) if call and call.origin.traceback else ()
    return f" from {frames[-1].file}:{frames[-1].line} on" if frames else ""
