"""Decides whether a machine gives its workers slots (see protocol/messages/slots.py)."""

from meshcut.runtime.config import Program

OTHER_BYTES = 512 << 20
"""What is left for the agent, the batch loader and the standby worker."""
FILL_BYTES_PER_S = 1e10
FILL_S_PER_LEAF = 1e-5
"""These two give the first estimate of what filling a slot adds to a step. Measurements then replace it."""


def expected_fill_s(program: Program, workers: int, room_bytes: int) -> float | None:
    """Returns about what filling a slot adds to a step, or None if the plan or the machine has no room for slots.

    A scratch run commits nothing, and so needs none.
    """
    bundle = program.bundle
    if not (bundle.slot_bytes and program.uses_slots) or program.inspection:
        return None
    if workers * (bundle.process_bytes + bundle.slot_bytes) + OTHER_BYTES > room_bytes:
        return None
    return sum(leaf.block_bytes / FILL_BYTES_PER_S + FILL_S_PER_LEAF for leaf in bundle.state)
