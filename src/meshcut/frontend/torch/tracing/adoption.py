"""Takes in a model's real tensors, such as those of a model that was created before `make` was called."""

from collections import Counter
from collections.abc import Collection
from typing import Any

import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch import private
from meshcut.frontend.torch.state.shared_memory import SharedMemory
from meshcut.frontend.torch.symbolic.tensors import TracedTensor
from meshcut.frontend.torch.tracing.loading import MOST_CONSTANT_BYTES
from meshcut.frontend.torch.tracing.session import Session
from meshcut.support.units import describe_bytes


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
    users = Counter(x.untyped_storage().data_ptr() for x in reached.values() if x.layout == torch.strided and x.numel())
    advice = "Create and load the whole model inside make()."
    for path, tensor in found.items():
        if torch.nn.parameter.is_lazy(tensor):
            raise BadInput(f"{path} belongs to a lazy module, which has no shape yet. Spell out its sizes.")
        if tensor.numel() and users[tensor.untyped_storage().data_ptr()] > 1:
            raise BadInput(f"{path} shares its memory with another tensor that was made outside make(). {advice}")
    if (size := sum(each.nbytes for each in found.values())) > MOST_CONSTANT_BYTES:
        raise BadInput(
            f"{describe_bytes(size)} of the model, such as {next(iter(found))}, was made outside make(), and every "
            f"worker would hold all of it. {advice}"
        )
    return found


def adopt(session: Session, written: Collection[str], memory: SharedMemory) -> dict[str, torch.Tensor]:
    """Puts a traced copy of each real tensor of the model in every place that holds it, and returns the real ones."""
    twins: dict[int, Any] = {}
    trained = {id(x) for each in session.optimizers for group in each.param_groups for x in group["params"]}
    for path, tensor in (real := real_tensors(session, written)).items():
        if tensor.grad is not None or any(getattr(tensor, name) for name in private.TENSOR_HOOKS):
            raise BadInput(f"{path} was made outside make(), and has a gradient or a hook. Create it inside make().")
        twin = tensor.detach().clone()
        if isinstance(tensor, torch.nn.Parameter):
            twin = torch.nn.Parameter(twin, tensor.requires_grad)
        if path in written or (tensor.requires_grad and id(tensor) in trained):
            memory.note_adopted(tensor)
        twins[id(tensor)] = twin
        twin.__dict__.update(vars(tensor))
    if real:
        session.snapshot().replace(twins)
        if left := real_tensors(session, written):
            raise BadInput(f"{next(iter(left))} was made outside make(). Create and load the whole model inside it.")
    return real
