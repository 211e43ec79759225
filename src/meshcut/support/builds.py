"""Tells one build of Meshcut from another, so that the machines of a run can insist on the same.

A version number cannot, since it stays while messages, and what they mean, change. So a build is a hash of the Python
source. A wheel and a checkout have the same, under any Python or JAX. Compiled files differ by those, and are left out.
"""

import functools
from pathlib import Path

import xxhash

PACKAGE = Path(__file__).parents[1]


def source_files(package: Path = PACKAGE) -> list[Path]:
    """Returns the modules of a package, without an editor's copies, whose names cannot be imported."""
    names = (path.relative_to(package).with_suffix("").parts for path in package.rglob("*.py"))
    return [package.joinpath(*name).with_suffix(".py") for name in sorted(names) if all(map(str.isidentifier, name))]


@functools.cache
def own_build(package: Path = PACKAGE) -> str:
    """Returns the build that this process found installed when it first asked."""
    return xxhash.xxh3_64_hexdigest(b"\0".join(path.read_bytes() for path in source_files(package)))
