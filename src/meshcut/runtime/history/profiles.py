"""Lets `meshcut profile` trace a run that is going, through two files in the run's directory or bucket.

    meshcut profile     writes profile.request
    the leader          finds it, and has the workers trace the next steps that it grants
    the leader          writes profile.answer, which has the request's name and the timeline
    meshcut profile     reads that, and deletes both

So it takes no secret and no port, only the right to write to the run. A run on one machine keeps its secret in memory.
"""

import contextlib
import secrets
import time
from collections.abc import Callable

import msgspec
import zstandard

from meshcut.commits import Storage
from meshcut.errors import BadInput, MeshcutError
from meshcut.runtime.history.timeline import Timeline

REQUEST, ANSWER = "profile.request", "profile.answer"
LOOK_EVERY_S = 0.5
EXPLAIN_AFTER_S = 20.0


class Request(msgspec.Struct, frozen=True):
    """Asks the leader for a timeline."""

    name: str
    steps: int | None


class _Answer(msgspec.Struct, frozen=True):
    name: str
    timeline: bytes


def read_request(storage: Storage) -> Request | None:
    """Returns the request that is waiting, if one can be read."""
    with contextlib.suppress(OSError, MeshcutError, msgspec.DecodeError):
        return msgspec.json.decode(storage.read_file(REQUEST), type=Request)
    return None


def write_answer(storage: Storage, request: Request, timeline: Timeline) -> None:
    """Leaves the timeline for whoever asked, unless they have given up. It may raise OSError."""
    if read_request(storage) == request:
        packed = zstandard.compress(msgspec.msgpack.encode(timeline))
        storage.write_file(ANSWER, msgspec.msgpack.encode(_Answer(request.name, packed)))


def ask_for_timeline(storage: Storage, steps: int | None, say: Callable[[str], None]) -> Timeline:
    """Has a live run trace its next steps, and waits for them. By default it takes as many as `--trace` would."""
    if not (is_live := storage.is_live()):
        why = "No command is training in" if is_live is False else "Only those who may write to it can profile"
        raise BadInput(f"{why} {storage.run_dir}. To trace a run from its start, give `meshcut train` --trace.")
    request, explain_at = Request(secrets.token_hex(8), steps), time.monotonic() + EXPLAIN_AFTER_S
    try:
        storage.write_file(REQUEST, msgspec.json.encode(request))
    except OSError as error:
        raise BadInput(f"Cannot write to {storage.run_dir}: {error.strerror}. A profile needs that right.") from None
    try:
        while True:
            is_live = storage.is_live()
            if timeline := _read_answer(storage, request):
                return timeline
            if is_live is False:
                raise MeshcutError("The run ended before those steps were traced.")
            if read_request(storage) not in (request, None):
                raise MeshcutError("Another `meshcut profile` has taken this one's place. Try again after it.")
            if time.monotonic() > explain_at:
                say("Still waiting for the steps. With local disks, this command must run on the leader's machine.")
                explain_at = float("inf")
            time.sleep(LOOK_EVERY_S)
    finally:
        with contextlib.suppress(OSError):
            for name in (REQUEST, ANSWER) * (read_request(storage) == request):
                storage.delete_file(name)


def _read_answer(storage: Storage, request: Request) -> Timeline | None:
    with contextlib.suppress(OSError, msgspec.DecodeError):
        if (answer := msgspec.msgpack.decode(storage.read_file(ANSWER), type=_Answer)).name == request.name:
            return msgspec.msgpack.decode(zstandard.decompress(answer.timeline), type=Timeline)
    return None
