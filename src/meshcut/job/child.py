"""Runs a function in a fresh Python process, so that a job file which is named from Python runs as a script would.

A notebook or a sweep has modules that are stale, or that another job has changed, and libraries that take a name only
once. No process can be made fresh again, so each call gets a new one. It starts from the caller's `Surroundings`.

    caller                           child
    Child.call  ---- the call ---->  runs the function
                <--- callbacks ----  `ask_caller`, which waits for the answer
                <--- warnings and log records
                <--- the result, or the exception

The two ends exchange pickles, over a socket that nobody else can reach.
"""

import contextlib
import gc
import io
import logging
import multiprocessing
import os
import pickle
import signal
import subprocess
import sys
import threading
import traceback
import warnings
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from multiprocessing.connection import Connection, Pipe
from typing import Any, TypeVar

from meshcut.errors import BadInput, MeshcutError
from meshcut.job.jax_settings import JaxSettings, callers_settings, current_jax_settings, set_jax_settings
from meshcut.system.descriptors import process_handle
from meshcut.system.processes import wait_readable
from meshcut.system.stop_signals import STOP_SIGNALS, signals_to_take

T = TypeVar("T")

POLL_S = 0.1
EXIT_PATIENCE_S = 3.0
"""A child gets this long for its exit handlers. A thread of the job's may never end."""


@dataclass(frozen=True)
class Surroundings:
    """What a child takes over from its caller."""

    directory: str
    environment: dict[str, str]
    search_path: list[str]
    arguments: list[str]
    jax_settings: JaxSettings
    log_level: int

    @staticmethod
    def here() -> "Surroundings":
        """Returns this process's, as they are now."""
        return Surroundings(
            os.getcwd(),
            dict(os.environ),
            [str(entry) for entry in sys.path],
            list(sys.argv),
            current_jax_settings(),
            logging.getLogger("meshcut").getEffectiveLevel(),
        )

    def enter(self) -> None:
        """Gives a child those that it was not started with."""
        sys.path[:], sys.argv[:] = self.search_path, self.arguments
        logging.getLogger("meshcut").setLevel(self.log_level)
        callers_settings.update(set_jax_settings(self.jax_settings))


class Signalled(KeyboardInterrupt):
    """Ctrl-C or SIGTERM has ended a child's call. Its argument is the signal's number."""


class Child:
    """The caller's handle on a child. Only one thread may use it at a time."""

    def __init__(self, surroundings: Surroundings, is_fork: bool = False) -> None:
        """A fork is not fresh, but has the objects that cannot be sent."""
        self._owner = os.getpid()
        self._connection, theirs = Pipe()
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)  # They wait until it can handle them.
        try:
            self._process = _Fork(theirs.fileno()) if is_fork else _spawn(theirs.fileno(), surroundings)
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)
            theirs.close()
        self._send(surroundings)

    @property
    def is_alive(self) -> bool:
        """Whether it can take a call. It cannot in a fork of its caller."""
        return os.getpid() == self._owner and not self._connection.closed and self._process.poll() is None

    def call(self, function: Callable[[], T], callbacks: Mapping[str, Callable[..., Any]] = {}) -> T:
        """Calls a function there, and returns its result or raises its exception. If that is interrupted, it ends.

        An exception in a callback unwinds the function, and is then raised here.
        """
        self._send(function)
        failures: list[BaseException] = []
        try:
            while (message := self._receive())[0] not in ("returned", "raised"):
                self._handle(message, callbacks, failures)
        except BaseException:
            self._process.kill()
            self.close()
            raise
        if failures:
            raise failures[0]
        if message[0] == "raised":
            raise message[1] from _InChild(message[2])
        result: T = message[1]
        return result

    @contextlib.contextmanager
    def taking_signals(self) -> Iterator[None]:
        """Leaves the stop signals to the child during the block, if this is the main thread."""
        numbers = signals_to_take()
        previous = {each: signal.signal(each, lambda number, _: self._process.send_signal(number)) for each in numbers}
        try:
            yield
        finally:
            for number, handler in previous.items():
                signal.signal(number, handler)

    def close(self) -> None:
        """Ends the child, and returns once it is gone."""
        if os.getpid() == self._owner and not self._connection.closed:
            self._send(None)
            self._connection.close()
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._process.wait(EXIT_PATIENCE_S)
            self._process.kill()
            self._process.wait()

    def _handle(
        self, message: tuple[Any, ...], callbacks: Mapping[str, Callable[..., Any]], failures: list[BaseException]
    ) -> None:
        match message:
            case "warning", text, category, file, line:
                warnings.warn_explicit(text, category, file, line)
            case "log", record:
                logging.getLogger(record.name).handle(record)
            case "ask", name, arguments:
                try:
                    self._send((True, callbacks[name](*arguments)))
                except BaseException as failure:
                    failures.append(failure)
                    self._send((False, None))

    def _send(self, message: object) -> None:
        data = _pickled(message)
        with contextlib.suppress(OSError):  # `_receive` reports a child that has gone.
            self._connection.send_bytes(data)

    def _receive(self) -> tuple[Any, ...]:
        """A process that the job has forked may hold the socket open, so the child's end is not left to show there."""
        while not self._connection.poll(POLL_S) and self._process.poll() is None:
            pass
        try:
            data = self._connection.recv_bytes() if self._connection.poll() else None
        except (EOFError, OSError):
            data = None
        if data is None:
            code = self._process.wait()
            how = f"exited with code {code}" if code >= 0 else f"was ended by signal {-code}"
            raise MeshcutError(f"The process that ran the job's file {how}. See its output above.")
        message: tuple[Any, ...] = pickle.loads(data)
        return message


def _spawn(descriptor: int, surroundings: Surroundings) -> "subprocess.Popen[bytes]":
    return subprocess.Popen(
        [sys.executable, "-P", "-c", f"import {__name__} as child; child.serve({descriptor})"],
        pass_fds=[descriptor],
        cwd=surroundings.directory,
        env={"OPENBLAS_NUM_THREADS": "1", "PYTHONHASHSEED": "0"} | surroundings.environment | {"JAX_PLATFORMS": "cpu"},
    )


class _Fork:
    """A child that is a copy of this process, with the methods of `Popen` that `Child` uses."""

    is_this_process = False

    def __init__(self, descriptor: int) -> None:
        self._process = multiprocessing.get_context("fork").Process(target=self._run, args=(descriptor,))
        with warnings.catch_warnings(action="ignore"):  # JAX warns of any fork.
            self._process.start()

    def _run(self, descriptor: int) -> None:
        _Fork.is_this_process = True
        serve(descriptor)
        os._exit(0)  # The exit handlers are the caller's.

    def poll(self) -> int | None:
        return self._process.exitcode

    def wait(self, timeout: float | None = None) -> int:
        self._process.join(timeout)
        return self._process.exitcode or 0

    def send_signal(self, number: int) -> None:
        if self._process.pid and self.poll() is None:
            os.kill(self._process.pid, number)

    def kill(self) -> None:
        self._process.kill()


def is_in_fork() -> bool:
    """Tells whether this process is a child that was forked, and so lacks the threads that its libraries had."""
    return _Fork.is_this_process


class _InChild(Exception):
    """Holds the traceback that an exception had in the child."""


class _Pickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, memoryview):
            return memoryview, (value.tobytes(),)
        if isinstance(value, MeshcutError):  # Their constructors take other arguments than their messages.
            return _rebuilt, (type(value), value.args), vars(value)
        if (kind := type(value)).__module__ == "__main__" or "<locals>" in kind.__qualname__:  # No child has it.
            if isinstance(value, str):
                return str, (str.__str__(value),)
            raise BadInput(
                f"A job file runs in a fresh process, which cannot be given a {kind.__name__}. Give a string."
            )
        return NotImplemented


def _rebuilt(kind: type[MeshcutError], arguments: tuple[Any, ...]) -> MeshcutError:
    return kind.__new__(kind, *arguments)


def _pickled(message: object) -> bytes:
    _Pickler(file := io.BytesIO(), pickle.HIGHEST_PROTOCOL).dump(message)
    return file.getvalue()


# The child's side.


class _CallerFailed(BaseException):
    """Unwinds a call whose callback has raised an exception in the caller."""


class _Caller(logging.Handler):
    """The child's handle on its caller, to which it also passes Meshcut's log records and all warnings."""

    def __init__(self, connection: Connection) -> None:
        super().__init__()
        self.connection = connection
        self.is_in_call = False
        self.asking = threading.Lock()
        self._pid, self._sending = os.getpid(), threading.RLock()
        self._show_warning = warnings.showwarning

    def send(self, *message: object) -> None:
        data = _pickled(message)
        with self._sending:
            self.connection.send_bytes(data)

    def emit(self, record: logging.LogRecord) -> None:
        if os.getpid() == self._pid and self.is_in_call:
            fields = vars(record) | {"msg": record.getMessage(), "args": None, "exc_info": None}
            self.send("log", logging.makeLogRecord(fields))

    def warn(self, text: Warning | str, category: type[Warning], file: str, line: int, *rest: Any, **more: Any) -> None:
        """The caller gets the nearest category that it need not import the job's code for."""
        if os.getpid() != self._pid or not self.is_in_call:
            return self._show_warning(text, category, file, line, *rest, **more)
        self.send("warning", str(text), _known_base(category), file, line)

    def on_signal(self, number: int, _: object) -> None:
        if self.is_in_call and os.getpid() == self._pid:
            self.is_in_call = False  # The terminal and the caller may both send it.
            raise Signalled(number)


_caller: _Caller | None = None


def ask_caller(name: str, *arguments: object) -> Any:
    """Returns what one of the call's callbacks makes of these arguments."""
    assert _caller
    with _caller.asking:
        _caller.send("ask", name, arguments)
        has_returned, result = pickle.loads(_caller.connection.recv_bytes())
    if not has_returned:
        raise _CallerFailed
    return result


def serve(descriptor: int) -> None:
    """Runs a child: it answers calls until it is told to end, or until its caller has gone."""
    global _caller
    os.set_inheritable(descriptor, False)
    threading.Thread(target=_die_with, args=(process_handle(os.getppid()),), name="mc-caller", daemon=True).start()
    caller = _caller = _Caller(Connection(descriptor))
    for number in (signal.SIGINT, signal.SIGTERM):  # A run takes SIGHUP only if it has no handler.
        signal.signal(number, caller.on_signal)
    logger = logging.getLogger("meshcut")
    logger.handlers, logger.propagate, warnings.showwarning = [caller], False, caller.warn  # type: ignore[assignment]
    with contextlib.suppress(EOFError, OSError):
        pickle.loads(caller.connection.recv_bytes()).enter()
        while function := pickle.loads(caller.connection.recv_bytes()):
            caller.send(*_outcome_of(function, caller))
    gc.freeze()  # Otherwise Python spends a quarter of a second collecting JAX's objects as it exits.


def _outcome_of(function: Callable[[], object], caller: _Caller) -> tuple[object, ...]:
    try:
        try:
            caller.is_in_call = True
            signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
            return "returned", function()
        finally:
            caller.is_in_call = False
            for stream in filter(None, (sys.stdout, sys.stderr)):
                with contextlib.suppress(OSError, ValueError):
                    stream.flush()
    except BaseException as error:
        return "raised", _portable(error), "\n" + "".join(traceback.format_exception(error))


def _portable(error: BaseException) -> BaseException:
    """Returns the exception, or one with its text if the caller could not unpickle it."""
    with contextlib.suppress(Exception):
        if _known_base(type(error)) is type(error):
            pickle.loads(_pickled(error))
            return error
    return RuntimeError(f"{type(error).__name__}: {error}")


def _known_base(kind: type) -> type:
    return next(base for base in kind.__mro__ if base.__module__.partition(".")[0] in ("builtins", "meshcut"))


def _die_with(handle: int) -> None:
    """The kernel's own signal for this would come when the thread that started the child ends."""
    wait_readable([handle])
    os.kill(os.getpid(), signal.SIGKILL)
