"""Configures obstore from each store's usual variables, and translates its errors.

obstore's messages quote the request's URL and the server's answer, and either may hold a key or a token. Errors end up
in a run's events and its commit log. So a translated one has only the HTTP status and the store's code for the error.
"""

import errno
import functools
import itertools
import os
import re
from datetime import timedelta
from typing import Any

from obstore import exceptions
from obstore.store import ObjectStore, from_url

from meshcut.errors import BadInput
from meshcut.storage.kinds import STORE_VARIABLES

THREADS = 4
"""How many threads carry a process's requests. By default obstore would start one for each core, in every worker."""
RETRIES = 10
"""How often obstore itself repeats a request, which spares an upload a new start after a brief fault."""

_ADVICE = {
    "s3": "AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
    "gs": "GOOGLE_APPLICATION_CREDENTIALS",
    "az": "AZURE_STORAGE_ACCOUNT_NAME and AZURE_STORAGE_ACCOUNT_KEY",
}
_FORMS = (
    ("AWS_ENDPOINT(_URL(_S3)?)?|AZURE_STORAGE_ENDPOINT|GOOGLE_BASE_URL", "(?i)https?://[!-~]+", "an http(s):// URL"),
    ("AWS_(ACCESS_KEY_ID|SESSION_TOKEN|(DEFAULT_)?REGION)|AZURE_STORAGE_ACCOUNT_NAME", "[!-~]+", "ASCII"),
)
"""The variables that go into a request as they are, each with its form and that in words. obstore panics at others."""
_NO_BUCKET = ("NoSuchBucket", "ContainerNotFound")
_NO_OBJECT = ("NoSuchKey", "BlobNotFound")
_PASSING = ("RequestTimeout", "IncompleteBody", "InvalidPart", "NoSuchUpload", "XAmzContentSHA256Mismatch")
"""Stores blame these on the client, although it is the network that causes them."""
_WRONG_TIME = "RequestTimeTooSkewed"
_MAYBE_WRONG_TIME = rf"{_WRONG_TIME}|AuthenticationFailed|invalid_grant"
"""Azure, and Google's server of tokens, give the same codes for wrong keys."""


class Outage(OSError):
    """The store has not answered, or is overloaded. The request may have been carried out, and may be repeated."""


class Unfound(Outage):
    """The answer is 404, without a store's code for a missing object. A gateway whose store is down answers so too."""


class TimedOut(Outage):
    """No answer has come in time. That time includes the sending of the request."""


class Refusal(OSError):
    """The store has refused the request, as it does for wrong credentials. That says nothing about the data."""


class Changed(OSError):
    """The object is no longer of the version that the request named."""


class PastTheEnd(OSError):
    """The object ends before the range that was asked for begins."""


def advice(url: str) -> str:
    """Returns the sentence that says what to check when a bucket cannot be used."""
    return f"Check the bucket's name, the network, and {_ADVICE[url.partition(':')[0]]}."


def client(root: str, timeout_s: float) -> ObjectStore:
    """Returns this process's client for a bucket such as "s3://lab", which gives up on a request after this silence."""
    prefix = STORE_VARIABLES[root.partition(":")[0]]
    return _client(root, timeout_s, RETRIES, tuple(each for each in os.environ.items() if each[0].startswith(prefix)))


@functools.lru_cache(maxsize=32)
def _client(root: str, timeout_s: float, retries: int, variables: tuple[tuple[str, str], ...]) -> ObjectStore:
    for (name, value), (names, form, words) in itertools.product(variables, _FORMS):
        if value and re.fullmatch(names, name) and not re.fullmatch(form, value):
            raise BadInput(f"{name} must be {words}, with no space or line break. Set it again.")
    os.environ.setdefault("TOKIO_WORKER_THREADS", str(THREADS))
    options: Any = {"read_timeout": timedelta(seconds=timeout_s), "timeout": timedelta(days=1)}
    if any(re.search("ENDPOINT|BASE_URL", name) and value.startswith("http://") for name, value in variables):
        options["allow_http"] = True
    backoff: Any = {
        "max_retries": retries,
        "retry_timeout": timedelta(seconds=timeout_s / 8),
        "backoff": {"init_backoff": timedelta(seconds=0.05), "max_backoff": timedelta(seconds=1), "base": 2},
    }
    try:
        return from_url(root, client_options=options, retry_config=backoff)
    except (exceptions.BaseError, ValueError, OSError):
        given = ", ".join(sorted(name for name, _ in variables)) or "none"
        raise BadInput(f"The variables for {root} are incomplete or malformed (set: {given}). {advice(root)}") from None


def translate(error: Exception, sent_at: float) -> OSError:
    """Returns the error that stands for one of obstore's, whose request began at this monotonic time."""
    text = str(error)
    found, named = re.search(r"status code: (\d{3})", text), re.search(r"<Code>([A-Za-z0-9]{1,60})</Code>", text)
    status, code = int(found[1]) if found else 0, named[1] if named else ""
    answer = f"the store answers {status} {code}".rstrip()
    if isinstance(error, exceptions.AlreadyExistsError):
        return FileExistsError(errno.EEXIST, "the object exists")
    if isinstance(error, exceptions.PreconditionError):
        return Changed(errno.ESTALE, "the object has been replaced")
    if isinstance(error, FileNotFoundError) and code in _NO_OBJECT:
        return FileNotFoundError(errno.ENOENT, "there is no such object")
    if (isinstance(error, FileNotFoundError) or status == 404) and code not in (*_NO_BUCKET, *_PASSING):
        return Unfound(errno.EBUSY, "the store or its gateway answers 404")
    if _has_corrected_clock(text, sent_at) or code == _WRONG_TIME:
        return Outage(errno.EBUSY, "the store has refused this machine's time of day")
    if status == 416:
        return PastTheEnd(errno.ERANGE, answer)
    if status == 507 or "Quota" in code:
        return OSError(errno.ENOSPC, answer)
    if status in (408, 409, 429, 499) or (status >= 500 and status != 501) or code in _PASSING:
        return Outage(errno.EBUSY, answer)
    if status:
        return Refusal(errno.EKEYREJECTED, answer)
    if "InvalidCertificate" in text:
        return Refusal(errno.EKEYREJECTED, "the store's certificate is not trusted (see SSL_CERT_FILE)")
    if "BareRedirect" in text:
        return Refusal(errno.EKEYREJECTED, "the bucket is in another region")
    if isinstance(error, NotImplementedError | exceptions.NotSupportedError):
        return Refusal(errno.EKEYREJECTED, "the client's variables turn off what this request needs")
    if "ConnectionRefused" in text:
        return Outage(errno.EHOSTUNREACH, "the store refuses connections")
    return (TimedOut if "TimedOut" in text else Outage)(errno.EHOSTUNREACH, "the store does not answer")


def _has_corrected_clock(error: str, sent_at: float) -> bool:
    """Returns whether a request was signed with a wrong time, which the next will not be."""
    if not (re.search(_MAYBE_WRONG_TIME, error) and (url := re.search(r"performing [A-Z]+ (https?://[^\s?]+)", error))):
        return False
    from meshcut.storage.cloud.clock import follow_clock_of  # Workers otherwise do without a second HTTP client.

    return follow_clock_of(url[1], sent_at)
