"""Finds out whether a bucket's lifecycle rules will delete an object.

Amazon's and Google's stores say so in a header of every object that a rule covers, so this needs no right to read the
rules. obstore hides headers, but can sign a request for another client.
"""

import contextlib
import http.client
import re
import urllib.request
from datetime import timedelta
from typing import Any

import obstore

TIMEOUT_S = 10.0


def expiry_of(store: Any, key: str) -> str | None:
    """Returns the day on which an object will be deleted, or None if the store names none."""
    with contextlib.suppress(OSError, ValueError, http.client.HTTPException, obstore.exceptions.BaseError):
        request = urllib.request.Request(obstore.sign(store, "HEAD", key, timedelta(minutes=20)), method="HEAD")
        with urllib.request.urlopen(request, timeout=TIMEOUT_S) as answer:
            header = answer.headers.get("x-amz-expiration") or answer.headers.get("x-goog-expiration") or ""
        return day[0] if (day := re.search(r"\d+ \w{3} \d{4}", header)) else None
    return None
