"""Defines `meshcut.torch.job`, which makes an ordinary Meshcut job of a PyTorch model, step and optimizer."""

from collections.abc import Callable, Mapping
from functools import cached_property
from typing import Any

import jax
import jax.numpy as jnp
from jax.sharding import PartitionSpec

from meshcut.errors import BadInput
from meshcut.frontend.torch.batches import Batches
from meshcut.frontend.torch.calls import TorchDialect
from meshcut.frontend.torch.datasets import as_batch_function
from meshcut.frontend.torch.eager import eager_run
from meshcut.frontend.torch.folder import describe_folder
from meshcut.frontend.torch.program import Program
from meshcut.frontend.torch.recorder import SCHEDULED, Changing, recording
from meshcut.frontend.torch.schedule import Schedule
from meshcut.frontend.torch.session import Code
from meshcut.garbage import without_garbage_collection
from meshcut.job import Job
from meshcut.job.user_code import user_code
from meshcut.model_folder import ModelFolder


def job(
    mesh: Mapping[str, int],
    make: Callable[[], tuple[Any, Any]],
    step: Callable[[Any, Any, Any], Any],
    batch: Any,
    schedule: Callable[[Any], Any] | None = None,
    *,
    batch_size: int | None = None,
    shuffle: bool = False,
    evaluate: Callable[[Any, Any], Any] | None = None,
    eval_batch: Any = None,
    tokenizer: Any = None,
    batch_rules: Mapping[str, PartitionSpec] | None = None,
    **options: Any,
) -> Job:
    """Returns a job that means the same as this loop, on any mesh, but for the bits of its random numbers:

        model, optimizer = make()
        scheduler = schedule(optimizer)
        for n in range(steps):
            metrics = step(model, optimizer, batch(n))
            scheduler.step()

    Args:
        mesh: The size of each mesh axis.
        make: Returns the model and its optimizer. It allocates nothing, and may call `from_pretrained`.
        step: An ordinary eager training step, which returns a dict of metrics.
        batch: Makes a nest of arrays or tensors from the number of a step. It may also be a map-style dataset.
        schedule: Takes the optimizer and returns a scheduler.
        batch_size: How many examples of a dataset make a batch.
        shuffle: Whether each pass over a dataset has a new order.
        evaluate: Takes the model and a batch, and returns metrics. It runs in eval mode, without gradients.
        eval_batch: The same as `batch`, for `evaluate`.
        tokenizer: What an export includes, in place of the tokenizer that was published with the model.
        batch_rules: Shardings for the batch's leaves, as in `meshcut.Job`.
        options: Other fields of `meshcut.Job`, such as `state_rules` and `memory_per_device`.
    """
    for name, function in (("make", make), ("step", step), ("schedule", schedule), ("evaluate", evaluate)):
        if not callable(function) and (function is not None or name in ("make", "step")):
            raise BadInput(f"The job's `{name}` is a {type(function).__name__}. Make it a function.")
    batches = Batches(as_batch_function(batch, batch_size, shuffle, "batch"), "batch")
    eval_batches = None
    if eval_batch is not None:
        eval_batches = Batches(as_batch_function(eval_batch, batch_size, False, "eval_batch"), "eval_batch")
    it = _Translation(Code(make, step, schedule, evaluate), batches, eval_batches if evaluate else None, tokenizer)
    if batch_rules and schedule:
        batch_rules = {f"^{SCHEDULED}": PartitionSpec(), **batch_rules}
    return Job(
        mesh,
        init=lambda key: it.program.init(key, lambda path, name, like: jnp.zeros(like.shape, like.dtype)),
        init_reading=lambda key, read: it.program.init(key, read),
        batch=it.batch,
        step=lambda state, batch: it.program.step(state, batch),
        evaluate=(lambda state, batch: it.program.evaluate(state, batch)) if evaluate else None,
        eval_batch=eval_batches,
        batch_rules=batch_rules or {},
        original=lambda: eager_run(it.code, it.program, batches, eval_batches),
        model_folder=it.model_folder,
        dialect=TorchDialect(it.code, batches, it.scheduled),
        **options,
    )


class _Translation:
    """Records the user's code when it is first needed. A batch loader needs only `make`, and that for a schedule."""

    def __init__(self, code: Code, batches: Batches, eval_batches: Batches | None, tokenizer: Any) -> None:
        self.code, self._batches, self._eval_batches, self._tokenizer = code, batches, eval_batches, tokenizer

    @cached_property
    def program(self) -> Program:
        for batches in filter(None, (self._batches, self._eval_batches)):
            batches.prepare()
        with jax.core.eval_context(), without_garbage_collection():
            return Program(self.code, self._batches, self._eval_batches)

    @cached_property
    def _schedule(self) -> Schedule | None:
        if "program" in vars(self):
            return self.program.schedule
        with recording(self.code, Changing()) as recorder:
            return recorder.schedule

    def batch(self, step: int) -> dict[str, Any]:
        return self.scheduled(step) | self._batches(step)

    def scheduled(self, step: int) -> dict[str, Any]:
        settings = self._schedule(step) if self.code.schedule and self._schedule else {}
        return {SCHEDULED + name: value for name, value in settings.items()}

    def model_folder(self) -> ModelFolder:
        """A model that cannot be exported as a folder can still be trained."""
        session = self.program.session
        remedy = "So this run cannot be exported with --huggingface. Export it with --only ^params/, and load that."
        try:
            with user_code("finding out how the model is saved", remedy=""):
                return describe_folder(session.model, session.names(), self._tokenizer)
        except BadInput as error:
            return ModelFolder({}, {}, f"{error}\n{remedy}")
