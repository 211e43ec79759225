"""Defines `meshcut.torch.from_trainer`.

`make` calls the trainer's own `train`, and leaves it where the first step would begin. So the model, the optimizer and
the scheduler are prepared by the trainer. Each step then calls its `training_step`, and reports what it would log.
"""

import contextlib
import copy
import gc
import inspect
import linecache
import sys
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from numbers import Real
from types import SimpleNamespace
from typing import Any
from unittest import mock

import jax
import torch

from meshcut.data.schedules import as_feed
from meshcut.data.seeding import Generators
from meshcut.errors import BadInput
from meshcut.frontend.torch import private
from meshcut.frontend.torch.batches.batch_layout import FOR_ANY_BATCH
from meshcut.frontend.torch.job import job
from meshcut.frontend.torch.state.scalars import as_number
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.tensors import TracedTensor
from meshcut.frontend.torch.symbolic.tripwires import Tripwire
from meshcut.frontend.torch.tracing.device_arguments import with_any_device_map
from meshcut.frontend.torch.tracing.loading import loading_lazily
from meshcut.frontend.torch.tracing.replay import Replay
from meshcut.frontend.torch.tracing.selection import EXPECTED_TESTS
from meshcut.frontend.torch.tracing.session import EAGER
from meshcut.frontend.torch.trainer.arguments import library_class, refuse_what_is_not_honoured, run_options
from meshcut.frontend.torch.trainer.loop import Loaders, TrainersLoop, parts_of
from meshcut.frontend.torch.trainer.published import PublishedWeights
from meshcut.frontend.torch.trainer.sets import TrainersSet
from meshcut.frontend.torch.trainer.sharing import with_real_data
from meshcut.job import Job
from meshcut.job.user_code import user_code
from meshcut.metrics.combining import Mean

_OF_A_COUNT = " > 0 else 0.0"
"""TRL tests in this way whether a batch has any token to take a mean over."""
_OTHER_PARTS = "The trainer's get_batch_samples() drops or adds batches. Do that in its dataset, or in its sampler."


def from_trainer(mesh: Mapping[str, int], trainer: Any, **options: Any) -> Job:
    """Returns a job that trains as `trainer.train()` does in one process, on any mesh. The trainer stays as it is.

    Args:
        mesh: The size of each mesh axis.
        trainer: A `Trainer` of Transformers, or TRL's `SFTTrainer` or `DPOTrainer`. Or else a function that makes one,
            whose model then takes no memory. Its batch size is that of all the devices together.
        options: As for `meshcut.torch.job`.

    Raises:
        BadInput: It names every argument, callback and overridden method that a run would not honour.
    """
    given, seed = _without_weights(trainer) if callable(trainer) else (trainer, torch.initial_seed())
    known = library_class(given)
    refuse_what_is_not_honoured(given)
    FOR_ANY_BATCH.add(file := inspect.getfile(known))
    EXPECTED_TESTS.update((file, at) for at, line in enumerate(linecache.getlines(file), 1) if _OF_A_COUNT in line)
    seed = given.args.seed if given.model_init else seed  # `train` then sets it again.
    generators = Generators.of_seed(seed) if callable(trainer) or given.model_init else Generators()
    with user_code("asking the trainer for its data", remedy="Correct this so that trainer.train() runs."):
        first = Loaders(given, copy.copy(generators))
        _, steps_an_epoch, *_, steps = given.set_initial_training_values(given.args, first.training)
    published, made, scheduling = PublishedWeights(), SimpleNamespace(), SimpleNamespace()
    data = SimpleNamespace(loaders=first)

    def make() -> tuple[torch.nn.Module, torch.optim.Optimizer]:
        made.trainer = own = with_real_data(trainer()) if callable(trainer) else trainer
        with private.without_modes(), private.without_function_modes():
            made.loaders = data.loaders = first if own is given else Loaders(own, copy.copy(generators))
        data.loader = made.loaders.training  # The wall looks for the step's tensors in what the batches come from.
        model = _prepare(made.loaders, published)
        scheduling.scheduler = own.lr_scheduler
        return model, own.optimizer

    def step(_: Any, optimizer: Any, batch: Any) -> dict[str, Any]:
        changed = "" if type(batch["changed"]) is Tripwire else batch["changed"]  # It is no text of the user's.
        with made.loaders.sharing.guarding("The step", changed), _in_one_chunk():
            return _take_step(made.loaders, optimizer, batch)

    def evaluate(_: Any, batch: Any) -> dict[str, Any]:
        with made.loaders.sharing.guarding("The evaluation"), _in_one_chunk():
            return _evaluate(made.trainer, batch)

    loaders = partial(getattr, data, "loaders")
    evaluations = {name: TrainersSet(evaluate, loaders, name=name) for name in first.sets}
    evaluations |= options.pop("evaluations", {})
    tokenizer = given.processing_class or getattr(given.data_collator, "tokenizer", None)
    options = {"tokenizer": tokenizer, "evaluations": evaluations, **options}
    defaults = run_options(given.args, steps, steps_an_epoch)
    batches = as_feed(TrainersLoop(loaders))
    return job(mesh, make, step, batches, lambda _: scheduling.scheduler, run_options=defaults, **options)


def _without_weights(create: Callable[[], Any]) -> tuple[Any, int]:
    """Returns a trainer that serves only for its arguments and its data, and the seed that its sampler will take."""
    replay, namespaces = Replay(jax.eval_shape(jax.random.key, 0)), [getattr(create, "__globals__", {})]
    making = user_code("making the trainer", EAGER)
    with jax.core.eval_context(), replay, loading_lazily(replay, namespaces), with_any_device_map(), making:
        return with_real_data(create()), torch.initial_seed()


class _HasBegun(BaseException):
    """Leaves `train` before its first step."""


def _prepare(loaders: Loaders, published: PublishedWeights) -> torch.nn.Module:
    """Runs all that `train` does before its first step. Returns the model, with any reference or teacher beside it."""

    def begin(*_: Any) -> None:
        raise _HasBegun

    trainer = loaders.trainer
    trainer.callback_handler.callbacks = []
    with contextlib.ExitStack() as stack, contextlib.suppress(_HasBegun):
        stack.enter_context(mock.patch.dict(vars(trainer.callback_handler), on_train_begin=begin))
        stack.enter_context(mock.patch.object(trainer, "get_train_dataloader", lambda: loaders.training))
        stack.enter_context(mock.patch.object(trainer.accelerator, "prepare_optimizer", lambda own, **_: own))
        stack.enter_context(mock.patch.object(gc, "collect"))  # Accelerate would scan the whole heap, for seconds.
        trainer.train()
    loaders.sharing.hide_from_recordings()
    if isinstance(torch.empty(()), TracedTensor):  # A recording would find these counters, and then start again.
        trainer.state.global_step, trainer.state.epoch = as_number(0), as_number(0.0)
        vars(trainer).update({name: as_number(0) for name in vars(trainer).keys() & {"_total_train_tokens"}})
    for module in trainer.model.modules():
        if "_require_grads_hook" in vars(
            module
        ):  # DPO turns checkpointing off and on, which would add a hook each time.
            module.enable_input_require_grads = lambda: None
    published.offer_first_values(models := _models_of(trainer))
    return models


def _models_of(trainer: Any) -> torch.nn.Module:
    modules = {id(x): (name, x) for name, x in reversed(vars(trainer).items()) if isinstance(x, torch.nn.Module)}
    others = {name: x for name, x in sorted(modules.values()) if x is not trainer.model and [*x.parameters()]}
    return torch.nn.ModuleDict({"model": trainer.model} | others) if others else trainer.model


def _take_step(loaders: Loaders, optimizer: Any, batch: Any) -> dict[str, Any]:
    """Does what the trainer's loop does from one step of the optimizer to the next."""
    trainer, given = loaders.trainer, parts_of(batch)
    model, args, state, losses = trainer.model, trainer.args, trainer.state, []
    with loaders.sharing.without_records():
        parts, items = trainer.get_batch_samples(_exactly(given), len(given), args.device)
        if len(parts) != len(given):
            raise BadInput(_OTHER_PARTS)
        trainer.current_gradient_accumulation_steps = len(parts)
        for number, part in enumerate(parts, 1):
            trainer.accelerator.gradient_state._set_sync_gradients(number == len(parts))
            losses.append(trainer.training_step(model, part, items))
    trainer.current_gradient_accumulation_steps = None
    gradients = [each.grad for each in model.parameters() if each.grad is not None]
    norm = torch.nn.utils.get_total_norm(gradients)
    if args.max_grad_norm and args.max_grad_norm > 0:
        torch.nn.utils.clip_grads_with_norm_(model.parameters(), args.max_grad_norm, norm)
    optimizer.step()
    model.zero_grad()
    state.global_step += 1
    state.epoch = 0 * state.epoch + batch["epoch"].item()  # It is then saved, and no note says that it is left out.
    loss = torch.zeros(())
    for each in losses:  # A part with no labels has no finite loss. The trainer's filter would hide a divergence too.
        loss = loss + (torch.where(each.isfinite() | ~norm.isfinite(), each, loss) if _filters(trainer) else each)
    logs = {"loss": loss.item(), "grad_norm": norm.item(), "learning_rate": optimizer.param_groups[0]["lr"]}
    return logs | _logged(trainer, logs.copy())


def _exactly(parts: list[Any]) -> Iterator[Any]:
    """The loop has given the later batches to later steps."""
    yield from parts
    raise BadInput(_OTHER_PARTS)


def _evaluate(trainer: Any, batch: Any) -> dict[str, Any]:
    """The trainer weighs only its loss by a batch's examples."""
    loss, *_ = trainer.prediction_step(trainer.model, batch["inputs"], True)
    logged = {name.removeprefix("eval_"): Mean(x, 1) for name, x in _logged(trainer, {}).items() if name != "epoch"}
    if loss is None:
        return logged
    return logged | {"loss": Mean(loss, batch["weight"] * loss.isfinite() if _filters(trainer) else batch["weight"])}


def _filters(trainer: Any) -> bool:
    return bool(trainer.args.logging_nan_inf_filter)


def _in_one_chunk() -> contextlib.AbstractContextManager[object]:
    """TRL's head loops over a few thousand tokens at a time. A mesh needs them side by side."""
    kernel = sys.modules.get("trl.kernels.chunked_logprob")
    return (
        mock.patch.object(kernel, "TOKEN_CHUNK_SIZE", sys.maxsize, create=True) if kernel else contextlib.nullcontext()
    )


def _logged(trainer: Any, logs: dict[str, Any]) -> dict[str, Any]:
    """Returns the numbers that the trainer has logged since the last call, and what it makes of some `logs`."""
    trainer.log(logs)
    entries = {name: value for entry in trainer.state.log_history for name, value in entry.items() if name != "step"}
    trainer.state.log_history.clear()
    numbers: dict[str, Any] = {name: x for name, x in entries.items() if isinstance(x, Real | Number | torch.Tensor)}
    return {name: value * 1.0 for name, value in numbers.items()}
