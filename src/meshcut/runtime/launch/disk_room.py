"""Works out the room without which a new run could not go on committing, and refuses shared storage that lacks it.

A save has to fit beside the commits that may not make way. Only the first is sure to be whole, since later ones leave
out what has not changed. The leader judges local disks by the same figure (protocol/coordinator/room.py).
"""

import math

from meshcut.commits import Schema, Storage
from meshcut.errors import BadInput
from meshcut.runtime.protocol.coordinator.room import explain_lack
from meshcut.runtime.protocol.policy import Policy


def needed_bytes(policy: Policy, steps: int, schema: Schema, trained_bytes: int) -> int:
    """Returns the room for one copy of those saves, or 0 if the run commits only once or accepts any storage."""
    saves = min((policy.fewest_kept or 1) + 1, math.ceil(steps / (policy.commit_every or 1)))
    if saves < 2 or not policy.survive:
        return 0
    return sum(math.prod(leaf.shape) * leaf.itemsize for leaf in schema.leaves) + (saves - 1) * trained_bytes


def refuse_unless_it_fits(storage: Storage, needed: int) -> None:
    """Raises BadInput if shared storage says that it has less room than a new run needs."""
    if needed and storage.is_shared and (free := storage.shards().room_for_a_new_run()) is not None and free < needed:
        raise BadInput(explain_lack(storage.run_dir, free, needed))
