"""Defines `Loop`, the base of a source whose batches come from a library's own loop."""

from collections.abc import Sequence
from typing import Any

from meshcut.data.items import END as END
from meshcut.data.items import Item as Item
from meshcut.data.items import Start as Start
from meshcut.data.records import digests_of_rows, hash_record
from meshcut.data.sources import Streamed


class Loop(Streamed):
    """Whole batches of any sizes, which a subclass's `loop` yields in a fork. Its place counts their examples."""

    gives_batches = gives_tensors = may_be_ragged = True
    may_end_early = False

    def parts(self, batch: Any) -> Sequence[Any]:
        """Returns the nests whose rows are a batch's examples."""
        return [batch]

    def digests(self, record: Any, digest: int) -> list[int]:
        if not self.gives_batches:
            return super().digests(record, digest)
        found = [digest]
        for part in self.parts(record):
            found += digests_of_rows(part, found[-1])
        return found[1:] or [hash_record(record, digest)]

    def hash_records(self) -> int:
        """The rest of the records are vouched for by the place."""
        return self.hash_of_first()
