"""Lists the example jobs for the tests that run each of them."""

import re
from pathlib import Path

from tests.support.jax_versions import why_no_nnx

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"


def _can_run(source: str) -> bool:
    return "import nnx" not in source or not why_no_nnx()


SIZED = sorted(
    path.stem
    for path in EXAMPLES.glob("*.py")
    if re.search(r"^MESHES = ", source := path.read_text(), re.MULTILINE) and _can_run(source)
)
"""The examples that come in several sizes and list their meshes."""
