"""Defines `meshcut.open`, and the run that it returns."""

import atexit
import contextlib
import functools
import os
import sys
import threading
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Self

import jax
import numpy as np
from msgspec.structs import replace

from meshcut import runtime
from meshcut.api.opening.functions import Functions, as_pytree, title_of
from meshcut.api.opening.interrupts import leaving_on_sigterm
from meshcut.api.opening.jax_dialect import JaxDialect
from meshcut.api.opening.weights import Group, groups_of, published
from meshcut.api.training import Request
from meshcut.backends.executable import Leaf
from meshcut.data.reading import Interleaved
from meshcut.errors import BadInput, MeshcutError
from meshcut.frontend.jax.retracing import with_checked_batches
from meshcut.ir.keys import to_stored
from meshcut.job import hashing
from meshcut.job.calls import Arguments
from meshcut.job.hashes import Parts
from meshcut.job.target_devices import on_host
from meshcut.job.user_code import user_code
from meshcut.job.weights import Patterns
from meshcut.report.monitor import Monitor
from meshcut.report.progress import Notices
from meshcut.report.run_metrics import RunMetrics
from meshcut.runtime.history.events import Observer
from meshcut.runtime.launch.driven import DrivenRun
from meshcut.runtime.loader import unseen_errors
from meshcut.runtime.loader.additions import function_for
from meshcut.runtime.loader.parcels import Answer
from meshcut.runtime.protocol import caller
from meshcut.runtime.protocol.batch_hashes import BatchHashes
from meshcut.runtime.services.caller import HashedBatch
from meshcut.storage.kinds import refuse_url
from meshcut.system.stop_signals import deferring_ctrl_c

_OWN_BATCH: Any = object()
_GROUPS_AHEAD = 3
"""The workers write one group of weights while another travels and the caller unpacks a third."""


def open(
    job: Any,
    mesh: Mapping[str, int] | None = None,
    *,
    run_dir: str | Path,
    devices: int | None = None,
    settings: Mapping[str, str] | None = None,
    cluster: runtime.Cluster | None = None,
    observers: Sequence[Observer] | None = None,
    tensorboard: str | Path | None = None,
    wandb: str | None = None,
    metrics_port: str | int | None = None,
    **options: Any,
) -> "Run":
    """Starts a job's workers for a loop of your own. If `run_dir` has a commit, the run goes on from it.

        with meshcut.open(job, run_dir="runs/a") as run:
            while run.steps_done < 1000:
                run.step(score(run.call(generate, prompts)))

    The arguments are those of `meshcut.train`. A job's file is imported into this process, once, as Python imports any.
    `observers` are called on your thread, inside the run's methods. By default, only failures and waits are printed.
    """
    refuse_url(tensorboard or "")
    if "trace" in options:
        raise BadInput("`open` takes no trace. Use `meshcut.train` for one of the step.")
    if "steps" in options:
        raise BadInput("`open` takes no number of steps. Loop until run.steps_done has reached it.")
    figures = RunMetrics(last_step=0)
    with contextlib.ExitStack() as stack:
        monitor = stack.enter_context(Monitor(figures, False, tensorboard, metrics_port, wandb))
        request = Request.of(job, mesh, devices, settings, 0, run_dir, cluster, options)
        training = request.training(monitor.say, is_imported=True)
        own: list[Observer] = [monitor, Notices(figures)] if observers is None else [monitor]
        return Run(DrivenRun(training, cluster, own, observers or ()), stack.pop_all())


class Run:
    """An open run. A failure of any worker or machine is recovered inside the method that it interrupts.

    Any thread may use it, and they take turns. A method that Ctrl-C interrupts still takes effect, unless
    a second Ctrl-C interrupts the job's `batch`.
    """

    def __init__(self, driven: DrivenRun, stack: contextlib.ExitStack) -> None:
        self.result: runtime.TrainResult | None = None
        """Once the run is closed, its last commit, its digest and its figures."""
        self._driven, self._stack, self._pid = driven, stack, os.getpid()
        self._turn, self._is_open, self._is_settled = threading.RLock(), True, True
        self._additions = driven.additions
        self._job, self._bundle = self._additions.job, self._additions.bundle
        self._dialect = self._job.frontend.dialect or JaxDialect(self._job)
        stack.enter_context(self._dialect.opened())
        self._functions = Functions(self._additions)
        self._owed: caller.Step | None = None
        self._is_exiting = False
        """Whether SIGTERM has interrupted a request, which then need not wait for machines that are gone."""
        self._checked_job = with_checked_batches(self._job)
        self._reading = Interleaved(self._checked_job.batch, driven.prepared.cursors.now, driven.steps_done)
        atexit.register(self._close_after)
        stack.callback(atexit.unregister, self._close_after)

    @property
    def steps_done(self) -> int:
        """The number of steps that the state has had, with those from before the run was opened."""
        # An observer or the job's `batch` may ask while another thread's method waits for it.
        if not (self._is_settled or self._driven.is_in_observer) and self._turn.acquire(blocking=False):
            try:
                if self._is_open and not self._is_settled:
                    with contextlib.suppress(MeshcutError):
                        self._take_owed_step()
                        self._ask(caller.Settle(is_impatient=self._is_exiting))
            finally:
                self._turn.release()
        return self._driven.steps_done

    @property
    def peak_bytes(self) -> int:
        """The bound on a worker's memory that the cap applies to, with the functions and shapes so far."""
        return self._additions.bounds["peak_bytes"]

    @property
    def process_bytes(self) -> int:
        """The same for a worker's resident memory."""
        return self._additions.bounds["process_bytes"]

    def step(self, batch: Any = _OWN_BATCH) -> Any:
        """Takes one step, on this batch or else on the job's own, and returns its metrics.

        A batch of new shapes is compiled for first. If that raises DoesNotFit or BadInput, the run can go on.
        """
        with self._using():
            step = self.steps_done
            if batch is not _OWN_BATCH:
                request = self._compiled(self._request_for(self._dialect.batch(batch, step)))
                self._reading.note_given(step)
                answer = self._ask(request)
            else:
                request, answer = self._take_own_step(step)
            return as_pytree(self._additions.metric_shapes[request.function], answer.arrays)

    def call(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        """Returns `function(state, *args, **kwargs)`, computed on the workers. The state stays as it is.

        For a PyTorch job, the function takes the model in place of the state. It is planned and certified at its first
        call with each signature, and again if it computes something else by then. If it raises DoesNotFit or BadInput,
        the run can go on.
        """
        if not callable(function):
            raise BadInput(f"run.call was given a {type(function).__name__}. Give a function of the state.")
        with self._using():
            result: Any = self._dialect.arguments(args, kwargs, title_of(function), self.steps_done)
            while isinstance(result, Arguments):
                result = result.go_on(function, self._call(function, result))
            return result

    def _call(self, function: Callable[..., Any], arguments: Arguments) -> Any:
        def begin(name: str) -> Callable[[], Answer]:
            leaves = self._additions.bundle_with(name).batch_of(name)
            arrays = list(map(_copied, jax.tree.leaves(arguments.arrays), leaves))
            return self._driven.begin(caller.Call(arrays, name))

        # A call changes nothing, so the workers may begin while the function is still being looked at.
        likely = self._functions.begin_call(function, arguments)
        answers = {likely: begin(likely)} if likely else {}
        found = self._functions.find(function, arguments, self.steps_done)
        return found.results((answers.get(found.name) or begin(found.name))().arrays)

    def weights(self, dtype: Any = None, only: Patterns = ()) -> Iterator[tuple[str, Any]]:
        """Yields the name and the whole tensor of each weight, with floats as `dtype`. Nothing is committed.

        The names are those of `export --huggingface`, or for a JAX job those of the state's leaves. `only` has regular
        expressions for them. Take no step before the last tensor has come.
        """
        with self._using():
            arrays = published(self._bundle.state, self._driven.prepared.model_folder, dtype, only)
            return self._weights_after(self.steps_done, groups_of(arrays, self._bundle.state))

    def _weights_after(self, step: int, groups: list[Group]) -> Iterator[tuple[str, Any]]:
        """The next groups travel while the caller uses one."""
        unasked, answers = deque(groups), deque[Callable[[], Answer]]()
        for group in groups:
            with self._using():
                if self.steps_done != step:
                    raise BadInput(f"The run has taken a step while the weights of step {step} were being read.")
                while unasked and len(answers) < _GROUPS_AHEAD:
                    answers.append(self._driven.begin(caller.Call((), unasked.popleft().function)))
                results = answers.popleft()().arrays
            for name, array in group.made_of(results):
                yield name, self._dialect.tensor(array)

    def commit(self) -> int:
        """Saves the state, and returns its step once the commit is durable."""
        with self._using():
            self._ask(caller.Commit())
            return self.steps_done

    def close(self) -> runtime.TrainResult | None:
        """Commits, ends the workers, and returns `result`. Leaving a `with` block does this."""
        self._close(is_patient=True)
        self._driven.raise_observers_error()
        return self.result

    def __enter__(self) -> Self:
        self._stack.enter_context(leaving_on_sigterm())
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        if error is None:
            self.close()
        else:
            self._close_after(error)

    def _close_after(self, error: BaseException | None = None) -> None:
        """Commits the steps that are finished, which no exception can have spoilt, and hides no exception."""
        try:
            self._close(is_patient=False)
        except MeshcutError as failure:
            if failure is not error:
                print(f"meshcut: {failure}", file=sys.stderr)

    def _close(self, is_patient: bool) -> None:
        if self._driven.is_in_observer:
            raise BadInput("An observer cannot close the run, since a method has called it. Do that in your loop.")
        if os.getpid() != self._pid:
            return  # A forked child has a copy of this object, but the workers are its parent's.
        with self._turn, self._stack:
            if self._is_open:
                self._is_open = False
                self.result = self._driven.close(is_patient)

    @contextlib.contextmanager
    def _using(self) -> Iterator[None]:
        if os.getpid() != self._pid:
            raise BadInput("This run was opened by another process. Use it only there.")
        if self._driven.is_in_observer:
            raise BadInput("An observer cannot use the run, since a method has called it. Do that in your loop.")
        with self._turn, on_host():
            if not self._is_open:
                raise BadInput("This run is closed. Open it again to go on from its latest commit.")
            self._driven.raise_observers_error()
            try:
                self._take_owed_step()
                yield
            except MeshcutError as error:
                unseen_errors.drop_shown(self._job.batch, error)
                raise

    def _ask(self, request: caller.Request) -> Answer:
        self._is_settled = False
        try:
            answer = self._driven.ask(request)
        except SystemExit:
            self._is_exiting = True
            raise
        self._is_settled, self._is_exiting = True, False
        return answer

    @functools.cached_property
    def _identity(self) -> Parts:
        return hashing.identify(self._checked_job, ())

    def _take_own_step(self, step: int) -> tuple[caller.Step, Answer]:
        """Makes the job's own batch on this thread, whose settings and locks it may need, and takes its step."""
        unseen_errors.raise_those_before(self._job.batch, step + 1)
        with deferring_ctrl_c():
            self._owed = self._make_step(step)
            self._is_settled = False
        request, self._owed = self._owed, None
        return request, self._ask(self._compiled(request))

    def _make_step(self, step: int) -> caller.Step:
        """Makes, places and hashes the job's own batch, as a loader would."""
        try:
            identity = self._identity
            with user_code(f"running batch({step})", remedy=""), self._reading.batch(step) as made:
                request = self._request_for(self._checked_job.batch(step))
                self._job.frontend.confirm_step(step)
        except BaseException as error:
            if isinstance(error, MeshcutError) and not isinstance(error.__cause__, SystemExit):
                unseen_errors.note(self._job.batch, step, str(error))  # Ctrl-C may take its place.
                raise
            unseen_errors.note(self._job.batch, step, f"batch({step}) was interrupted.")
            if isinstance(error.__cause__, SystemExit):  # SIGTERM has come, and the job is not at fault.
                raise error.__cause__ from None
            raise
        named = {leaf.name: array for leaf, array in zip(self._bundle.batch, request.arguments, strict=True)}
        hashes = BatchHashes(identity | hashing.hash_plain_arrays("batch", named), reached=made.reached())
        return request._replace(arguments=HashedBatch(request.arguments, hashes))

    def _take_owed_step(self) -> None:
        """Takes a step for which Ctrl-C came while its batch was being made."""
        if request := self._owed:
            self._owed = None
            self._ask(self._compiled(request))

    def _request_for(self, batch: Any) -> caller.Step:
        """Returns a step on a copy of a batch, since it may be replayed after the caller has reused its buffers."""
        named, leaves = hashing.arrays_of(batch), self._bundle.batch
        try:
            function = function_for("step", named, leaves, is_first=not self._driven.steps_done)
        except BadInput as problem:
            raise BadInput(f"The step cannot take this batch: {problem}") from None
        arrays = [_copied(named[leaf.name], leaf) for leaf in leaves]
        return caller.Step(arrays, sum(array.nbytes for array in arrays), function)

    def _compiled(self, request: caller.Step) -> caller.Step:
        """Returns a request once the step has been compiled for its shapes."""
        if not self._additions.is_known(request.function):
            self._additions.add_shapes(request.function)
        given = request.arguments
        arrays, hashes = given if isinstance(given, HashedBatch) else (given, BatchHashes({}, is_given=True))
        hashes = replace(hashes, steps=self._additions.to_record(request.function))
        return request._replace(arguments=HashedBatch(arrays, hashes))


def _copied(array: Any, leaf: Leaf) -> np.ndarray:
    return np.array(to_stored(array), leaf.dtype)
