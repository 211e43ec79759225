"""Takes in a model's real tensors, such as those of a model that was created before `make` was called."""

import operator
from collections import defaultdict
from collections.abc import Collection
from typing import Any

import numpy as np
import torch
from torch.utils.weak import WeakTensorKeyDictionary

from meshcut.errors import BadInput
from meshcut.frontend.torch import private
from meshcut.frontend.torch.state.heap import Snapshot
from meshcut.frontend.torch.state.holders import bytes_of
from meshcut.frontend.torch.state.shared_memory import SharedMemory, has_bytes
from meshcut.frontend.torch.symbolic.tensors import TracedTensor
from meshcut.frontend.torch.tracing.loading import MOST_CONSTANT_BYTES
from meshcut.frontend.torch.tracing.session import Session
from meshcut.support.units import describe_bytes

FIRST_VALUES = WeakTensorKeyDictionary()
"""For some real tensors, a traced one with the same elements, which the workers read from files. `adopt` takes it."""


def real_tensors(session: Session, written: Collection[str]) -> dict[str, torch.Tensor]:
    """Returns the parameters, the saved buffers and the `written` tensors that are not traced, by their paths."""
    reached = {path: x for path, x in session.snapshot().tensors.items() if not isinstance(x, TracedTensor)}
    if not reached:
        return {}
    own = {id(each) for each in session.model.state_dict(keep_vars=True).values()}
    groups = [group for optimizer in session.optimizers for group in optimizer.param_groups]
    own |= {id(each) for group in groups for each in group["params"]}
    own |= {id(reached[path]) for path in written if path in reached}
    found = {path: x for path, x in reached.items() if id(x) in own or path.startswith(("buffers/", "optimizer/"))}
    if on_meta := [path for path, tensor in found.items() if tensor.is_meta and id(tensor) in own]:
        raise BadInput(f"{on_meta[0]} is on the meta device. Leave out the device, since make() allocates nothing.")
    found = {path: tensor for path, tensor in found.items() if not tensor.is_meta}
    users = defaultdict(list)
    for each in (x for x in reached.values() if x.layout == torch.strided and x.numel()):
        users[each.untyped_storage().data_ptr()].append(each)
    advice = "Create and load the whole model inside make()."
    for path, tensor in found.items():
        if torch.nn.parameter.is_lazy(tensor):
            raise BadInput(f"{path} belongs to a lazy module, which has no shape yet. Spell out its sizes.")
        if any(_overlap(tensor, each) for each in users[tensor.untyped_storage().data_ptr()] if each is not tensor):
            raise BadInput(f"{path} shares its memory with another tensor that was made outside make(). {advice}")
    if (size := sum(each.nbytes for each in found.values() if each not in FIRST_VALUES)) > MOST_CONSTANT_BYTES:
        raise BadInput(
            f"{describe_bytes(size)} of the model, such as {next(iter(found))}, was made outside make(), and every "
            f"worker would hold all of it. {advice}"
        )
    return found


def _overlap(one: torch.Tensor, other: torch.Tensor) -> bool:
    """Loading may leave weights as the parts of one array."""
    return not (has_bytes(one) and has_bytes(other)) or np.shares_memory(bytes_of(one), bytes_of(other))


def adopt(session: Session, written: Collection[str], memory: SharedMemory) -> dict[str, torch.Tensor]:
    """Puts a traced copy of each real tensor of the model in every place that holds it.

    It returns the real ones that the copies begin from.
    """
    twins: dict[int, Any] = {}
    trained = {id(x) for each in session.optimizers for group in each.param_groups for x in group["params"]}
    for path, tensor in (real := real_tensors(session, written)).items():
        if tensor.grad is not None:
            raise BadInput(f"{path} was made outside make(), and has a gradient. Create it inside make().")
        twin = FIRST_VALUES.get(tensor, tensor).detach().clone()
        if isinstance(tensor, torch.nn.Parameter):
            twin = torch.nn.Parameter(twin, tensor.requires_grad)
        for name in (each for each in private.TENSOR_HOOKS if getattr(tensor, each)):
            setattr(twin, name, getattr(tensor, name))  # The hooks' handles refer to this very table.
        twins[id(tensor)] = twin
        twin.__dict__.update(vars(tensor))
    for path, tensor in real.items():
        if path in written or (tensor.requires_grad and id(tensor) in trained):
            memory.note_adopted(tensor)
    if real:
        _replace(session.snapshot({"twins": [*twins.values()]}), twins)
        if left := real_tensors(session, written):
            raise BadInput(f"{next(iter(left))} was made outside make(). Create and load the whole model inside it.")
    return {path: tensor for path, tensor in real.items() if FIRST_VALUES.pop(tensor, None) is None}


def _replace(reached: Snapshot, twins: dict[int, Any]) -> None:
    """Replaces tensors also where code knows them by their `id`, or as the members of a set."""

    def swapped(value: Any) -> Any:
        if type(value) in (tuple, frozenset) and any(map(operator.is_not, new := [*map(swapped, value)], value)):
            return type(value)(new)
        return id(twins[value]) if type(value) is int and value in twins else twins.get(id(value), value)

    if any(id(getattr(node, "variable", None)) in twins for node in reached.instances(torch.autograd.graph.Node)):
        raise BadInput("The job keeps the `grad_fn` of a weight that was made outside make(). Use its `register_hook`.")
    reached.replace(twins)
    for group in (each for each in reached.groups() if each.holder.write and not each.is_in_cache):
        held = group.holder.read()
        if any(swapped(each) is not each for item in held.items() for each in item):
            assert group.holder.write
            group.holder.write({swapped(key): swapped(value) for key, value in held.items()})
