"""Everything that workers need to run a job, as plain data. It is compiled once, cached and shipped."""

import math

import ml_dtypes  # noqa: F401  (teaches NumPy the name "bfloat16")
import msgspec
import numpy as np

from meshcut.sharding import Mesh, Sharding, Transfer
from meshcut.target import Target

MAX_METRIC_SIZE = 1 << 14
"""A metric with more elements than this is computed but not reported, because it would swell the run's history."""


class Leaf(msgspec.Struct, frozen=True):
    """An array as workers and the store see it. A typed key appears as its uint32 key data."""

    name: str
    shape: tuple[int, ...]
    dtype: str
    sharding: Sharding

    @property
    def block_shape(self) -> tuple[int, ...]:
        return self.sharding.block_shape(self.shape)

    @property
    def block_bytes(self) -> int:
        return math.prod(self.block_shape) * np.dtype(self.dtype).itemsize


class Move(msgspec.Struct, frozen=True):
    transfer: Transfer
    dtype: str


class Bucket(msgspec.Struct, frozen=True):
    """Moves that travel together, as one collective."""

    moves: tuple[Move, ...]
    background: bool = False
    """Whether arithmetic goes on while they travel."""


class Constant(msgspec.Struct, frozen=True):
    """An array that a function closes over, and that its executable takes as an argument. Every device holds it."""

    identity: str
    """Equal for constants with the same shape, dtype and contents."""
    shape: tuple[int, ...]
    dtype: str
    data: memoryview
    """The elements in row-major order. After decoding, this refers to the encoded bundle and is not a copy."""


class Executable(msgspec.Struct, frozen=True):
    """One per-device function. It takes and returns each leaf's padded block."""

    code: bytes
    inputs: tuple[Leaf, ...]
    outputs: tuple[Leaf, ...]
    donated: int
    """This many leading inputs are consumed, and their memory holds the same leading outputs."""
    collectives: tuple[Bucket, ...]
    """What the code's collective calls refer to, by index."""
    peak_bytes: int
    """Bound on arguments, results, temporaries, kernel scratch and message buffers during one call."""
    loaded_bytes: int = 0
    """Bound on the code once it is loaded, which is part of an idle worker."""
    extensions: tuple[str, ...] = ()
    """Of the processor, that the code's instructions need."""
    fuses_f16: bool = False
    """Whether it multiplies and adds f16 with one rounding. XLA does so only if the compiling processor can."""
    constants: tuple[Constant, ...] = ()
    """The code takes these as its last arguments. `peak_bytes` leaves them out, because functions may share them."""
    embedded_bytes: int = 0
    """The size of the arrays that are part of the code itself."""


class Bundle(msgspec.Struct, frozen=True):
    """A training job has these functions; metrics are replicated.

    init:      (key data) -> state
    step:      (state..., batch...) -> (state..., metrics...), with the state donated
    evaluate:  (state..., batch...) -> metrics, if the job has one

    A plain function is a bundle with the single function "call".
    """

    plan_hash: str
    program_hash: str
    """Of the single-device program, whatever the mesh. A resumed run must match it."""
    engine: str
    mesh: Mesh
    target: Target
    numerics: dict[str, str]
    functions: dict[str, Executable]
    peak_bytes: int
    """The worst function's peak, plus a snapshot of the state and the batches that are made ahead."""
    process_bytes: int
    sent_bytes: int
    collectives: int
    predicted_step_s: float = 0.0

    @property
    def figures(self) -> dict[str, object]:
        """What `--json` says about a plan."""
        names = ("plan_hash", "peak_bytes", "process_bytes", "sent_bytes", "collectives", "predicted_step_s")
        return {"fits": True, "mesh": self.mesh.sizes} | {name: getattr(self, name) for name in names}

    @property
    def extensions(self) -> set[str]:
        return {name for executable in self.functions.values() for name in executable.extensions}

    @property
    def state(self) -> tuple[Leaf, ...]:
        return self.functions["init"].outputs

    @property
    def batch(self) -> tuple[Leaf, ...]:
        return self.functions["step"].inputs[len(self.state) :]

    @property
    def metrics(self) -> tuple[Leaf, ...]:
        return self.functions["step"].outputs[len(self.state) :]
