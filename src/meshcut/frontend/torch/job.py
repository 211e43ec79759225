"""Defines `meshcut.torch.job`, which makes an ordinary Meshcut job of a PyTorch model, step and optimizer."""

import inspect
import logging
import textwrap
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property, partial
from typing import Any, TypeVar

import jax
import jax.numpy as jnp
from jax.sharding import PartitionSpec

from meshcut.backends.executable import SET_PREFIX
from meshcut.data import placing
from meshcut.data.reading import Through
from meshcut.data.schedules import as_feed
from meshcut.errors import BadInput
from meshcut.frontend.torch.batches.datasets import as_batch_function, one_pass
from meshcut.frontend.torch.batches.delivery import Batches
from meshcut.frontend.torch.calls import TorchDialect
from meshcut.frontend.torch.eager import EagerPyTorch
from meshcut.frontend.torch.exports.describe import describe_folder, require_same_folder
from meshcut.frontend.torch.exports.preprocessing import Preprocessing
from meshcut.frontend.torch.recording.program import Program
from meshcut.frontend.torch.recording.recorded_run import DataCheck, RecordedRun
from meshcut.frontend.torch.recording.scheduled import SCHEDULED
from meshcut.frontend.torch.recording.skipped_steps import STATE_OF_PYTHON
from meshcut.frontend.torch.recording.unmade import flags_for
from meshcut.frontend.torch.recording.wall import Wall
from meshcut.frontend.torch.state.seeds import SeedsOfJob
from meshcut.frontend.torch.tracing.session import Code
from meshcut.job import Job
from meshcut.job.definition import require_evaluations
from meshcut.job.evaluation import Evaluation, Pass
from meshcut.job.frontend import Frontend
from meshcut.job.model_folder import ModelFolder
from meshcut.job.saved_leaves import STEPS, is_after_first_step, saved_leaves
from meshcut.job.user_code import user_code
from meshcut.system.garbage import without_garbage_collection

logger = logging.getLogger(__name__)

T = TypeVar("T")
_LEFT_OUT = "Each step sets %s anew, and nothing reads that, so it is neither computed nor saved. A buffer would be."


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
    # It saves running the step's Python for each batch and each call, which takes about 13 ms a layer. It is off
    # since a variable that changes would then be ignored, as under `jax.jit`. Turn it on for steps that are shorter
    # than that, or under `meshcut.open`, once the job has run without it (journal/pytorch-tape.md).
    pure: bool = False,
    **options: Any,
) -> Job:
    """Returns a job that means the same as this loop, on any mesh, but for the bits of its random numbers:

        model, optimizer = make()
        scheduler = schedule(optimizer)
        for n in range(steps):
            metrics = step(model, optimizer, meshcut.torch.deliver(batch(n)))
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
        pure: Declares that nothing but the state and the batch's arrays and numbers changes what the step, the
            evaluations and called functions compute. Only the first batches are then checked.
        options: Other fields of `meshcut.Job`, such as `state_rules` and `memory_per_device`.
    """
    for name, function in (("make", make), ("step", step), ("schedule", schedule), ("evaluate", evaluate)):
        if not callable(function) and (function is not None or name in ("make", "step")):
            raise BadInput(f"The job's `{name}` is a {type(function).__name__}. Make it a function.")
    make_batch = as_feed(as_batch_function(batch, batch_size, shuffle, "batch"))
    batch_size = batch_size.get(0) if isinstance(batch_size, Mapping) else batch_size
    make_eval_batch = None if eval_batch is None else as_batch_function(eval_batch, batch_size, False, "eval_batch")
    require_evaluations(evaluations or {})
    if batch_rules and schedule:
        batch_rules = {f"^{SCHEDULED}": PartitionSpec(), **batch_rules}
    options = {"shape_changes": getattr(make_batch, "shape_changes", ()), **options}
    preprocessing = Preprocessing(tokenizer, {"code": (make, step, batch)})
    seeds = SeedsOfJob()

    def translated() -> Job:
        it = _Translation(Code(make, step, schedule, evaluate), preprocessing, seeds, pure)
        eval_batches = Batches(make_eval_batch, "eval_batch") if make_eval_batch else None
        if evaluate and eval_batches:
            it.evaluations["evaluate"] = evaluate, eval_batches
        sets = {name: it.add_evaluation(name, each) for name, each in (evaluations or {}).items()}
        original = EagerPyTorch(it.code, Batches(make_batch, "batch"), it.evaluations, lambda: it.program(0).dtypes)

        def for_shapes(number: int) -> Job:
            program = partial(it.program, number)
            frontend = Frontend(
                init_reading=lambda key, read: program().init(key, read),
                original=original,
                model_folder=it.model_folder,
                dialect=TorchDialect(lambda: it.wall),
                for_shapes=lambda _, later: for_shapes(later),
                prepare_batches=it.prepare_batches,
                read_data=it.read_data,
                confirm_step=lambda step: it.wall.confirm_step(step),
                may_leave_notes=lambda step: it.wall.may_leave_notes(step),
                afresh=lambda given: _afresh(given, first, translated()) if it.is_recorded else given,
                seeds=lambda: it.wall.recorded_run.seeds,
            )
            return Job(
                mesh,
                init=lambda key: program().init(key, lambda path, name, like: jnp.zeros(like.shape, like.dtype)),
                batch=Through(make_batch, it.batch),
                step=lambda state, batch: it.program_for(number, "step", batch).step(state, batch),
                evaluate=partial(it.evaluate, number, "evaluate") if evaluate else None,
                eval_batch=(lambda n: it.wall.evaluation_batch("evaluate", n, n)) if eval_batches else None,
                evaluations={name: for_number(number) for name, for_number in sets.items()},
                batch_rules=batch_rules or {},
                frontend=frontend,
                **{"decode": getattr(tokenizer, "decode", None), **options},
            )

        first: Job = for_shapes(0)
        it.shapes += [Batches(make_batch, "batch", number) for number in (0, *first.shape_changes)]
        return first

    return translated()


def _afresh(given: Job, first: Job, fresh: Job) -> Job:
    """Returns a copy of the job `first` with the functions of a `fresh` one, unless the user has replaced any."""
    names = [name for name, value in vars(first).items() if callable(value)] + ["frontend", "evaluations"]
    if any(getattr(given, name) is not getattr(first, name) for name in names):
        return given
    return replace(given, **{name: getattr(fresh, name) for name in names})


@dataclass(frozen=True, eq=False)
class _OfProgram(Evaluation):
    """An evaluation of a program's state. The number of its batches is not known before `make` has run."""

    given: Callable[[], Pass] = field(kw_only=True)

    def _whole_pass(self) -> Pass:
        return self.given()._replace(batch=self.data)


class _Translation:
    """Records the user's code when it is first needed."""

    def __init__(self, code: Code, tokenizer: Preprocessing, seeds: SeedsOfJob, is_pure: bool) -> None:
        self.code, self._tokenizer, self._seeds = code, tokenizer, seeds
        self._is_pure, self.shapes = is_pure, list[Batches]()
        """The batch function, once for each of its shapes."""
        self.evaluations: dict[str, tuple[Callable[[Any, Any], Any], Batches]] = {}
        self._check: DataCheck | None = None
        self._programs: dict[tuple[int, tuple[str, ...]], Program] = {}

    def add_evaluation(self, name: str, given: Evaluation) -> Callable[[int], Evaluation]:
        """Adds an evaluation of the model. It returns a function that makes one of the state, given a `program`'s."""
        whole, doing = one_pass(given, name), f'reading the data of the evaluation "{name}"'

        def given_pass() -> Pass:
            with user_code(doing, remedy=""):
                return whole()

        make = given.data if inspect.isroutine(given.data) else lambda number: whole().batch(number)
        function = SET_PREFIX + name
        self.evaluations[function] = given.evaluate, Batches(make, f"{name}'s batch", is_numbered=True)

        def batch(number: int) -> Any:
            return self.wall.evaluation_batch(function, number, steps=1)

        read_pass = partial(self.read_data, given_pass)
        return lambda number: _OfProgram(partial(self.evaluate, number, function), batch, given=read_pass)

    def evaluate(self, number: int, function: str, state: Any, batch: Any) -> Any:
        return self.program_for(number, function, batch).evaluate(function, state, batch)

    def program_for(self, number: int, function: str, batch: Mapping[str, Any]) -> Program:
        """Returns the `program`, with one of its functions recorded again if that gets a batch of other shapes."""
        program = self.program(number)
        if not (shapes := self.wall.batches_of(number, function).other_shapes(batch)):
            return program
        saved = saved_leaves()
        flags = self._flags(saved) if saved else ()
        with jax.core.eval_context(), without_garbage_collection():
            run = self.wall.with_shapes(flags, number, function, shapes, not is_after_first_step())
            reshaped = self._program(number, flags).reshaped(run, number, function, saved)
            require_same_folder(self.wall, program, reshaped)
            return reshaped

    def program(self, number: int) -> Program:
        """Returns the program for the shapes of a batch, and for the state that the run goes on from."""
        saved = saved_leaves()
        return self._program(number, self._flags(saved) if saved else ()).sharing_counters(saved)

    def _program(self, number: int, flags: tuple[str, ...]) -> Program:
        if (number, flags) not in self._programs:
            with jax.core.eval_context(), without_garbage_collection(), placing.for_shapes():
                if not self._programs:
                    self.wall.probe(self.shapes[0])
                self._programs[number, flags] = program = Program(self.wall.with_flags(flags), number)
                if len(self._programs) == 1 and program.left_out:
                    logger.warning(_LEFT_OUT, textwrap.shorten(", ".join(program.left_out), 300))
        return self._programs[number, flags]

    def _flags(self, saved: frozenset[str]) -> tuple[str, ...]:
        """Returns the flags for the leaves that a saved state lacks, and that `init` cannot give it (unmade.py)."""
        missing, lazy = self._program(0, ()).missing_from(saved), self._program(0, ()).lazy
        if STEPS not in saved:
            if loaded := sorted(lazy - missing):
                raise BadInput(
                    f"The weights have {loaded[0]}, but not {min(lazy & missing, default=STEPS)}. So the first step "
                    "would make it anew. Load all that the run exports, or only ^params/. To go on with a part of the "
                    "rest, use --fork-from and --allow-change state."
                )
            return ()
        made = self.wall.recorded_run.recorder.made.state.keys()
        guarded = self.wall.guarded(missing) if missing & made else set()
        return flags_for(guarded | (missing - made - {STATE_OF_PYTHON}) if guarded or missing & lazy else (), saved)

    @cached_property
    def wall(self) -> Wall:
        """What the host's code runs behind. It has to know the step, so a batch loader records that too."""
        with jax.core.eval_context(), without_garbage_collection(), placing.for_shapes():
            recorded_run = RecordedRun(self.code, self.shapes, self.evaluations, self._seeds.before_make(), self._check)
            return Wall(recorded_run, self.evaluations, self._is_pure)

    @property
    def is_recorded(self) -> bool:
        return "wall" in vars(self)

    def prepare_batches(self, check: DataCheck | None = None) -> None:
        self._check = check
        _ = self.wall

    def read_data(self, read: Callable[[], T]) -> T:
        return self.wall.as_batch(self.shapes[0], 0, read)

    def batch(self, step: int) -> dict[str, Any]:
        return self.wall.batch(step)

    def model_folder(self) -> ModelFolder:
        return describe_folder(self.wall, self.program(0), self._tokenizer)
