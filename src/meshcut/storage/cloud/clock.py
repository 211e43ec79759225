"""Keeps the time with which requests are signed near the store's, which refuses one that is 15 minutes off.

obstore takes no such correction. So once a store has refused its time, its own calls of `clock_gettime` are shifted.
The rest of the process still sees the machine's clock.
"""

import contextlib
import email.utils
import http.client
import os
import time
import urllib.error
import urllib.request

import obstore._obstore

from meshcut import _clock

TIMEOUT_S = 5.0
TOLERANCE_S = 60

_shift_s = 0
_shifted_at = float("-inf")


def follow_clock_of(url: str, since: float) -> bool:
    """Takes the time from a URL's server, and returns whether the shift has changed since a monotonic time."""
    global _shift_s, _shifted_at
    with contextlib.suppress(OSError, ValueError, RuntimeError, http.client.HTTPException):
        if abs((ahead_s := round(_time_at(url) - time.time())) - _shift_s) > TOLERANCE_S:
            _clock.shift(os.path.basename(obstore._obstore.__file__), ahead_s)
            _shift_s, _shifted_at = ahead_s, time.monotonic()
    return _shifted_at >= since


def _time_at(url: str) -> float:
    """Asks with no credentials, since a refusal has the date too."""
    try:
        answer = urllib.request.urlopen(urllib.request.Request(url, method="HEAD"), timeout=TIMEOUT_S)
    except urllib.error.HTTPError as refusal:
        answer = refusal
    with answer:
        return email.utils.parsedate_to_datetime(str(answer.headers["date"])).timestamp()
