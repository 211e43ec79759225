"""Gathers every private name of PyTorch's that the front end uses, so that a new release has one file to break."""

import inspect
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import cache, partial
from typing import Any
from unittest import mock

import torch
from torch._decomp import decomposition_table
from torch._ops import OpOverload
from torch._subclasses.fake_tensor import (
    DataDependentOutputException,
    DynamicOutputShapeException,
    FakeTensorMode,
    UnsupportedOperatorException,
)
from torch.optim.optimizer import _get_value, _global_optimizer_post_hooks, _global_optimizer_pre_hooks
from torch.utils import _pytree
from torch.utils._python_dispatch import (
    TorchDispatchMode,
    _disable_current_modes,
    _get_current_dispatch_mode_stack,
    _pop_mode,
    _push_mode,
)

Operator = OpOverload
VALUE_DEPENDS_ON_DATA = DataDependentOutputException
SHAPE_DEPENDS_ON_DATA = DynamicOutputShapeException
NO_SHAPE_RULE = (UnsupportedOperatorException, NotImplementedError)
TENSOR_HOOKS = ("_backward_hooks", "_post_accumulate_grad_hooks")
HOOKS_OF_ALL_MODULES = tuple(
    x for name, x in vars(torch.nn.modules.module).items() if name.startswith("_global_") and isinstance(x, dict)
)
HOOKS_OF_ALL_OPTIMIZERS = (_global_optimizer_pre_hooks, _global_optimizer_post_hooks)
ALL_UPDATES = ("_single_tensor_", "_multi_tensor_", "_fused_")
"""The prefixes of the functions in which PyTorch's optimizers update lists of weights."""
OPTIMIZERS_MODULES = tuple(name for name in sys.modules.copy() if name.startswith("torch.optim."))
BatchNorm = torch.nn.modules.batchnorm._BatchNorm
count_to_python: Any = _get_value

map_leaves: Callable[..., Any] = _pytree.tree_map
leaves: Callable[[Any], list[Any]] = _pytree.tree_leaves
without_modes: Callable[[], AbstractContextManager[Any]] = _disable_current_modes
without_python_dispatch: Callable[[], AbstractContextManager[Any]] = torch._C._DisableTorchDispatch
without_function_modes: Callable[[], AbstractContextManager[Any]] = torch._C.DisableTorchFunction
with_function_modes: Callable[[], AbstractContextManager[Any]] = torch._C._EnableTorchFunction
dispatch_modes: Callable[[], Sequence[Any]] = _get_current_dispatch_mode_stack
count_dispatch_modes: Callable[[], int] = torch._C._len_torch_dispatch_stack
no_torch_function: Any = torch._C._disabled_torch_function_impl
assert_in_step: Callable[[torch.Tensor, str], None] = torch._assert_async
RUNS_BACKWARD = torch.autograd.graph._engine_run_backward.__code__
"""The last Python code on the stack while one of autograd's own formulas runs."""
AUTOCAST_ON_CPU = torch._C.DispatchKeySet(torch._C.DispatchKey.AutocastCPU)
_CPU = torch.device("cpu")
_COMPOSITE = torch._C.DispatchKey.CompositeImplicitAutograd


class DispatchMode(TorchDispatchMode):
    """Gets every ATen call, below autograd and autocast."""

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # `torch.compile` is off in a trace, and hiding from it costs time in each call.


@cache
def shape_rules() -> AbstractContextManager[Any]:
    """Returns a mode in which operators compute only shapes, strides and dtypes, as they would be on the CPU."""
    mode = FakeTensorMode(allow_fallback_kernels=False, allow_non_fake_inputs=True)
    mode.cache_enabled = False
    return mode


def without_data(cls: type[torch.Tensor], shape: Sequence[int], strides: Sequence[int], dtype: torch.dtype) -> Any:
    """Returns a CPU tensor of a subclass, with a storage of its own that holds no bytes."""
    return torch.Tensor._make_wrapper_subclass(cls, shape, strides, 0, dtype=dtype, device=_CPU)


def as_subclass(cls: type[torch.Tensor], tensor: torch.Tensor) -> Any:
    """Returns a tensor of a subclass that has the storage and the geometry of `tensor`."""
    return torch.Tensor._make_subclass(cls, tensor)


def schema(op: Operator) -> Any:
    return op._schema


def overload_name(op: Operator) -> str:
    return op._overloadname


def is_composite(op: Operator) -> bool:
    """Tells whether PyTorch defines an operator by calls to others. Decompositions use `prims`, which call ATen."""
    return op.namespace == "prims" or torch._C._dispatch_has_kernel_for_dispatch_key(op.name(), _COMPOSITE)


def call_composite(op: Any, *args: Any, **kwargs: Any) -> Any:
    return op.impl_aten(*args, **kwargs) if op.namespace == "prims" else op._op_dk(_COMPOSITE, *args, **kwargs)


@cache
def decomposition(op: Operator) -> Callable[..., Any] | None:
    """Returns PyTorch's Python definition of an operator in terms of simpler ones, if it has one."""
    return decomposition_table.get(op)


def definition(op: Operator) -> Callable[..., Any] | None:
    """Returns the C++ kernel that serves an ATen operator on every device, which works by calling other operators."""
    key = torch._C.DispatchKey.CompositeExplicitAutograd
    has_one = op.namespace == "aten" and torch._C._dispatch_has_kernel_for_dispatch_key(op.name(), key)
    return partial(op._op_dk, key) if has_one else None


def autocast_operators(device: str) -> set[str]:
    """Returns the operators that autocast acts on for "CPU" or "CUDA", with names such as "aten::pow.Scalar"."""
    return set(torch._C._dispatch_get_registrations_for_dispatch_key(f"Autocast{device}"))


def without_autocast() -> AbstractContextManager[Any]:
    return torch._C._ExcludeDispatchKeyGuard(AUTOCAST_ON_CPU)


@contextmanager
def operator_overrides() -> Iterator[torch.library.Library]:
    """Yields a library whose kernels replace ATen's own until the block ends."""
    with torch.library._scoped_library("aten", "IMPL") as library:
        yield library


def backward_node() -> Any:
    """Returns the autograd node that is running, or None outside a backward pass."""
    return torch._C._current_autograd_node()


def node_number(node: Any) -> int:
    """Returns an autograd node's position in the order in which this thread made them."""
    return int(node._sequence_nr())


def newest_node_number() -> int:
    return int(torch.autograd._get_sequence_nr()) - 1


def recomputation(node: Any) -> object:
    """Returns an object that stands for the checkpointed segment that `node` is recomputing, or None if it is not."""
    hooks = torch._C._autograd._top_saved_tensors_default_hooks(True)
    if hooks and getattr(hooks[0], "__qualname__", "").startswith("_recomputation_hook"):
        return hooks[0]
    return node if type(node).__name__ == "CheckpointFunctionBackward" else None


def running_backward_by(function: Callable[..., Any]) -> AbstractContextManager[Any]:
    """Has `backward` and `grad` call a function, with autograd's engine and its arguments."""
    engine = partial(function, torch.autograd.graph._engine_run_backward)
    return mock.patch.object(torch.autograd, "_engine_run_backward", engine)


@contextmanager
def replacing_updates(modules: Iterable[str], prefixes: tuple[str, ...], by: Callable[..., None]) -> Iterator[None]:
    """Has the updates with these prefixes call a function, with their name, themselves and their arguments."""
    with ExitStack() as stack:
        for module in map(sys.modules.__getitem__, modules):
            for name, function in list(vars(module).items()):
                if name.startswith(prefixes) and callable(function):
                    stack.callback(setattr, module, name, function)
                    setattr(module, name, partial(by, name, function))
        yield


def own_backward(node: Any) -> Any:
    """Returns the code of the `backward` that a node runs, if that is written in Python."""
    is_pythons = isinstance(node, torch.autograd.function.BackwardCFunction)
    return getattr(inspect.unwrap(node._forward_cls.backward), "__code__", None) if is_pythons else None


def base_of(tensor: torch.Tensor) -> torch.Tensor:
    """Returns the tensor that autograd takes another to be a view of, or else that one."""
    return tensor if tensor._base is None else tensor._base


def as_compiling() -> AbstractContextManager[Any]:
    """Makes `torch.compiler.is_compiling()` true, at which libraries skip their shortcuts that look at data."""
    return mock.patch.object(torch.compiler, "_is_compiling_flag", True)


def replacing_truncated_normal(function: Callable[..., torch.Tensor]) -> AbstractContextManager[Any]:
    """Replaces the function behind `nn.init.trunc_normal_`, which models import by name."""
    return mock.patch.object(torch.nn.init, "_no_grad_trunc_normal_", function)


def checking_by(function: Callable[[Any], Any]) -> AbstractContextManager[Any]:
    """Passes the condition of `torch._check` and its like through a function. They accept only a real `bool`."""
    check = torch._check_with
    return mock.patch.object(torch, "_check_with", lambda kind, cond, message: check(kind, function(cond), message))


def full_name(operator: Any) -> str:
    """Returns "aten::add.Tensor" for an overload, and "aten::add" for all overloads or for a custom operator."""
    operator = getattr(operator, "_opoverload", operator)
    return str(operator.name() if isinstance(operator, Operator) else operator._qualified_op_name)


class pushed:
    """A context in which operators go to a mode, without the work that the mode does when it is entered."""

    def __init__(self, mode: TorchDispatchMode) -> None:
        self.mode = mode

    def __enter__(self) -> None:
        _push_mode(self.mode)

    def __exit__(self, *_: object) -> None:
        _pop_mode()


def without_starting_cuda() -> AbstractContextManager[Any]:
    """Lets a call that names a CUDA device reach a function mode. Some start CUDA first, which a CPU build refuses."""
    return mock.patch.object(torch.cuda, "_lazy_init", lambda: None)


def without_mkldnn() -> AbstractContextManager[Any]:
    """Makes `nn.LSTM` call ordinary operators, and not one of oneDNN's that has no decomposition."""
    return torch.backends.mkldnn.flags(enabled=False, allow_tf32=None)


def is_transforming() -> bool:
    """Tells whether a transform of `torch.func` or forward-mode differentiation is under way."""
    return torch._C._are_functorch_transforms_active() or torch.autograd.forward_ad._current_level >= 0


def lacks_data(error: RuntimeError) -> bool:
    """Tells whether C++ code has raised this because it looked at a traced tensor's bytes."""
    return "its data is not allocated yet" in str(error)


@contextmanager
def scaling_with(function: Callable[..., Any]) -> Iterator[None]:
    """Has `GradScaler.step` call a function of the optimizer, the flags of overflow, and a callable that steps."""

    def maybe_step(scaler: Any, optimizer: Any, state: Any, *args: Any, **kwargs: Any) -> Any:
        return function(optimizer, state["found_inf_per_device"].values(), partial(optimizer.step, *args, **kwargs))

    with mock.patch.object(torch.amp.GradScaler, "_maybe_opt_step", maybe_step):
        yield


def without_own_unscaling(optimizer: Any) -> AbstractContextManager[Any]:
    """Keeps `GradScaler` from leaving its work to an optimizer that was made as a fused one."""
    return mock.patch.object(optimizer, "_step_supports_amp_scaling", False, create=True)


def radam_in_float64() -> AbstractContextManager[Any]:
    """Has RAdam count in float64. Its rectification cancels most digits, and eager PyTorch computes it in Python."""
    return mock.patch.object(sys.modules["torch.optim.radam"], "_get_scalar_dtype", lambda: torch.float64)


def version_of(tensor: torch.Tensor) -> int | None:
    """Returns how often a real tensor has been written to, if PyTorch counts that."""
    return None if tensor.is_inference() else int(tensor._version)


def seeds_queued_for_cuda() -> list[int]:
    """Returns the seeds that CUDA will be given when it starts, with the one that counts last."""
    calls = (inspect.getclosurevars(each[0]) for each in torch.cuda._lazy_seed_tracker.get_calls() if each)
    return [each.nonlocals["seed"] % (1 << 64) for each in calls]


def keeping_seeds_queued_for_cuda() -> AbstractContextManager[Any]:
    return mock.patch.dict(vars(torch.cuda._lazy_seed_tracker))


def float32_precisions() -> tuple[str, str]:
    """Returns those of matmuls and of convolutions on a GPU, ten times as fast as `torch.backends` does."""
    return torch._C._get_fp32_precision_getter("cuda", "matmul"), torch._C._get_fp32_precision_getter("cuda", "conv")


def state_after_seeding(seed: int) -> torch.Tensor:
    return torch._C.Generator().manual_seed(seed).get_state()
