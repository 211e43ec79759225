"""Runs a DataLoader's reads in its number of worker processes, ahead of when they are asked for.

PyTorch's own pool follows one sampler from the start of an epoch. This one does any task, so a resume reads nothing
twice, and a machine reads only its own rows. A task's result must not depend on which worker has done it.
PyTorch's also raises anywhere in this process when a worker dies, even an idle one. So iterables have `InWorker`.
"""

import collections
import contextlib
import gc
import multiprocessing
import multiprocessing.connection
import os
import pickle
import queue
import signal
import sys
import threading
import traceback
import warnings
import weakref
from collections.abc import Callable, Hashable, Iterator, Mapping
from concurrent.futures import Future, ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from typing import Any, TypeVar

import torch
from torch.utils.data import DataLoader
from torch.utils.data._utils import worker as torch_worker

from meshcut.data.seeding import seed_all
from meshcut.errors import DataFault, MeshcutError

_IDLE_S = 60.0
"""Workers end after so long without a task. A command needs them only for its first batches."""
_MOST_PLACES = 64
"""Results are kept for so many ranges of rows, times the batches ahead."""
_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2, signal.SIGCHLD)
_DIED = "A DataLoader's worker has died. If memory or /dev/shm ran out, lower `num_workers`."
_LATE = "A DataLoader's worker took over its timeout of {} s."

T = TypeVar("T")
Task = Callable[..., Any]

_task: Task
"""What this worker does."""


class WorkerDied(MeshcutError):
    """A worker has gone. Its work can be done again, so this is raised only if its successor dies too."""


def _with_second_try(work: Callable[[], T]) -> T:
    with contextlib.suppress(WorkerDied):
        return work()
    return work()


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
            return _with_second_try(lambda: [*map(self._result, [self._submit(*arguments) for arguments in tasks])])

    def run_ahead(self, key: Hashable, wanted: Mapping[Hashable, Callable[[], tuple[Any, ...]]]) -> Any:
        """Begins those of some tasks that have not been begun, and returns the result of the one with this key."""
        with self._own_lock():
            return _with_second_try(lambda: self._run_ahead(key, wanted))

    def _run_ahead(self, key: Hashable, wanted: Mapping[Hashable, Callable[[], tuple[Any, ...]]]) -> Any:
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
            raise MeshcutError(_LATE.format(self._loader.timeout)) from None

    def _lost(self) -> MeshcutError:
        self.close()
        return WorkerDied(_DIED)

    def _submit(self, *arguments: Any) -> Future[Any]:
        self._was_used = True
        try:
            if self._pool:
                return self._pool.submit(_do, *arguments)
            with _forking():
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


class InWorker(Iterator[Any]):
    """Yields what a function yields in a worker, which runs a few items ahead. Dropping this ends the worker."""

    def __init__(self, loader: DataLoader[Any], number: int, seed: int, dataset: Any, items: Task) -> None:
        context, self._timeout = multiprocessing.get_context("fork"), loader.timeout or None
        self._pipe, sending = context.Pipe(duplex=False)
        process = context.Process(target=_send_all, args=(sending, loader, number, seed, dataset, items), daemon=True)
        with sending, _forking():
            process.start()
        weakref.finalize(self, _end, process, os.getpid())

    def __next__(self) -> Any:
        if not self._pipe.poll(self._timeout):
            raise MeshcutError(_LATE.format(self._timeout))
        try:
            item, error = pickle.loads(self._pipe.recv_bytes())
        except (EOFError, OSError):
            raise WorkerDied(_DIED) from None
        if error:
            raise error
        return item


def _end(process: multiprocessing.process.BaseProcess, owner: int) -> None:
    if owner == os.getpid():
        process.kill()
        process.join()


def _send_all(pipe: Any, loader: DataLoader[Any], number: int, seed: int, dataset: Any, items: Task) -> None:
    """The last message has an error, which is StopIteration if all has gone well."""
    _become_worker(loader, number, seed, dataset)
    ready: queue.Queue[bytes] = queue.Queue(loader.prefetch_factor or 1)

    def send() -> None:
        with contextlib.suppress(OSError):
            while True:
                pipe.send_bytes(ready.get())

    sender = threading.Thread(target=send, daemon=True)
    sender.start()
    try:
        if loader.worker_init_fn:
            loader.worker_init_fn(number)
        for item in items():
            ready.put(pickle.dumps((item, None)))
        ready.put(pickle.dumps((None, StopIteration())))
    except Exception as error:
        text = f"In a DataLoader's worker, {type(error).__name__}: {error}\n{traceback.format_exc(-3)}"
        ready.put(pickle.dumps((None, DataFault(str(error)) if isinstance(error, DataFault) else RuntimeError(text))))
    sender.join()  # The worker stays until it is ended, so that all of that is sent.


@contextlib.contextmanager
def _forking() -> Iterator[None]:
    """A signal waits until the worker has dropped this process's handlers."""
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, _SIGNALS)
    try:
        with warnings.catch_warnings():  # JAX warns of every fork, and the workers are the user's own choice.
            warnings.filterwarnings("ignore", r".*fork\(\)")
            yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def _become_worker(loader: DataLoader[Any], number: int, seed: int, dataset: Any) -> None:
    gc.freeze()  # The parent's garbage may include iterators whose threads this process lacks.
    signal.set_wakeup_fd(-1)
    for each in _SIGNALS:  # Only the parent decides what a stop means. Its workers end with it.
        signal.signal(each, signal.SIG_DFL if each in (signal.SIGTERM, signal.SIGCHLD) else signal.SIG_IGN)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _SIGNALS)
    sys.excepthook = lambda *_: None  # Errors go to the parent. This would show only that it has left in mid-message.
    threading.Thread(target=_end_with_parent, daemon=True).start()
    torch.set_num_threads(1)
    seed_all(seed)
    # PyTorch has no public way to set what `get_worker_info` returns.
    torch_worker._worker_info = torch_worker.WorkerInfo(
        id=number, num_workers=loader.num_workers, seed=seed, dataset=dataset
    )


def _begin(loader: DataLoader[Any], task: Task, started: Any) -> None:
    global _task
    with started.get_lock():
        number, started.value = started.value, started.value + 1
    _become_worker(loader, number, 0, loader.dataset)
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
