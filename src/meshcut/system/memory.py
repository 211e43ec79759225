"""Says how much more memory this process and its children could take."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

CGROUPS = Path("/sys/fs/cgroup")


def available_bytes() -> int:
    """Returns what the machine can give without swapping, or the limit of a container or a job if that is less."""
    lines = Path("/proc/meminfo").read_text().splitlines()
    free_bytes = next((1024 * int(line.split()[1]) for line in lines if line.startswith("MemAvailable:")), 0)
    try:
        groups = Path("/proc/self/cgroup").read_text()
    except FileNotFoundError:
        groups = ""
    return min([free_bytes, *limits_of(groups, CGROUPS)])


def limits_of(groups: str, root: Path) -> Iterator[int]:
    """Yields the limit of each control group in a process's list, and of each group above it, in either version."""
    for line in groups.splitlines():
        _, controllers, group = line.split(":", 2)
        if controllers and "memory" not in controllers.split(","):
            continue
        top, name = (root / "memory", "memory.limit_in_bytes") if controllers else (root, "memory.max")
        own = Path(group.lstrip("/"))
        for folder in (own, *own.parents):
            with contextlib.suppress(OSError, ValueError):  # A group with no limit says "max".
                yield int((top / folder / name).read_text())
