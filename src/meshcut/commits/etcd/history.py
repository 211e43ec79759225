"""Reads a long commit log from etcd in ranges, since a request for each entry would take seconds in all."""

import base64

from meshcut.commits.etcd.client import EtcdLog
from meshcut.commits.etcd_settings import Etcd
from meshcut.commits.log import entries

LONGEST_RANGE = 256


class EtcdHistory(EtcdLog):
    """An `EtcdLog` for one walk from the newest entry backwards. It keeps what it has read.

    Each request also fetches the entries before the one that is wanted, twice as many as the last request did, so a
    short walk reads little. An entry that is missing or damaged in a range is asked for by itself, with the usual care.
    """

    def __init__(self, etcd: Etcd) -> None:
        super().__init__(etcd)
        self._read: dict[bytes, bytes] = {}
        self._range = 2

    def read(self, index: int) -> bytes | None:
        """Returns the entry, or None if it does not exist."""
        if self._key(index) not in self._read:
            first, end = (
                base64.b64encode(self._key(at)).decode() for at in (max(index + 1 - self._range, 0), index + 1)
            )
            found = self._cluster.call("/kv/range", {"key": first, "range_end": end}).kvs
            self._read |= {each.key: each.value for each in found}
            self._range = min(2 * self._range, LONGEST_RANGE)
        try:
            entries.decode(data := self._read.get(self._key(index), b""), index)
        except ValueError:
            return super().read(index)
        return data
