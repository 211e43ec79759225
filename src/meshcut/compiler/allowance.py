"""Counts the work of a whole compilation, so that the search knows when to stop trying what seldom helps.

The unit is one operation of a graph going through one pass, which takes about 0.15 ms. Solves and builds are converted
to it. Work is charged even if a cache supplies its result, and the clock is never read, so the same inputs reach the
limit at the same point on any machine.

What a plan or a refusal cannot do without is done regardless: the first attempts, and the smallest plans. Each of
those has a count of its own.
"""

from meshcut.passes.base import shared_table

MOST_OPERATIONS = 800_000
"""The allowance, which is about two minutes of one core."""
SOLVED = 0.6
"""The charge for solving a variant under one budget, for each node and each sub-axis of the mesh."""
BUILT = 30
"""The charge for each unit of `build_effort` on CPUs."""
BUILT_FOR_ACCELERATOR = 60


def charge(operations: float) -> None:
    shared_table("allowance")["spent"] = spent() + int(operations)


def spent() -> int:
    """Returns the charges so far. Outside a compilation, nothing is counted."""
    return int(shared_table("allowance").get("spent", 0))


def is_used_up(not_counting: int = 0) -> bool:
    return spent() - not_counting > MOST_OPERATIONS
