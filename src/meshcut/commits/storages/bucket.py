"""Keeps a run in a bucket. Its log and shards have the names that they would in a directory.

The log needs only that the store refuses to create an object which exists, so there is no etcd and no shared disk.
"""

import contextlib
import functools
import math
import os
import secrets
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager

from meshcut.commits.disk import Disk
from meshcut.commits.failures import LogUnavailable
from meshcut.commits.log.files import entry_name, last_entry
from meshcut.commits.records import Save
from meshcut.commits.shards.shards import Shards
from meshcut.commits.storages.bucket_shards import BucketShards
from meshcut.commits.storages.interface import Pin, Say, Storage
from meshcut.commits.storages.leases import Leases
from meshcut.errors import BadInput
from meshcut.storage.cloud.bucket import READER_PATIENCE_S, Bucket
from meshcut.storage.kinds import HOW_TO_REHEARSE

# It is the user's word that no lifecycle rule deletes a run at Google or Azure. It is unset because only Amazon's
# header is known to tell of every rule. Set it once you have looked at the rules (journal/what-cannot-be-seen.md).
NO_RULES_VARIABLE = "MESHCUT_NO_LIFECYCLE_RULES"


class BucketLog:
    """An `EntryStore` that creates each entry with a conditional write."""

    def __init__(self, folder: Bucket) -> None:
        self._folder = folder

    def first_generation(self) -> int:
        """Returns the time in milliseconds, so that no shard gets the name of an earlier run's at this URL.

        A bucket cannot make a check of ownership and a request one action, and a paused process may wake at any time.
        """
        return time.time_ns() // 10**6

    def create(self, index: int, data: bytes) -> bool:
        with self._reaching():
            return self._folder.replace(entry_name(index), data, None) is not None

    def read(self, index: int) -> bytes | None:
        with self._reaching(), contextlib.suppress(FileNotFoundError):
            return self._folder.get(entry_name(index))[0]
        return None

    def last(self) -> int:
        with self._reaching():
            return last_entry(self._folder.names)

    def place(self, index: int) -> str:
        return self._folder.place(entry_name(index))

    @contextlib.contextmanager
    def _reaching(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise LogUnavailable(f"Cannot use the commit log in {self._folder.url}: {error.strerror}.") from None


class BucketStorage(Storage):
    """A run under one URL."""

    read_threads = 8
    watch_every_s = 60.0
    are_saves_dear = True

    def __init__(self, url: str) -> None:
        super().__init__(url)
        self._bucket = Bucket(url)
        self._leases = Leases(self._bucket / "leases")

    @property
    def answers(self) -> int:
        return self._bucket.patience.answers

    def shards(self, disk: Disk | None = None) -> Shards:
        return BucketShards(self._bucket, BucketLog(self._bucket / "log"), self._leases, disk or Disk())

    def check(self, is_rehearsal: bool) -> None:
        with self._bucket.first_contact():
            self._bucket.names()

    def refuse_if_expiring(self, save: Save | None = None) -> None:
        """Asks of a small object, or else of a save's largest shard, since a rule may cover only large ones."""
        if not self.run_dir.startswith("s3:") and os.environ.get(NO_RULES_VARIABLE) != "1":
            raise BadInput(
                f"Meshcut cannot see whether a lifecycle rule would delete what is committed in {self.run_dir}. Check "
                f"that no rule covers that prefix, and then set {NO_RULES_VARIABLE}=1."
            )
        if save:
            folder = f"shards/{self.shards().local_copy(save, 0).name.rpartition('/')[0]}"
            sizes = {name: found.size for name, found in self._bucket.walk(folder).items()}
            day = sizes and self._bucket.expiry(f"{folder}/{max(sizes, key=sizes.__getitem__)}")
        else:
            name = f"shards/.trial-{secrets.token_hex(8)}"
            with self._bucket.first_contact():
                self._bucket.write(name, b"trial")
                day = self._bucket.expiry(name)
                self._bucket.delete(name)
        if day:
            raise BadInput(
                f"A lifecycle rule of the bucket would delete on {day} what is committed in {self.run_dir} today. Keep "
                f"the run under a prefix that no such rule covers, or change the rule. For a trial, {HOW_TO_REHEARSE}."
            )

    def awaited(self, say: Say) -> AbstractContextManager[None]:
        def tell(why: str) -> None:
            say(f"Cannot reach {self.run_dir}: {why}. This command waits until it is back.")

        return self._bucket.patience.raised(math.inf, tell)

    @contextlib.contextmanager
    def lock(self, shared: bool) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            with self._bucket.first_contact():  # These are the first writes, which need more rights than reading.
                check_creation(self._bucket / "leases")
                stack.enter_context(self._leases.training(shared))
            yield

    def is_live(self) -> bool | None:
        with contextlib.suppress(OSError):
            return self._leases.is_any_live()
        return None

    def reading(self) -> AbstractContextManager[None]:
        self.check(is_rehearsal=False)
        return self._bucket.patience.raised(READER_PATIENCE_S)

    def pin(self) -> Pin:
        return self._leases.pin()

    def read_file(self, name: str) -> bytes:
        return self._bucket.get(name)[0]

    def write_file(self, name: str, data: bytes) -> None:
        self._bucket.write(name, data)

    def delete_file(self, name: str) -> None:
        self._bucket.delete(name)


@functools.lru_cache(maxsize=16)
def bucket_storage(url: str) -> BucketStorage:
    """Returns this process's one storage for a URL, so that all its users have the patience that `awaited` gives."""
    return BucketStorage(url)


def check_creation(folder: Bucket, rounds: int = 1, rivals: int = 1) -> None:
    """Raises BadInput unless the store lets only one writer create an object. It may raise OSError.

    In each round, the rivals create a new object at the same time, and then one more writer tries.
    """
    for name in (f"trial-{secrets.token_hex(8)}" for _ in range(rounds)):
        create = functools.partial(folder.replace, name, expected=None)
        contents = [b"%d" % rival for rival in range(rivals)]
        with ThreadPoolExecutor(rivals) as pool:
            answers = list((pool.map if rivals > 1 else map)(create, contents))
        winners = [content for content, answer in zip(contents, answers, strict=True) if answer]
        late, stored = create(b"late"), folder.get(name)[0]
        folder.delete(name)
        if late or stored not in contents or winners not in ([], [stored]):  # A winner's answer may have been lost.
            raise BadInput(
                f"The store of {folder.url} lets an object be created twice, so two coordinators could overwrite each "
                "other's commits. Use a store that honours `If-None-Match: *` on writes, or upgrade this one."
            )
