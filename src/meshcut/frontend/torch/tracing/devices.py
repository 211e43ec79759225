"""Lets code that is written for a GPU run on the CPU, and compute there what it would on the GPU.

Meshcut decides where arrays are, so the device that the user names matters for two things only. A move between
devices makes a copy (placement.py). And autocast casts other operators on a GPU than on the CPU, where PyTorch would
ignore `autocast("cuda")` with a warning.
"""

import copy
import warnings
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any
from unittest import mock

import torch
from jax.extend import source_info_util
from torch.overrides import TorchFunctionMode, redispatch_function

from meshcut.frontend.torch import private
from meshcut.frontend.torch.state.placement import MESH, is_accelerator, placed
from meshcut.frontend.torch.symbolic import conditionals, refusals
from meshcut.job.autocasts import note_autocasts

note_autocasts()

_TRANSPARENT = ("backward", "grad", "multi_head_attention_forward", "gaussian_nll_loss")
"""PyTorch leaves a mode while it handles a call. These run hooks, recomputations or functions that need the mode."""

# These are the lists in PyTorch's autocast_mode.h. CUDA's other operators run in float32.
_NARROW_ON_GPU = """_convolution conv1d conv2d conv3d conv_tbc conv_transpose1d conv_transpose2d conv_transpose3d
    convolution prelu addmm addmv addr matmul einsum mm mv linalg_vecdot linear addbmm baddbmm bmm chain_matmul
    linalg_multi_dot lstm_cell gru_cell rnn_tanh_cell rnn_relu_cell scaled_dot_product_attention lstm gru rnn_tanh
    rnn_relu""".split()  # noqa: SIM905
_WIDEST_ON_GPU = "addcdiv addcmul atan2 bilinear cross dot vdot grid_sampler index_put tensordot scatter_add".split()  # noqa: SIM905
_RECURRENT = {f"aten::{name}.input" for name in ("lstm", "gru", "rnn_tanh", "rnn_relu")}
"""A GPU runs these by cuDNN, whose operator autocast narrows."""


@contextmanager
def as_on_gpu(mode: "OnCpu | None" = None) -> Iterator[None]:
    """Returns a context in which every accelerator means the CPU, and autocast for one follows CUDA's rules.

    `torch.compile` does nothing in it.
    """
    with ExitStack() as stack:
        autocast = _Autocast(stack)
        stack.enter_context(torch.compiler.set_stance("force_eager"))
        stack.enter_context(_replacing(torch.autocast, "__init__", autocast.create))
        stack.enter_context(_replacing(torch.autocast, "__enter__", autocast.enter))
        stack.enter_context(_replacing(torch.autocast, "__exit__", autocast.exit))
        stack.enter_context(_replacing(torch.amp.autocast_mode, "_cast", _cast_inputs))
        stack.enter_context(
            mock.patch.object(torch, "get_autocast_gpu_dtype", lambda: torch.get_autocast_dtype("cuda"))
        )
        for name, function in (("__init__", _make_scaler), ("scale", autocast.scale), ("step", _step_with_scaler)):
            stack.enter_context(_replacing(torch.amp.GradScaler, name, function))
        for name in ("is_autocast_enabled", "get_autocast_dtype"):
            stack.enter_context(_replacing(torch, name, autocast.ask))
        stack.enter_context(_replacing(torch.Tensor, "cuda", lambda _, tensor, *args, **kwargs: tensor.to(MESH)))
        stack.enter_context(_replacing(torch.Tensor, "pin_memory", lambda _, tensor, *args, **kwargs: tensor))
        stack.enter_context(mock.patch.object(torch.cuda, "synchronize", lambda device=None: None))
        stack.enter_context(mock.patch.object(torch, "cond", conditionals.cond))
        stack.enter_context(private.without_starting_cuda())
        stack.enter_context(mode or OnCpu())
        yield


class OnCpu(TorchFunctionMode):
    """Replaces every accelerator among a function's arguments by the CPU."""

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs, name = kwargs or {}, getattr(function, "__name__", "")
        if "pin_memory" in kwargs:
            kwargs = kwargs | {"pin_memory": False}
        return placed(partial(self._dispatch, function, name, types), name, args, kwargs)

    def _dispatch(self, function: Any, name: str, types: Any, args: Any, kwargs: dict[str, Any]) -> Any:
        if name in _TRANSPARENT:
            with self:
                return redispatch_function(function, types, args, kwargs)
        return self.call(function, name, args, kwargs)

    def call(self, function: Callable[..., Any], name: str, args: Any, kwargs: dict[str, Any]) -> Any:
        return function(*args, **kwargs)


def _make_scaler(original: Any, scaler: Any, device: str = "cuda", *args: Any, **kwargs: Any) -> None:
    original(scaler, "cpu", *args, **kwargs)
    scaler.is_as_asked = True


def _step_with_scaler(original: Any, scaler: Any, optimizer: Any, *args: Any, **kwargs: Any) -> Any:
    with private.without_own_unscaling(optimizer):
        return original(scaler, optimizer, *args, **kwargs)


def _cast_inputs(original: Any, value: Any, device_type: str, dtype: torch.dtype) -> Any:
    """`custom_fwd` casts only the tensors that are on its device."""
    return original(value, "cpu", dtype)


def _replacing(owner: Any, name: str, function: Callable[..., Any]) -> Any:
    """Returns a context in which a function is replaced by one that gets the original as its first argument."""
    original = getattr(owner, name)
    return mock.patch.object(owner, name, lambda *args, **kwargs: function(original, *args, **kwargs))


class _Autocast:
    """Turns autocast for a GPU into autocast for the CPU, whose rules are CUDA's from the first such use on."""

    def __init__(self, stack: ExitStack) -> None:
        self._stack, self._is_gpu, self._has_float16 = stack, False, False
        self._entered: list[Any] = []

    def create(
        self, original: Any, context: Any, device_type: str, dtype: Any = None, *args: Any, **kwargs: Any
    ) -> None:
        context.is_for_gpu = is_accelerator(device_type)
        if context.is_for_gpu:
            is_nested = self._is_gpu and torch.is_autocast_enabled("cpu")
            device_type, dtype = "cpu", dtype or (torch.get_autocast_dtype("cpu") if is_nested else torch.float16)
        original(context, device_type, dtype, *args, **kwargs)

    def enter(self, original: Any, context: Any) -> Any:
        """A context that was made earlier, as a decorator's is, still names the accelerator. So a twin is entered."""
        given = context
        if is_accelerator(context.device):
            context = torch.autocast(context.device, context.fast_dtype, _is_asked_for(context), context._cache_enabled)
        else:
            context = copy.copy(context)  # Entering writes to it, and the user's objects must stay as they are.
        original(context)
        self._entered.append(context)
        self._has_float16 |= torch.is_autocast_enabled("cpu") and torch.get_autocast_dtype("cpu") == torch.float16
        if getattr(context, "is_for_gpu", False) and torch.is_autocast_enabled("cpu") and not self._is_gpu:
            self._is_gpu = True
            _override_autocast(self._stack.enter_context(private.operator_overrides()))
        return given

    def exit(self, original: Any, context: Any, *error: Any) -> Any:
        return original(self._entered.pop(), *error)

    def scale(self, original: Any, scaler: Any, outputs: Any) -> Any:
        """A GPU's scaler that was made elsewhere is off. That matters only in float16, where gradients vanish."""
        if self._has_float16 and not scaler.is_enabled() and not hasattr(scaler, "is_as_asked"):
            raise refusals.loss_scaling().at(source_info_util.current().traceback)
        return original(scaler, outputs)

    def ask(self, original: Any, device_type: str = "cuda") -> Any:
        return original("cpu" if self._is_gpu and is_accelerator(device_type) else device_type)


def _is_asked_for(context: Any) -> bool:
    """One that was made before Meshcut could note it may have been turned off by PyTorch, and not by the user."""
    if not hasattr(context, "is_asked_for") and not context._enabled and context.fast_dtype == torch.bfloat16:
        raise refusals.Untraceable(
            "This autocast was made before meshcut.torch was imported, so PyTorch may have turned it off.",
            "Import meshcut.torch first.",
        ).at(source_info_util.current().traceback)
    return bool(getattr(context, "is_asked_for", context._enabled))


def _override_autocast(library: torch.library.Library) -> None:
    on_gpu = private.autocast_operators("CUDA") | _RECURRENT
    with warnings.catch_warnings(action="ignore"):  # PyTorch warns that a kernel is replaced.
        for full_name in on_gpu | private.autocast_operators("CPU"):
            namespace, _, overload_name = full_name.partition("::")
            if namespace == "aten":
                name, _, overload = overload_name.partition(".")
                op = getattr(getattr(torch.ops.aten, name), overload or "default")
                kernel = partial(_cast_as_on_gpu, op, name) if full_name in on_gpu else torch.library.fallthrough_kernel
                library.impl(op, kernel, "AutocastCPU", allow_override=True)


def _cast_as_on_gpu(op: Any, name: str, *args: Any, **kwargs: Any) -> Any:
    def is_eligible(leaf: Any) -> bool:
        return isinstance(leaf, torch.Tensor) and leaf.is_floating_point() and leaf.dtype != torch.float64

    dtype = torch.get_autocast_dtype("cpu") if name in _NARROW_ON_GPU else torch.float32
    if name in _WIDEST_ON_GPU and all(x.dtype != dtype for x in filter(is_eligible, private.leaves((args, kwargs)))):
        dtype = torch.get_autocast_dtype("cpu")
    with private.without_autocast():
        args, kwargs = private.map_leaves(lambda leaf: leaf.to(dtype) if is_eligible(leaf) else leaf, (args, kwargs))
        return op(*args, **kwargs)
