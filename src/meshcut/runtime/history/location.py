"""Where a run's history is kept: in its directory, or in its bucket."""

import contextlib
import itertools
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Protocol

from meshcut.runtime.history.events import Event, EventTail, decode_events
from meshcut.runtime.history.summary import Summary, copied_segments, keeping_summary, summarize
from meshcut.storage.kinds import bucket_url


class History(Protocol):
    """All the events of a run."""

    def folder(self) -> AbstractContextManager[str]:
        """Yields the directory whose events.jsonl this machine's processes append to."""

    def kept(self, folder: str, run_id: str, say: Callable[[str], None]) -> AbstractContextManager[None]:
        """Makes what is appended in that directory available to readers, while the block runs."""

    def summary(self) -> Summary:
        """Returns the summary of it all."""

    def blocks(self) -> Iterator[list[bytes]]:
        """Yields its `lines`, a few megabytes at a time."""

    def lines(self) -> list[bytes]:
        """Returns all of it, in the order in which it was written."""


class DirectoryHistory:
    """A `History` that is the file `DIR/events.jsonl`."""

    def __init__(self, run_dir: str | Path) -> None:
        self._run_dir = str(run_dir)

    def folder(self) -> AbstractContextManager[str]:
        return contextlib.nullcontext(self._run_dir)

    def kept(self, folder: str, run_id: str, say: Callable[[str], None]) -> AbstractContextManager[None]:
        return keeping_summary(folder, run_id)

    def summary(self) -> Summary:
        return summarize(self._run_dir)[0]

    def blocks(self) -> Iterator[list[bytes]]:
        return itertools.chain(copied_segments(self._run_dir), EventTail(self._run_dir).blocks())

    def lines(self) -> list[bytes]:
        return [line for lines in self.blocks() for line in lines]


def history_of(run_dir: str | Path) -> History:
    """Returns the history of the run in a directory or at a URL."""
    if url := bucket_url(run_dir):
        from meshcut.runtime.history.bucket_history import BucketHistory  # It needs an extra.

        return BucketHistory(url)
    return DirectoryHistory(run_dir)


def read_events(run_dir: str | Path) -> list[Event]:
    """Returns a run's whole history, in the order in which it was written."""
    return decode_events(history_of(run_dir).lines())
