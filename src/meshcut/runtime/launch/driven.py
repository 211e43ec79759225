"""Starts a run that this process drives, and supervises it from a thread. `meshcut.open` is built on this.

The run is the one that `train` would start, with no last step, and with a caller's service for its orders.
"""

import contextlib
import contextvars
import dataclasses
import queue
import signal
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from functools import partial
from typing import Any

from msgspec import UNSET

from meshcut.errors import BadInput, MeshcutError
from meshcut.runtime.history.events import Event, Observer
from meshcut.runtime.launch.reporter import Reporter
from meshcut.runtime.launch.request import Cluster, Training
from meshcut.runtime.launch.result import TrainResult
from meshcut.runtime.launch.train import conclude, launch, located
from meshcut.runtime.loader.parcels import Answer, Parcels
from meshcut.runtime.os.addresses import open_side_listener
from meshcut.runtime.os.supervisor import Interrupted, Signals
from meshcut.runtime.protocol.caller import Commit, Reply, Request, Settle
from meshcut.runtime.protocol.calls import NO_LAST_STEP
from meshcut.runtime.services.caller import CallerService
from meshcut.system.stop_signals import deferring_ctrl_c

LOOK_EVERY_S = 0.5


class DrivenRun:
    """A run and its caller. Only one thread may use it at a time, and it must be closed."""

    def __init__(
        self, training: Training, cluster: Cluster | None, own: Sequence[Observer], users: Sequence[Observer]
    ) -> None:
        """Meshcut's `own` observers are told of each event at once. The `users` are told inside these methods."""
        training, cluster = located(training, cluster)
        _check_drivable(training, cluster)
        self._observers_error: BaseException | None = None
        self._observing_thread: int | None = None
        told = [*(partial(self._observe, each) for each in own), *(partial(self._pass_on, each) for each in users)]
        self._signals, reporter = Signals(), Reporter(told, time.time(), has_standbys=False)
        self._errands = reporter.errands
        self._result: TrainResult | BaseException | None = None
        supervise = partial(contextvars.copy_context().run, self._supervise)
        self._supervisor = threading.Thread(target=supervise, name="meshcut-supervisor", daemon=True)
        with contextlib.ExitStack() as stack:
            listener = stack.enter_context(open_side_listener(cluster.listen, cluster.ports))
            training = dataclasses.replace(training, steps=NO_LAST_STEP, caller_port=listener.getsockname()[1])
            launched = launch(training, cluster, reporter, self._signals, stack)
            assert not isinstance(launched, TrainResult)
            self._launched, self.prepared = launched, launched.prepared
            if decode := reporter.decode:
                reporter.decode = lambda tokens: self._errands.submit(partial(decode, tokens)).result()
            assert self.prepared.additions
            self.additions = self.prepared.additions.own
            self._service = CallerService(listener, launched.secret, Parcels(self.additions.bundle_with))
            stack.callback(self._service.close)
            self._supervisor.start()
            stack.callback(self._abandon)
            self.ask(Settle())
            self._stack = stack.pop_all()

    @property
    def steps_done(self) -> int:
        """The number of steps that have been answered, with those of the commit that the run began at."""
        return self._service.machine.steps_done

    @property
    def is_in_observer(self) -> bool:
        """Whether this thread is inside an observer or the recheck's `batch`, and so inside one of these methods."""
        return self._observing_thread == threading.get_ident()

    def raise_observers_error(self) -> None:
        """Raises the first exception of any observer since the last call."""
        if error := self._observers_error:
            self._observers_error = None
            raise error

    def ask(self, request: Request) -> Answer:
        """Waits for a request's answer. If that is interrupted, the request is still carried out."""
        return self.begin(request)()

    def begin(self, request: Request) -> Callable[[], Answer]:
        """Passes on a request, and returns what waits for its answer. That may be called once, or never."""
        return partial(self._answer, request, self._service.ask(request))

    def _answer(self, request: Request, replies: "queue.Queue[Any]") -> Answer:
        while True:
            while (reply := self._await(replies)) is None:
                pass
            if isinstance(reply, BaseException) or not _is_lost(reply):
                return self._unwrap(reply)
            replies = self._service.ask(request)  # Only leaves of the state can be lost, and they are still there.

    def close(self, is_patient: bool = True) -> TrainResult:
        """Commits the steps so far, and ends the run.

        If `is_patient`, it waits for missing machines and for the check of the earlier batches, as `train` does.
        Otherwise it leaves that check to the next resume, and waits for machines and storage up to the stall limit.
        """
        with self._stack:
            if is_patient:
                self.ask(Commit())
                self._service.end()
            else:
                self._commit_if_possible()
                self._signals.received = signal.SIGTERM
            self._join()
        if isinstance(self._result, BaseException):
            raise self._result
        assert self._result
        return dataclasses.replace(self._result, stopped_by=None)

    def _commit_if_possible(self) -> None:
        replies, idle_s, is_stuck = self._service.ask(Commit(is_impatient=True)), 0.0, False
        while idle_s < self.prepared.policy.stall_limit_s:
            began_at = time.monotonic()
            if (reply := self._await(replies)) is not None:
                self._unwrap(reply)
                return
            standing = self._service.machine.standing
            is_stuck = standing is not None and standing.is_storage_stuck
            idle_s += 0.0 if standing and standing.generation and not is_stuck else time.monotonic() - began_at
        why = "the storage has not answered" if is_stuck else "the mesh has not been whole"
        raise MeshcutError(f"Step {self.steps_done} was not committed: {why} for {idle_s:g} s.")

    def _await(self, replies: "queue.Queue[Any]") -> Reply | BaseException | None:
        """Runs the user's code that is due, and waits briefly for a reply or for more."""
        self._errands.on_submit = partial(replies.put, None)
        self._run_errands()
        reply = None
        with contextlib.suppress(queue.Empty):  # A signal that the kernel gives to another thread ends no wait.
            reply = replies.get(timeout=LOOK_EVERY_S)
            while reply is None:
                reply = replies.get_nowait()
        if reply is not None:
            self._errands.on_submit = lambda: None
        return reply

    def _run_errands(self) -> None:
        if self._errands.has_any:
            self._observing_thread = threading.get_ident()
            try:
                with deferring_ctrl_c():
                    self._errands.run_waiting()
            finally:
                self._observing_thread = None

    def _join(self) -> None:
        while self._supervisor.is_alive():
            self._run_errands()
            self._supervisor.join(0.002)
        self._run_errands()

    def _unwrap(self, reply: Reply | BaseException) -> Answer:
        if isinstance(reply, BaseException):
            raise reply
        results = {ranks: x.result() if isinstance(x, Future) else x for ranks, x in reply.results.items()}
        return self._service.parcels.assemble(reply.order, results) if reply.order else Answer([], 0, 0)

    def _pass_on(self, observer: Observer, event: Event) -> None:
        if self._supervisor.ident:
            self._errands.submit(partial(self._observe, observer, event))
        else:
            observer(event)

    def _observe(self, observer: Observer, event: Event) -> None:
        """Keeps an observer's exception for the caller's next method. The present one is to take effect."""
        try:
            observer(event)
        except Exception as error:
            if not self._supervisor.ident:
                raise  # The run is still being opened.
            self._observers_error = self._observers_error or error

    def _supervise(self) -> None:
        try:
            self._result = conclude(self._launched)
        except Interrupted:
            pass
        except BaseException as error:
            self._service.fail(error)
            self._result = error
        self._service.fail(MeshcutError("The run has ended. Open it again to go on from its latest commit."))

    def _abandon(self) -> None:
        self._signals.is_abandoned = True
        while self._supervisor.is_alive():  # It may be waiting for the job's `decode`.
            self._errands.cancel_waiting()
            self._supervisor.join(0.01)


def _is_lost(reply: Reply) -> bool:
    """Waits for the results that are still on their way, and tells whether any has failed to arrive."""
    return any(isinstance(each.exception(), OSError) for each in reply.results.values() if isinstance(each, Future))


def _check_drivable(training: Training, cluster: Cluster) -> None:
    if cluster.has_standbys:
        raise BadInput(
            "A standby coordinator could not go on without your loop, so `open` takes only one. "
            "If its machine is lost, start your program again on another."
        )
    if training.eval_every not in (UNSET, None):
        raise BadInput("`open` runs only what you ask for. Leave out eval_every, and evaluate with run.call.")
    if training.min_workers not in (UNSET, None) or training.meshes_from:
        raise BadInput("`open` plans your functions for one mesh. Leave out min_workers and meshes_from.")
    if training.from_step is not None:
        step = training.from_step
        raise BadInput(f"`open` goes on from the latest commit. First run `train --from-step {step} --steps {step}`.")
