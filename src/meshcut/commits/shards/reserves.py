"""The format of a reserve, which is a whole shard that a worker adds to a step that is committed already.

A reader turns to the reserves when a file of the commit has no good copy. The log does not list them, so each vouches
for itself: its name has its checksum, and its header has a label that says what it holds.

    step-000000200.epoch-3/rank-00001.safetensors                     adapter           (the rest is in a base)
    step-000000200.epoch-3/reserve-2971543028164429811.safetensors    frozen  adapter

That number takes the place of a rank, so a reserve is stored and served like any other shard.
"""

import msgspec

from meshcut.commits.failures import BadCopy
from meshcut.commits.schema import Schema
from meshcut.commits.shards.shard_file import ShardFile

FIRST_NUMBER = 1 << 61
_KEY = "__reserve__"


class Label(msgspec.Struct, frozen=True):
    """Says that a file has a rank's pieces of the state with this digest. The schema may differ from the commit's."""

    digest: str
    schema: Schema
    rank: int

    @property
    def metadata(self) -> dict[str, str]:
        """The label as it is stored in a header."""
        return {_KEY: msgspec.json.encode(self).decode()}

    @staticmethod
    def of(shard: ShardFile) -> "Label":
        """Returns a reserve's label, or raises BadCopy."""
        try:
            return msgspec.json.decode(shard.metadata.get(_KEY, ""), type=Label)
        except msgspec.DecodeError:
            raise BadCopy("is no reserve") from None


def number_of(checksum: int) -> int:
    """Returns the number of the reserve that has this checksum."""
    return FIRST_NUMBER + checksum % FIRST_NUMBER
