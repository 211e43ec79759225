"""Keeps the errors of a job object that its caller has not been shown, for the next run with the same `batch`.

Meshcut makes batches that a loop would not have made yet: ahead of the steps, and in checks. An error there may leave a
cache half filled, and the run may end before it needs that batch. A later run must not take the cache for whole.
"""

from typing import Any

from meshcut.errors import BadInput

_by_function: dict[tuple[int, int], tuple[object, dict[int, str]]] = {}
"""The messages by the number of their batch, beside the function, which is held so that its id stays its own."""


def note(batch: Any, number: int, message: str) -> None:
    """Keeps an error for the first run that is to go beyond the batch of this number."""
    _by_function.setdefault(_key(batch), (batch, {}))[1].setdefault(number, message)


def drop_shown(batch: Any, shown: BaseException) -> None:
    """Forgets the errors that this one tells of. A caller who goes on after it does so knowingly, as in a loop."""
    _, errors = _by_function.pop(_key(batch), (None, dict[int, str]()))
    for number, message in errors.items():
        if message.partition("\n")[0] not in str(shown):
            note(batch, number, message)


def raise_those_before(batch: Any, steps: int) -> None:
    """Raises BadInput, once, for the errors of the batches that a run of so many steps would train on."""
    _, errors = _by_function.get(_key(batch), (None, dict[int, str]()))
    if due := [message for number, message in sorted(errors.items()) if number < steps]:
        error = BadInput(
            "\n".join(due) + "\nThat happened earlier, and may have left a cache half filled. "
            "Build the job anew, or try again if it keeps nothing."
        )
        drop_shown(batch, error)
        raise error


def _key(batch: Any) -> tuple[int, int]:
    """A method is a new object each time that it is looked up."""
    return id(getattr(batch, "__func__", batch)), id(getattr(batch, "__self__", None))
