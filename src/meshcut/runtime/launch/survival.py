"""Judges whether a run would survive the loss of a failure domain, for `train`, `submit` and Python alike.

On local disks the commit log is copied beside the shards, so a run survives if its shards do. Shared storage survives
what its owner has built it to, and there only the room matters (journal/survival.md).
"""

import math
from typing import NamedTuple

from meshcut.commits import Schema, Storage
from meshcut.errors import BadInput
from meshcut.runtime.protocol.policy import Policy
from meshcut.storage.kinds import Medium, medium_of
from meshcut.support.units import describe_bytes

WHOLE_SAVES = 2
"""Shared storage must have room for the latest commit, and for the whole save that a planned restart adds."""


class Exposure(NamedTuple):
    """What is known of the storage of a run on several machines. A field that is None is not known, or is moot."""

    run_dir: str
    has_local_disks: bool
    domains: tuple[str, ...] | None = None
    """The distinct failure domains of those disks, each in the words of a message."""
    workers: int | None = None
    state_bytes: int = 0
    free_bytes: int | None = None

    @staticmethod
    def of(storage: Storage, schema: Schema, is_new: bool) -> "Exposure":
        """Returns what one machine can see. Room is judged only while nothing is committed, and nothing is at stake."""
        if not storage.is_shared:  # The directory may be shared all the same, with only the log in etcd.
            return Exposure(storage.run_dir, medium_of(storage.run_dir) is not Medium.UNKNOWN)
        state_bytes = sum(math.prod(leaf.shape) * leaf.itemsize for leaf in schema.leaves)
        return Exposure(storage.run_dir, False, None, None, state_bytes, storage.free_bytes() if is_new else None)


def refuse_unless_survivable(policy: Policy, exposure: Exposure) -> None:
    """Raises BadInput if fewer losses than `policy.survive` could take a commit."""
    if policy.survive and (weakness := _find_weakness(policy, exposure)):
        raise BadInput(f"{weakness} To accept that, give --survive {policy.survive - 1}, which the run remembers.")


def _find_weakness(policy: Policy, exposure: Exposure) -> str:
    run_dir, has_local_disks, domains, workers, state_bytes, free_bytes = exposure
    needed = policy.survive + 1
    loss = "one failure domain" if policy.survive == 1 else f"{policy.survive} failure domains"
    if has_local_disks and policy.copies < needed:
        return f"Give --copies {needed}. With {policy.copies}, the loss of {loss} would take the run's commits."
    if has_local_disks and domains is not None and len(domains) < needed:
        return (
            f"Add hosts that fail apart from these, or use a bucket. They keep {run_dir} only in "
            f"{' and '.join(domains)}, so the loss of {loss} would take every commit."
        )
    if has_local_disks and workers is not None and workers < needed:
        return (
            f"Use a bucket or a larger mesh. Only machines with workers keep copies, and this mesh has {workers}, so "
            f"the loss of {loss} would take every commit."
        )
    if free_bytes is not None and free_bytes < WHOLE_SAVES * state_bytes:
        return (
            f"Free some room. {run_dir} has {describe_bytes(free_bytes)}, and needs "
            f"{describe_bytes(WHOLE_SAVES * state_bytes)} for a commit and one more whole save. Without that, a file "
            "that is lost while the workers restart could take every commit."
        )
    return ""
