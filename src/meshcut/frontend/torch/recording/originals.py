"""Refuses changes to a model or an optimizer from outside `make`, of whose tensors the run has only copies.

The tape runs among the recorded variables. So it cannot show a change to a real tensor, or to a place that those hide.
"""

from typing import Any

import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.recording.recorded_run import RecordedRun
from meshcut.frontend.torch.recording.watch import state_of_tensor
from meshcut.frontend.torch.state.heap import Snapshot
from meshcut.frontend.torch.state.overlay import Overlay
from meshcut.frontend.torch.symbolic.refusals import Crossing
from meshcut.frontend.torch.tracing.session import LEAST_DATASET


class Originals:
    """The model and the optimizer as the user's loop sees them. The recorded variables must not be shown."""

    def __init__(self, run: RecordedRun) -> None:
        session, self._tensors = run.recorder.session, run.recorder.adopted
        self._optimizers = session.optimizers
        self._states = {path: self._state_of(tensor) for path, tensor in self._tensors.items()}
        roots = {"model": session.model, "optimizer": session.optimizer} if self._tensors else {}
        outside = Snapshot(roots, most_items=LEAST_DATASET)
        with run.variables.shown():
            self._hidden = Overlay.back_to(outside)
            """What the loop has in the places for which the run has contents of its own."""

    def _state_of(self, tensor: torch.Tensor) -> Any:
        hooks = [bool(getattr(tensor, name)) for name in private.TENSOR_HOOKS]
        has_gradient = tensor.is_leaf and tensor.grad is not None
        kept = [list(optimizer.state.get(tensor, ())) for optimizer in self._optimizers]
        return state_of_tensor(tensor), tensor.requires_grad, hooks, has_gradient, kept

    def require_unchanged(self) -> None:
        """Refuses any change since the recording that the run would miss."""
        changed = [path for path, tensor in self._tensors.items() if self._state_of(tensor) != self._states[path]]
        for key in self._hidden.overwritten():
            changed.append(f"{f'`{key}`' if isinstance(key, str) else 'an item'} of the model or the optimizer")
        if changed:
            raise Crossing(
                f"Code outside the step has changed {changed[0]}, which was made outside make(). The run has its own "
                "copy, and would never see that.\nMake the change in the step, or change a deep copy of the model."
            )
