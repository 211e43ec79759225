"""Defines `meshcut.torch.job`, which makes an ordinary Meshcut job of a PyTorch model, step and optimizer."""

from collections.abc import Callable, Mapping
from functools import cached_property
from typing import Any

import jax
import jax.numpy as jnp
from jax.sharding import PartitionSpec

from meshcut.backends.executable import LAST_BATCH, SET_PREFIX
from meshcut.errors import BadInput
from meshcut.frontend.torch.batches import Batches
from meshcut.frontend.torch.calls import TorchDialect
from meshcut.frontend.torch.datasets import as_batch_function, one_pass
from meshcut.frontend.torch.eager import eager_run
from meshcut.frontend.torch.folder import describe_folder
from meshcut.frontend.torch.program import Program
from meshcut.frontend.torch.recorder import SCHEDULED, Changing, recording
from meshcut.frontend.torch.schedule import Schedule
from meshcut.frontend.torch.session import Code
from meshcut.garbage import without_garbage_collection
from meshcut.job import Job
from meshcut.job.definition import require_evaluations
from meshcut.job.evaluation import Evaluation
from meshcut.job.saved_leaves import saved_leaves
from meshcut.job.user_code import user_code
from meshcut.model_folder import ModelFolder


def job(
    mesh: Mapping[str, int],
    make: Callable[[], tuple[Any, Any]],
    step: Callable[[Any, Any, Any], Any],
    batch: Any,
    schedule: Callable[[Any], Any] | None = None,
    *,
    batch_size: int | Mapping[int, int] | None = None,
    # It gives each pass a new order; its cost was not measured. It is off as in PyTorch's DataLoader, so that a ported
    # loop sees the same batches. Turn it on where that loop has it (journal/switches.md).
    shuffle: bool = False,
    evaluate: Callable[[Any, Any], Any] | None = None,
    eval_batch: Any = None,
    evaluations: Mapping[str, Evaluation] | None = None,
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
        batch_size: How many examples of a dataset make a batch. `{0: 64, 1000: 256}` changes that at batch 1000.
        shuffle: Whether each pass over a dataset has a new order.
        evaluate: Takes the model and a batch, and returns metrics. It runs in eval mode, without gradients.
        eval_batch: The same as `batch`, for `evaluate`.
        evaluations: Evaluations over whole data sets, by name. Their functions are like `evaluate`.
        tokenizer: What an export includes, in place of the tokenizer that was published with the model.
        batch_rules: Shardings for the batch's leaves, as in `meshcut.Job`.
        options: Other fields of `meshcut.Job`, such as `state_rules` and `memory_per_device`.
    """
    for name, function in (("make", make), ("step", step), ("schedule", schedule), ("evaluate", evaluate)):
        if not callable(function) and (function is not None or name in ("make", "step")):
            raise BadInput(f"The job's `{name}` is a {type(function).__name__}. Make it a function.")
    make_batch = as_batch_function(batch, batch_size, shuffle, "batch")
    batch_size = batch_size.get(0) if isinstance(batch_size, Mapping) else batch_size
    eval_batches = None
    if eval_batch is not None:
        eval_batches = Batches(as_batch_function(eval_batch, batch_size, False, "eval_batch"), "eval_batch")
    require_evaluations(evaluations or {})
    if batch_rules and schedule:
        batch_rules = {f"^{SCHEDULED}": PartitionSpec(), **batch_rules}
    options = {"shape_changes": getattr(make_batch, "shape_changes", ()), **options}

    def for_shapes(number: int) -> Job:
        batches = Batches(make_batch, "batch", number)
        it = _Translation(Code(make, step, schedule, evaluate), batches, tokenizer)
        if evaluate and eval_batches:
            it.evaluations["evaluate"] = evaluate, eval_batches
        return Job(
            mesh,
            init=lambda key: it.program.init(key, lambda path, name, like: jnp.zeros(like.shape, like.dtype)),
            init_reading=lambda key, read: it.program.init(key, read),
            batch=it.batch,
            step=lambda state, batch: it.program.step(state, batch),
            evaluate=(lambda state, batch: it.program.evaluate("evaluate", state, batch)) if evaluate else None,
            eval_batch=eval_batches,
            evaluations={name: it.add_evaluation(name, each) for name, each in (evaluations or {}).items()},
            batch_rules=batch_rules or {},
            original=lambda: eager_run(it.code, it.program, batches, it.evaluations),
            model_folder=it.model_folder,
            dialect=TorchDialect(it.code, batches, it.scheduled),
            for_shapes=for_shapes,
            prepare_batches=it.prepare_batches,
            **{"decode": getattr(tokenizer, "decode", None), **options},
        )

    return for_shapes(0)


def _shapes(arrays: Mapping[str, Any]) -> str:
    return str(sorted((name, tuple(getattr(array, "shape", ()))) for name, array in arrays.items()))


class _Translation:
    """Records the user's code when it is first needed. A batch loader needs only `make`, and that for a schedule."""

    def __init__(self, code: Code, batches: Batches, tokenizer: Any) -> None:
        self.code, self._batches, self._tokenizer = code, batches, tokenizer
        self.evaluations: dict[str, tuple[Callable[[Any, Any], Any], Batches]] = {}

    def add_evaluation(self, name: str, given: Evaluation) -> Evaluation:
        """Returns an evaluation of the model as one of the state. Its last batch gets its own recording if need be."""
        make, length = one_pass(given, name)
        first, last = Batches(make, f"{name}'s batch"), Batches(lambda _: make(length - 1), f"{name}'s last batch")
        functions: dict[str, str] = {}
        for function, batches in ((SET_PREFIX + name, first), (SET_PREFIX + name + LAST_BATCH, last)):
            if functions.setdefault(_shapes(batches.arrays), function) == function:
                self.evaluations[function] = given.evaluate, batches

        def evaluate(state: Any, batch: Any) -> Any:
            return self.program.evaluate(functions[_shapes(batch)], state, batch)

        return Evaluation(evaluate, first, count=length)

    @property
    def program(self) -> Program:
        """The program for the state that the run goes on from."""
        return self._recorded.sharing_counters(saved_leaves())

    @cached_property
    def _recorded(self) -> Program:
        for batches in (self._batches, *(each for _, each in self.evaluations.values())):
            batches.prepare()
        with jax.core.eval_context(), without_garbage_collection():
            return Program(self.code, self._batches, self.evaluations)

    @cached_property
    def _schedule(self) -> Schedule | None:
        if "_recorded" in vars(self):
            return self._recorded.schedule
        with without_garbage_collection(), recording(self.code, Changing()) as recorder:
            return recorder.schedule

    def prepare_batches(self) -> None:
        if self.code.schedule:
            _ = self._schedule

    def batch(self, step: int) -> dict[str, Any]:
        return self.scheduled(step) | self._batches(step)

    def scheduled(self, step: int) -> dict[str, Any]:
        settings = self._schedule(step) if self.code.schedule and self._schedule else {}
        return {SCHEDULED + name: value for name, value in settings.items()}

    def model_folder(self) -> ModelFolder:
        """A model that cannot be exported as a folder can still be trained."""
        session = self._recorded.session
        remedy = "So this run cannot be exported with --huggingface. Export it with --only ^params/, and load that."
        try:
            with user_code("finding out how the model is saved", remedy=""):
                return describe_folder(session.model, session.names(), self._tokenizer)
        except BadInput as error:
            return ModelFolder({}, {}, f"{error}\n{remedy}")
