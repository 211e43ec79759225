"""All that a worker needs from an engine. Nothing here imports JAX, so agents and coordinators stay light."""

import importlib
from collections.abc import Sequence
from types import ModuleType
from typing import Any, NamedTuple, Protocol

import numpy as np

from meshcut.backends.executable import Bundle
from meshcut.errors import BadInput
from meshcut.runtime.config import ChildSetup
from meshcut.runtime.protocol.messages import Endpoint, Fault

Block = Any
"""An array on the engine's device."""

ADAPTERS = {"native": "meshcut.runtime.worker.native_engine", "jax": "meshcut.runtime.worker.xla.engine"}
"""Each module has `start(setup) -> Engine`. The fork server imports it, so that must start no thread or backend."""


CollectiveTime = tuple[int, bool, float, float, float, int | None]
"""Its index, whether it ran in the background, its start and end, how long it waited, and for which rank most."""


class Waits(NamedTuple):
    """As in a Heartbeat."""

    link_silence_s: float = 0.0
    stuck_s: float = 0.0


class Engine(Protocol):
    endpoint: Endpoint
    survives_abort: bool
    """If not, the worker is replaced after an abort, and connects only once."""

    def load(self, bundle: Bundle) -> None:
        """Raises a MeshcutError if this machine cannot run it, or would get other bits."""

    def connect(self, run: str, generation: int, rank: int, endpoints: Sequence[Endpoint]) -> None: ...

    def call(self, function: str, blocks: Sequence[Block]) -> list[Block]:
        """Returns when the results are ready."""

    def put(self, array: np.ndarray) -> Block:
        """Copies."""

    def view(self, block: Block) -> np.ndarray:
        """Good until the block is passed to `call`."""

    def sent_bytes(self) -> int:
        """So far."""

    def stalled_s(self) -> float:
        """How long it has waited for other workers so far, or 0 if it cannot tell."""

    def record_collectives(self, capacity: int) -> None:
        """From now on, keeps the times of that many of the latest, if it can see them."""

    def take_collectives(self) -> Sequence[CollectiveTime]: ...

    # These are called from another thread, and never block.

    def extend_lease(self, until: float) -> None: ...

    def halt(self, generation: int, reason: str) -> None:
        """Sends nothing more in this generation, even one that is not connected yet. `connect` and `call` raise."""

    def fault(self, generation: int) -> Fault | None:
        """What the engine itself has found wrong in this generation."""

    def look(self, generation: int) -> Waits:
        """Called with every heartbeat of a generation."""

    def pulse(self) -> int:
        """Keeps changing while the working thread waits for others."""


def check_engine(name: str) -> None:
    if name not in ADAPTERS:
        raise BadInput(f"There is no engine called {name!r}. Choose among: {', '.join(ADAPTERS)}.")


def import_engine(name: str) -> ModuleType:
    return importlib.import_module(ADAPTERS[name])


def start_engine(setup: ChildSetup) -> Engine:
    return import_engine(setup.engine).start(setup)
