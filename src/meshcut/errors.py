"""Defines the errors and warnings that users see, and the exit code of each error.

A message names the user's line, gives the numbers and ends with what to do. The commands print it with no traceback,
so these errors are for what the user can fix. A bug in Meshcut raises an ordinary exception.
"""

import contextlib
import errno
from collections.abc import Callable, Iterator


class MeshcutError(Exception):
    """The base of Meshcut's errors. Raised as it is, it means that a run failed or that saved data is damaged."""

    exit_code = 1


class BadInput(MeshcutError):
    """The job, a flag or the run directory is not acceptable. Nothing on disk was changed."""

    exit_code = 2


class BrokenRule(BadInput):
    """The job's code has done what a compiled step cannot follow. It is not tried again, since a new process has
    forgotten what led up to that, and could train on."""


class DataFault(BadInput):
    """The job's data cannot make the batch that is asked for. No other try or machine would do better."""


class NoPort(MeshcutError):
    """A worker finds no port to listen on. That may pass, as when a cable is out or paused workers hold the ports."""

    def __init__(self, host: str, error: OSError) -> None:
        advice = "Give --ports a wider range" if error.errno == errno.EADDRINUSE else "Check the network, and --host"
        super().__init__(f"A worker finds no port on {host}: {error.strerror}. {advice}.")


class DoesNotFit(MeshcutError):
    """No plan was found that stays under the memory cap. No worker was started."""

    exit_code = 3


class Refusals:
    """A context that raises all that its independent parts are refused for, so that one try shows it."""

    def __init__(self) -> None:
        self._found: dict[str, BadInput] = {}

    @contextlib.contextmanager
    def part(self) -> Iterator[None]:
        """Returns a context whose refusal is put off."""
        try:
            yield
        except BadInput as refusal:
            self._found.setdefault(str(refusal), refusal)

    def __enter__(self) -> "Refusals":
        return self

    def __exit__(self, kind: object, *_: object) -> None:
        if len(self._found) > 1 and not kind:
            listed = (f"{number}. {text}" for number, text in enumerate(self._found, 1))
            raise BadInput("\n\n".join([f"The job has {len(self._found)} problems.", *listed]))
        if self._found and not kind:
            raise next(iter(self._found.values()))


@contextlib.contextmanager
def naming_other_encodings(kind: type[MeshcutError] = MeshcutError) -> Iterator[None]:
    """Explains the failure to send or record a name that is not UTF-8. Python gives its other bytes as surrogates."""
    try:
        yield
    except UnicodeEncodeError as error:
        if error.reason != "surrogates not allowed":
            raise
        text = error.object[max(error.start - 300, 0) : error.end + 300]
        raise kind(f"{text!a} is not valid UTF-8, which Meshcut and JAX need. Give it another name.") from None


def require_utf8(*texts: str) -> None:
    """Raises BadInput for a path or a setting that could not be sent or recorded."""
    with naming_other_encodings(BadInput):
        for text in texts:
            text.encode()


@contextlib.contextmanager
def no_refusals(has_written: Callable[[], object] = lambda: True) -> Iterator[None]:
    """Turns a refusal that is raised in the block into a plain failure, if the command has written to the run by then.

    So the exit codes 2 and 3 always mean that nothing was changed.
    """
    try:
        yield
    except (BadInput, DoesNotFit) as refusal:
        if not has_written():
            raise
        raise MeshcutError(str(refusal)) from None


class IgnoredAnnotation(UserWarning):
    """The job asks for something that changes no value and that Meshcut does not do, such as offloading to the host."""
