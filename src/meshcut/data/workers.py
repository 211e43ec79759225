"""Runs a DataLoader's reads in its number of worker processes, ahead of when they are asked for.

PyTorch's own pool follows one sampler from the start of an epoch. This one does any task, so a resume reads nothing
twice, and a machine reads only its own rows. A task's result must not depend on which worker has done it.
"""

import collections
import gc
import multiprocessing
import multiprocessing.connection
import os
import signal
import threading
import warnings
import weakref
from collections.abc import Callable, Hashable, Mapping
from concurrent.futures import Future, ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from typing import Any

import torch
from torch.utils.data import DataLoader
from torch.utils.data._utils import worker as torch_worker

from meshcut.errors import DataFault, MeshcutError

_IDLE_S = 60.0
"""Workers end after so long without a task. A command needs them only for its first batches."""
_MOST_PLACES = 64
"""Results are kept for so many ranges of rows, times the batches ahead."""

Task = Callable[..., Any]

_task: Task
"""What this worker does."""


class Workers:
    """Calls one function in other processes, which start when they are first needed."""

    def __init__(self, loader: DataLoader[Any], task: Task) -> None:
        self._loader, self._task = loader, task
        self.count = loader.num_workers
        self.batches_ahead = self.count * (loader.prefetch_factor or 1)
        self._pool: ProcessPoolExecutor | None = None
        self._owner, self._lock, self._was_used = os.getpid(), threading.RLock(), False
        self._ahead: collections.OrderedDict[Hashable, Future[Any]] = collections.OrderedDict()

    def run(self, tasks: list[tuple[Any, ...]]) -> list[Any]:
        """Returns the results for these arguments, side by side."""
        with self._own_lock():
            return [self._result(future) for future in [self._submit(*arguments) for arguments in tasks]]

    def run_ahead(self, key: Hashable, wanted: Mapping[Hashable, Callable[[], tuple[Any, ...]]]) -> Any:
        """Begins those of some tasks that have not been begun, and returns the result of the one with this key."""
        with self._own_lock():
            for each, arguments in wanted.items():
                if each in self._ahead:
                    continue
                try:
                    given = arguments()
                except DataFault:
                    if each == key:
                        raise
                    break  # It comes again if the run gets so far.
                self._ahead[each] = self._submit(*given)
            future = self._ahead.pop(key)
            while len(self._ahead) > _MOST_PLACES * self.batches_ahead:
                self._ahead.popitem(last=False)[1].cancel()
            return self._result(future)

    def close(self) -> None:
        """Ends the workers. The next task starts others."""
        pool, self._pool = self._pool, None
        self._ahead.clear()
        if pool:
            for process in list(pool._processes.values()):  # One may be stuck in a task that nobody wants.
                process.kill()
            pool.shutdown(cancel_futures=True)

    def _own_lock(self) -> threading.RLock:
        if self._owner != os.getpid():  # The workers are those of the process that this one was forked from.
            self._owner, self._lock, self._pool = os.getpid(), threading.RLock(), None
            self._ahead.clear()
        return self._lock

    def _result(self, future: Future[Any]) -> Any:
        try:
            return future.result(self._loader.timeout or None)
        except BrokenProcessPool:
            raise self._lost() from None
        except TimeoutError:
            if future.done():
                raise
            self.close()
            raise MeshcutError(f"A DataLoader's worker took over its timeout of {self._loader.timeout} s.") from None

    def _lost(self) -> MeshcutError:
        self.close()
        return MeshcutError("A DataLoader's worker has died. If memory or /dev/shm ran out, lower `num_workers`.")

    def _submit(self, *arguments: Any) -> Future[Any]:
        self._was_used = True
        try:
            if self._pool:
                return self._pool.submit(_do, *arguments)
            with warnings.catch_warnings():  # JAX warns of every fork, and the workers are the user's own choice.
                warnings.filterwarnings("ignore", r".*fork\(\)")
                self._pool = self._start()
                return self._pool.submit(_do, *arguments)
        except BrokenProcessPool:
            raise self._lost() from None

    def _start(self) -> ProcessPoolExecutor:
        """A job's file is no module that a fresh process could import, so workers are always forked."""
        context = multiprocessing.get_context("fork")
        pool = ProcessPoolExecutor(self.count, context, _begin, (self._loader, self._task, context.Value("i")))
        _close_when_idle(weakref.ref(self), weakref.ref(pool))
        return pool


def _close_when_idle(owner: "weakref.ref[Workers]", pool: "weakref.ref[ProcessPoolExecutor]") -> None:
    def check() -> None:
        workers = owner()
        if workers:
            with workers._lock:
                if workers._pool is None or workers._pool is not pool():
                    return
                if not workers._was_used:
                    return workers.close()
                workers._was_used = False
            _close_when_idle(owner, pool)

    timer = threading.Timer(_IDLE_S, check)
    timer.daemon = True
    timer.start()


def become_worker(number: int, count: int, seed: int, dataset: Any) -> None:
    """Sets what `get_worker_info` returns, for which PyTorch has no public function."""
    gc.freeze()  # The parent's garbage may include other workers, which are not this process's to end.
    torch_worker._worker_info = torch_worker.WorkerInfo(id=number, num_workers=count, seed=seed, dataset=dataset)


def _begin(loader: DataLoader[Any], task: Task, started: Any) -> None:
    global _task
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.set_wakeup_fd(-1)
    threading.Thread(target=_end_with_parent, daemon=True).start()
    torch.set_num_threads(1)
    with started.get_lock():
        number, started.value = started.value, started.value + 1
    become_worker(number, loader.num_workers, 0, loader.dataset)
    _task = task
    if loader.worker_init_fn:
        try:
            loader.worker_init_fn(number)
        except Exception as error:
            _task = _failing(error)


def _failing(error: Exception) -> Task:
    def fail(*_: Any) -> None:
        raise error

    return fail


def _end_with_parent() -> None:
    parent = multiprocessing.parent_process()
    assert parent
    multiprocessing.connection.wait([parent.sentinel])
    os._exit(0)


def _do(*arguments: Any) -> Any:
    return _task(*arguments)
