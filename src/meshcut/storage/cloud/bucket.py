"""The objects under one URL. Every request can safely be repeated, so a failed one is, until its patience runs out."""

import contextlib
import contextvars
import errno
import functools
import math
import random
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from typing import Any, NamedTuple, TypeVar

from obstore.exceptions import BaseError, PermissionDeniedError
from obstore.store import ObjectStore

from meshcut.errors import BadInput
from meshcut.storage.cloud.client import (
    Changed,
    Outage,
    PastTheEnd,
    Refusal,
    TimedOut,
    Unfound,
    advice,
    client,
    translate,
)
from meshcut.system import transfers
from meshcut.system.threads import in_background

Bytes = bytes | bytearray | memoryview
T = TypeVar("T")

TIMEOUT_S = 20.0
UPLOAD_TIMEOUT_S = 120.0
"""The time for sending one part, and getting its answer. It doubles whenever it runs out while bytes are being sent."""
START_PATIENCE_S = 25.0
"""How long a command that starts keeps trying. With one more timeout, that stays under a minute."""
READER_PATIENCE_S = 600.0
"""How long an export, or a reader of weights or tokens, waits for a store that it has reached before."""
LONGEST_BACKOFF_S = 2.0
PROGRESS_EVERY_S = 0.5
CUTTING_S = 1.0
"""How long the parts of an upload that is called off are cut, as they are sent again. After that they may yet land."""
FIRST_RANGE_BYTES = 1 << 16
SKIPPED_BYTES = 1 << 20
"""A reader drops up to this much of a download to get to what it wants, which is quicker than a new request."""
READ_THREADS, THREAD_BYTES = 4, 16 << 20
"""A cloud gives one connection about 100 MB a second, so a large read is divided among several."""


@dataclass
class Patience:
    """For how long a request is repeated during an outage, and whom to tell of one."""

    seconds: float = 2.0
    say: Callable[[str], object] = lambda _: None
    answers: int = 0
    """How many requests have succeeded, which tells a slow store from a stuck one."""

    @contextlib.contextmanager
    def raised(self, seconds: float, say: Callable[[str], object] | None = None) -> Iterator[None]:
        """Changes the patience for the length of a block."""
        before = self.seconds, self.say
        self.seconds, self.say = seconds, say or self.say
        try:
            yield
        finally:
            self.seconds, self.say = before

    def outlast(self, attempt: Callable[[], T], reached: Callable[[], int] = int) -> T:
        """Calls `attempt` until it raises no Outage. The delays are random, so that workers do not return together.

        The time counts from the failure of the attempt that has `reached` furthest.
        """
        began_at, delay_s, furthest = time.monotonic(), 0.0, 0
        while True:
            try:
                result = attempt()
                self.answers += 1
                return result
            except Outage as outage:
                if reached() > furthest:
                    began_at, furthest = time.monotonic(), reached()
                if time.monotonic() - began_at >= self.seconds:
                    raise
                if not delay_s:
                    self.say(str(outage.strerror))
            transfers.check()
            delay_s = min(2 * delay_s or 0.1, LONGEST_BACKOFF_S)
            time.sleep(random.uniform(delay_s / 2, delay_s))


class Parts(NamedTuple):
    """How a large object is uploaded. Stores take at most 10,000 parts, of at least 5 MiB."""

    size: int = 8 << 20
    at_once: int = 8

    @staticmethod
    def of(total_bytes: int) -> "Parts":
        """Returns the parts for an object of at most this size."""
        return Parts(max(Parts().size, total_bytes // 9000))


class Version(NamedTuple):
    """What tells one content of an object from any other."""

    e_tag: str
    number: str | None = None
    """Google's conditions go by this, and not by the tag."""


class Found(NamedTuple):
    """What the store knows of an object."""

    size: int
    version: Version
    written_at: float
    """A Unix time by the store's own clock."""


class _Download:
    """A range of an object that is on its way. TCP holds back what has not been asked for, so it takes no memory."""

    def __init__(self, answer: Any, consumed: int) -> None:
        self.offset, self.end = answer.range
        self.consumed = consumed
        """How much has been read in order, from this download and those that it continues."""
        self._chunks = iter(answer.stream(min_chunk_size=1))
        self._held = memoryview(b"")

    def read_into(self, offset: int, buffer: memoryview, on_progress: Callable[[], object]) -> int:
        stop: int = min(offset + len(buffer), self.end)
        while self.offset < stop:
            if not (held := self._held or memoryview(next(self._chunks, b""))):
                raise Outage(errno.EIO, "the store's answer was cut short")
            count = min(len(held), (offset if self.offset < offset else stop) - self.offset)
            if (at := self.offset - offset) >= 0:
                buffer[at : at + count] = held[:count]
            self._held, self.offset, self.consumed = held[count:], self.offset + count, self.consumed + count
            on_progress()
            transfers.advance(count)
        return stop - offset


class Bucket:
    """The objects whose names begin with a URL. It is a `ShardStore`, and its methods raise OSError as those do."""

    def __init__(self, url: str, patience: Patience | None = None) -> None:
        self.url = url
        self.patience = patience or Patience()
        self.parts = Parts()
        self.cut_uploads: Callable[[], object] = lambda: None
        self.on_progress: Callable[[], object] = lambda: None
        """It is called whenever an upload or a read has got further."""
        self.is_sending: Callable[[], bool] = bool
        """Tells whether an upload has got further within its parts since the last call."""
        self._advances = 0
        """It grows whenever a transfer on any thread has got further."""
        self._advanced_at = -math.inf
        self._slowness = 1
        """By how much this link needs the time for an upload to be multiplied."""
        scheme, _, rest = url.partition("://")
        name, _, self._prefix = rest.partition("/")
        self._root = f"{scheme}://{name}"
        self._downloads: dict[str, _Download] = {}
        """The download that the last read left unfinished, under its object's name."""

    def __truediv__(self, folder: str) -> "Bucket":
        return Bucket(self.place(folder), self.patience)

    def place(self, name: str) -> str:
        """Returns an object's URL."""
        return f"{self.url}/{name}" if name else self.url

    @contextlib.contextmanager
    def first_contact(self) -> Iterator[None]:
        """Raises BadInput if the block's requests fail, since until one succeeds the settings may be wrong."""
        try:
            with self.patience.raised(max(START_PATIENCE_S, self.patience.seconds)):
                yield
        except OSError as error:
            raise BadInput(f"Cannot use {self.url}: {error.strerror}. {advice(self.url)}") from None

    # Small objects.

    def get(self, name: str) -> tuple[bytes, Version]:
        """Returns a whole object and its version."""

        def request(store: ObjectStore) -> tuple[bytes, Version]:
            answer = store.get(self._key(name))
            version = _found(answer.meta).version
            return bytes(answer.bytes()), version

        return self._ask_about(name, request)

    def write(self, name: str, data: bytes) -> None:
        """Creates or replaces an object."""
        self._write(name, data, "overwrite")

    def replace(self, name: str, data: bytes, expected: Version | None) -> Version | None:
        """Writes an object if it is of this version, or with None if it is absent, and returns its new version.

        Otherwise it returns None. So it does when it meets its own first attempt, whose answer was lost.
        """
        mode: Any = "create"
        if expected:
            mode = {"e_tag": expected.e_tag} | ({"version": expected.number} if expected.number else {})
        with contextlib.suppress(FileExistsError, Changed):
            return self._write(name, data, mode)
        return None

    def mark(self, names: Iterable[str]) -> None:
        for name in names:
            self.write(name, b"")

    def _write(self, name: str, data: bytes, mode: Any, slowness: int = 1) -> Version:
        timeout_s = slowness * _upload_timeout_s(len(data))
        answer = self._ask(lambda store: store.put(self._key(name), data, mode=mode, use_multipart=False), timeout_s)
        return Version(answer["e_tag"] or "", answer["version"])

    # Large objects.

    def put(self, name: str, content: Iterable[Bytes]) -> None:
        """Streams an object, which appears whole or not at all. The content's pieces must not change meanwhile.

        They are sent from where they lie, with no copy. The content can be read only once, so after an outage of more
        than a few seconds it is the caller who must try again. That holds for a small object too, since by then the
        caller may have lost its right to the name.
        """
        parts, pieces, first, size = self.parts, (memoryview(piece) for piece in content), [], 0
        while size < parts.size and (piece := next(pieces, None)) is not None:
            first.append(piece)
            size += len(piece)
        timeout_s = self._slowness * _upload_timeout_s(size)
        if size < parts.size:
            write, data = Bucket(self.url, Patience(0))._write, b"".join(first)
            self._await_upload(in_background(lambda: write(name, data, "overwrite", self._slowness), "put"), timeout_s)
            return
        failures: list[BaseException] = []
        is_abandoned = threading.Event()

        def sent(helper: ThreadPoolExecutor) -> Iterator[memoryview]:
            try:  # The content may make requests itself, which obstore forbids on a thread that is inside one.
                while (piece := first.pop(0) if first else helper.submit(next, pieces, None).result()) is not None:
                    for at in range(0, len(piece), parts.size):
                        yield piece[at : at + parts.size]
                        self._advances += 1
                        if is_abandoned.is_set():
                            raise InterruptedError
            except Exception as failure:
                failures.append(failure)
                raise

        def upload() -> None:
            with _translating(self.url), ThreadPoolExecutor(1) as helper:
                store = client(self._root, timeout_s)
                store.put(self._key(name), sent(helper), chunk_size=parts.size, max_concurrency=parts.at_once)

        uploading, patience_s = in_background(upload, "put"), TIMEOUT_S
        try:
            self._await_upload(uploading, timeout_s)
        except transfers.CalledOff:
            is_abandoned.set()
            patience_s, gives_up_at = 0.0, time.monotonic() + CUTTING_S
            while wait([uploading], 0.02).not_done and time.monotonic() < gives_up_at:
                self.cut_uploads()
            raise
        except OSError as error:
            raise (failures[0] if failures else error) from None
        finally:
            is_abandoned.set()  # After Ctrl-C, the content's source is about to be closed.
            wait([uploading], patience_s)

    def _await_upload(self, upload: Future[T], timeout_s: float) -> None:
        """Waits for an upload. If its time runs out although it was not silent, the next gets twice as much."""
        try:
            self._await([upload])
        except TimedOut:
            if time.monotonic() - self._advanced_at < 0.75 * timeout_s:
                self._slowness *= 2
            raise

    def _await(self, requests: list[Future[T]]) -> list[T]:
        """Returns the results of other threads' transfers, and reports their progress as the calling thread's."""
        advances = self._advances
        while wait(requests, PROGRESS_EVERY_S).not_done:
            if self.is_sending() or advances != self._advances:
                advances, self._advanced_at = self._advances, time.monotonic()
                self.on_progress()
                transfers.advance(0)
            transfers.check()
        return [request.result() for request in requests]

    def read_into(self, name: str, offset: int, buffer: memoryview, version: Version | None = None) -> int:
        """Fills the buffer from `offset` on, unless the object ends first, and returns the number of bytes read.

        Given a `version`, it raises Changed if the object has another.
        """
        if (threads := min(READ_THREADS, len(buffer) // THREAD_BYTES)) < 2:
            return self._read_in_order(name, offset, buffer, version)
        share = -(-len(buffer) // threads)
        with ThreadPoolExecutor(threads) as pool:
            starts, read = range(0, len(buffer), share), self._read_in_order
            reads = (functools.partial(read, name, offset + at, buffer[at:][:share], version) for at in starts)
            counts = self._await([pool.submit(contextvars.copy_context().run, each) for each in reads])
        self.on_progress()
        return sum(counts)

    def _read_in_order(self, name: str, offset: int, buffer: memoryview, version: Version | None) -> int:
        """Reads on in the last download if it can. As in a kernel, ranges double while reads are in order."""
        count = 0

        def read_some(store: ObjectStore) -> bool:
            nonlocal count
            at, last = offset + count, self._downloads.pop(name, None)
            download = last if last and 0 <= at - last.offset <= SKIPPED_BYTES else None
            if not download or at >= download.end:
                consumed = download.consumed if download else 0
                options: Any = {"range": (at, at + max(len(buffer) - count, consumed, FIRST_RANGE_BYTES))}
                options |= {"if_match": version.e_tag} if version else {}
                download = _Download(store.get(self._key(name), options=options), consumed)
            try:
                more = download.read_into(at, buffer[count:], self._advance)
            finally:  # The next attempt goes on from there.
                count += max(download.offset - at, 0)
            self._downloads = {name: download}
            return more > 0

        with contextlib.suppress(PastTheEnd):
            while count < len(buffer) and self._ask_about(name, read_some):
                pass
        return count

    def _advance(self) -> None:
        self._advances += 1
        self.on_progress()

    # Names.

    def find(self, name: str) -> Found:
        """Returns what the store knows of an object."""

        def request(store: ObjectStore) -> Any:
            try:
                return store.head(self._key(name))
            except (FileNotFoundError, PermissionDeniedError):  # The answer to HEAD has no body, and so no code.
                return store.get(self._key(name)).meta

        return _found(self._ask_about(name, request))

    def expiry(self, name: str) -> str | None:
        """Returns the day on which a lifecycle rule will delete an object, if the store tells."""
        from meshcut.storage.cloud.expiry import expiry_of  # Workers do without a second HTTP client.

        return None if self._root.startswith("az:") else expiry_of(client(self._root, TIMEOUT_S), self._key(name))

    def size(self, name: str) -> int:
        return self.find(name).size

    def version(self, name: str) -> str:
        return self.find(name).version.e_tag

    def names(self, folder: str = "") -> list[str]:
        listing = self._ask(lambda store: store.list_with_delimiter(self._key(folder)))
        keys = {*listing["common_prefixes"], *(each["path"] for each in listing["objects"])} - {self._key(folder)}
        return [key.rpartition("/")[2] for key in keys]

    def walk(self, folder: str = "", is_deep: bool = True) -> dict[str, Found]:
        """Returns the objects in a folder, and by default those in its subfolders, by their names from there."""
        key = self._key(folder)
        if is_deep:
            listed = self._ask(lambda store: store.list(key, chunk_size=1000).collect())
        else:
            listed = self._ask(lambda store: store.list_with_delimiter(key))["objects"]
        return {each["path"][len(key) :].lstrip("/"): _found(each) for each in listed if each["path"] != key}

    def delete(self, name: str) -> None:
        self._delete([self._key(name)])

    def delete_folder(self, folder: str) -> None:
        self._delete([self._key(f"{folder}/{name}") for name in self.walk(folder)])

    def _delete(self, keys: list[str]) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._ask(lambda store: store.delete(keys))

    def flush(self, folder: str) -> None:
        """Does nothing, since an object is durable before it can be seen."""

    def drop_cache(self, name: str) -> None:
        self._downloads = {}

    def free_bytes(self) -> int | None:
        return None

    def _key(self, name: str) -> str:
        return f"{self._prefix}/{name}".strip("/")

    def _ask(self, request: Callable[[ObjectStore], T], timeout_s: float = TIMEOUT_S) -> T:
        def attempt() -> T:
            with _translating(self.url):
                return request(client(self._root, timeout_s))

        return self.patience.outlast(attempt)

    def _ask_about(self, name: str, request: Callable[[ObjectStore], T]) -> T:
        """Reads an object. It is missing only if the store's own code says so, or a listing succeeds without it."""

        def attempt() -> T:
            store, key = client(self._root, TIMEOUT_S), self._key(name)
            try:
                with _translating(self.url):
                    return request(store)
            except Unfound:
                with _translating(self.url):
                    listed = store.list_with_delimiter(key.rpartition("/")[0])["objects"]
                if any(each["path"] == key for each in listed):
                    raise
                raise FileNotFoundError(errno.ENOENT, "there is no such object", self.url) from None

        return self.patience.outlast(attempt)


@contextlib.contextmanager
def _translating(url: str) -> Iterator[None]:
    sent_at = time.monotonic()
    try:
        yield
    except Outage:
        raise
    except (BaseError, OSError, NotImplementedError) as error:
        translated = translate(error, sent_at)
        translated.filename = url
        raise translated from None
    except BaseException as error:
        if type(error).__name__ != "PanicException":  # It cannot be imported. An endpoint's bad port causes one.
            raise
        raise Refusal(errno.EINVAL, "the client cannot form a request from its variables", url) from None


def _upload_timeout_s(size: int) -> float:
    return TIMEOUT_S if size <= 1 << 20 else UPLOAD_TIMEOUT_S


def _found(meta: Any) -> Found:
    return Found(
        meta["size"], Version(_quoted(meta["e_tag"] or ""), meta["version"]), meta["last_modified"].timestamp()
    )


def _quoted(e_tag: str) -> str:
    """Some stores leave out the quotes in a listing, and not in a header."""
    return e_tag if e_tag.endswith('"') else f'"{e_tag}"'
