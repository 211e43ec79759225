"""Trains a PyTorch model with its own step and optimizer. It needs `meshcut[torch]`; see docs/pytorch.md."""

from meshcut.errors import BadInput

try:
    import torch  # noqa: F401
except ModuleNotFoundError as error:
    raise BadInput(f"meshcut.torch needs PyTorch: {error}. Install it with `pip install 'meshcut[torch]'`.") from None

from meshcut.frontend.torch.batches.delivery import deliver
from meshcut.frontend.torch.job import job
from meshcut.frontend.torch.symbolic.registry import translation
from meshcut.frontend.torch.tracing.generation import generate
from meshcut.frontend.torch.trainer.steps import from_trainer

__all__ = ["deliver", "from_trainer", "generate", "job", "translation"]
