"""What the compiler needs from an engine, and where each one lives."""

import importlib
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any

from meshcut.backends.executable import Executable, Leaf
from meshcut.errors import BadInput
from meshcut.sharding import Mesh
from meshcut.target import Target

ENGINES = ("native", "jax")

Numerics = Mapping[str, str]


@dataclass(frozen=True)
class Engine:
    detect_numerics: Callable[[], dict[str, str]]
    warm_up: Callable[[Numerics, int], None]
    """Says that this many builds are coming."""
    start_build: Callable[[Any, Sequence[Leaf], Sequence[Leaf], int, Mesh, Target, Numerics], Future[Executable]]
    """(backend -> traceable function, inputs, outputs, how many are donated, ...). It may finish in the background."""
    peak_bytes: Callable[[Mapping[str, Executable], Mesh, Target], int]
    """For a worker that has all these functions loaded, and runs one at a time."""
    process_bytes: Callable[[int, Mapping[str, Executable]], int]


def engine_named(name: str) -> Engine:
    if name not in ENGINES:
        raise BadInput(f'There is no engine "{name}". Choose one of: {", ".join(ENGINES)}.')
    return importlib.import_module(f"meshcut.backends.{dict(native='cpu', jax='xla')[name]}.engine").ENGINE
