"""Tells read errors that may pass from those that will not, and retries the first kind.

On a network file system a read can fail with ESTALE or EIO and succeed a moment later. Such an error says nothing
about the data, so it must neither end a run nor be reported as damage.
"""

import errno
import time
from collections.abc import Callable
from typing import TypeVar

RETRY_DELAYS_S = (0.02, 0.1, 0.4, 1.0, 1.5)
"""The waits between attempts. They add up to half of the 6 s after which a silent process counts as failed."""

_PERMANENT = {errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.EACCES, errno.EPERM, errno.ELOOP, errno.ENAMETOOLONG}

T = TypeVar("T")


def is_transient(error: Exception) -> bool:
    """Returns whether the same read might succeed later. An unfamiliar errno is assumed to be transient."""
    return isinstance(error, OSError) and error.errno not in _PERMANENT


def with_retries(read: Callable[[], T], may_pass: Callable[[Exception], bool] = is_transient) -> T:
    """Calls `read` until it succeeds, fails permanently, or has failed for about three seconds."""
    for delay_s in RETRY_DELAYS_S:
        try:
            return read()
        except Exception as error:
            if not may_pass(error):
                raise
        time.sleep(delay_s)
    return read()
