"""Lets a process that builds a running job again wait for a store that has gone away.

The command gives up on such a store within seconds, since its address may be wrong. By now that is known to be right.
"""

import errno
import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

PATIENCE_S = 600.0
RETRY_S = 1.0
_NO_ANSWER = {errno.EHOSTUNREACH, errno.ENETUNREACH, errno.ECONNREFUSED, errno.ECONNRESET, errno.ETIMEDOUT, errno.EBUSY}


def through_outages(build: Callable[[], T]) -> T:
    """Calls a function until it succeeds, fails for another reason than an outage, or has failed for ten minutes."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return build()
        except Exception as error:
            if not _is_from_an_outage(error) or time.monotonic() > deadline:
                raise
        time.sleep(RETRY_S)


def _is_from_an_outage(error: BaseException | None) -> bool:
    while error and not (isinstance(error, OSError) and error.errno in _NO_ANSWER):
        error = error.__context__
    return error is not None
