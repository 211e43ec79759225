"""The output of a backend: everything that workers need to run a job, as plain data that can be cached and shipped."""

import math
from collections.abc import Mapping

import ml_dtypes  # noqa: F401  (teaches NumPy the name "bfloat16")
import msgspec
import numpy as np

from meshcut.backends.effects import Effect, count_arrays
from meshcut.hardware.target import Target
from meshcut.metrics.media import IMAGE, kind_of
from meshcut.sharding import Mesh, Sharding, Transfer

BOUNDS = ("peak_bytes", "process_bytes", "slot_bytes", "sent_bytes", "machine_sent_bytes", "collectives")
"""The figures for which a run with several plans reports the worst."""
MAX_METRIC_SIZE = 1 << 14
"""A metric with more elements than this is computed but not reported, because it would swell the run's history."""
PROBE, COUNT_NANS = "probe", "count_nans"
"""The functions that search a step for its first NaN (see compiler/probe.py)."""
SAVED_PREFIX = "(saved)/"
"""The start of the names of the leaves that hold a step's intermediate values (see frontend/saving.py)."""
EFFECTS = "(effects)"
"""The start of the names of the outputs that hold the arguments of prints and checks."""
WAITING = "waiting for"
"""The start of the names of the parts of a replayed call in which no kernel runs."""
SET_PREFIX = "evaluate/"
"""The data set "valid" has the function "evaluate/valid"."""
SHAPES = "//"
"""In the name of a function that is compiled for other shapes (additions.py), this follows its own name."""


def own_name(function: str) -> str:
    """Returns a function's name without the shapes that it may have been compiled for."""
    return function.partition(SHAPES)[0]


def is_evaluation(function: str) -> bool:
    """Returns whether a function is the job's `evaluate`, or that of one of its data sets."""
    return function == "evaluate" or function.startswith(SET_PREFIX)


class Leaf(msgspec.Struct, frozen=True):
    """An input or output array as workers and checkpoints see it. A typed key appears as its uint32 key data."""

    name: str
    shape: tuple[int, ...]
    dtype: str
    sharding: Sharding

    @property
    def block_shape(self) -> tuple[int, ...]:
        """The shape of one device's block, including padding."""
        return self.sharding.block_shape(self.shape)

    @property
    def block_bytes(self) -> int:
        """The size of one device's block."""
        return math.prod(self.block_shape) * np.dtype(self.dtype).itemsize


def aligned_bytes(size: int) -> int:
    """Returns the room that a block takes in a copy of the state, where each begins a line of the processor's cache."""
    return size + -size % 64


def is_reported(name: str, size: int) -> bool:
    """Returns whether a metric of this many elements is sent. An image has been made small enough already."""
    return size <= MAX_METRIC_SIZE or kind_of(name) == IMAGE


def may_hold_nans(dtype: str) -> bool:
    """Returns whether workers count the NaNs in a leaf of the state that has this dtype."""
    return "float" in dtype or "complex" in dtype


class Move(msgspec.Struct, frozen=True):
    """The transfer of one array between shardings, together with its dtype."""

    transfer: Transfer
    dtype: str


class Bucket(msgspec.Struct, frozen=True):
    """A group of moves that are carried out together, as one collective."""

    moves: tuple[Move, ...]
    background: bool = False
    """Whether arithmetic continues while the moves are in progress."""


class Constant(msgspec.Struct, frozen=True):
    """An array that a function closes over, and that its executable takes as an argument. Every device holds it."""

    identity: str
    """Equal for constants with the same shape, dtype and contents."""
    shape: tuple[int, ...]
    dtype: str
    data: memoryview
    """The elements in row-major order. After decoding, this refers to the encoded bundle and is not a copy."""


class Trial(msgspec.Struct, frozen=True):
    """A module that compares one of a GPU's kernels with plain operations (accelerator/kernels/trials.py)."""

    kernel: str
    shapes: str
    code: bytes
    workspace_bytes: int
    """What the memory bound allows for cuDNN's workspace at these shapes."""


class Executable(msgspec.Struct, frozen=True):
    """One compiled per-device function. It takes and returns a padded block for each leaf."""

    code: bytes
    """The executable, as XLA serializes it. For an accelerator it is the StableHLO module, as text."""
    inputs: tuple[Leaf, ...]
    outputs: tuple[Leaf, ...]
    donated: int
    """The number of leading inputs whose memory is reused for the same leading outputs."""
    collectives: tuple[Bucket, ...]
    """The collectives that the code refers to by index. It is empty if XLA runs them itself."""
    peak_bytes: int
    """A bound on the arguments, results, temporaries and scratch of one call.

    It leaves out what functions share, such as constants and message buffers. `Backend.memory` adds those.
    """
    kept_bytes: dict[str, int] = {}
    """What libraries allocate during a call and never free, under names that are equal if functions share it."""
    loaded_bytes: int = 0
    """An estimate of the memory that the code takes once it is loaded."""
    loading_bytes: int = 0
    """An estimate of how much more it takes while it is being loaded."""
    constants: tuple[Constant, ...] = ()
    """The arrays that the code takes as its last arguments."""
    embedded_bytes: int = 0
    """The size of the arrays that are part of the code itself."""
    call_targets: tuple[str, ...] = ()
    """The names of the functions that the code reaches through custom calls."""
    kernels: int = 0
    """The number of kernels that XLA generated."""
    extensions: tuple[str, ...] = ()
    """The processor extensions that the code needs."""
    fuses_f16: bool = False
    """Whether the code multiplies and adds f16 with one rounding. XLA does so only if the compiling processor can."""
    sent_bytes: int | None = None
    """What the code's own collectives send in one call, if the platform counts that. It replaces the plan's figure."""
    machine_sent_bytes: int = 0
    """How much of that leaves the busiest machine."""
    xla_options: dict[str, bool | int | float | str] = {}
    """The options under which an accelerator's module was certified, and with which workers compile it."""
    overlaps: bool = False
    """Whether those include the options that pipeline collectives."""
    replayed: dict[str, float] = {}
    """The parts of one call's time, by the schedule that XLA has compiled for a GPU (accelerator/schedule.py)."""
    groups: tuple[str, ...] = ()
    """A name for each way in which a GPU's module divides the devices into groups. Each takes an NCCL communicator."""
    trials: tuple[Trial, ...] = ()
    """Those of the trials of the code's kernels that no real GPU has passed yet."""
    vouched: tuple[int, ...] = ()
    """The donated inputs for which a last, extra result says whether they cannot have gained a NaN."""
    passed_on: tuple[int, ...] = ()
    """The donated inputs that are their own outputs. The code neither takes them over nor returns them."""
    greeting: "Executable | None" = None
    """A tiny function that connects the groups of devices that this one uses, if they talk through Gloo."""

    @property
    def uses_lapack(self) -> bool:
        """Whether a worker must load LAPACK to run the code."""
        return any(target.startswith("lapack_") for target in self.call_targets)


def crowded_bytes(functions: Mapping[str, Executable], target: Target, cap_bytes: int | None) -> int:
    """Returns by how much XLA's pool must stay below the cap, so that NCCL's communicators fit beside it."""
    if not (target.accelerator and cap_bytes):
        return 0
    groups = {group for each in functions.values() for group in each.groups}
    return max(cap_bytes - target.accelerator.usable_bytes_with(len(groups)), 0)


class Bundle(msgspec.Struct, frozen=True):
    """The compiled functions of a job, with the figures that the compiler promises about them.

    A training job has these functions, whose metrics are replicated:

        init:      (key data) -> state
        step:      (state..., batch...) -> (state..., metrics...), with the state donated
        evaluate:  (state..., batch...) -> metrics, if the job has one, and likewise for each of its data sets
        derive:    (state..., key data, arrays that `init` reads...) -> state, if leaves follow from loaded weights

    A plain function becomes a bundle with the single function "call".
    """

    plan_hash: str
    program_hash: str
    """The hash of the single-device program, whatever the mesh. A resumed run must match it."""
    engine: str
    mesh: Mesh
    target: Target
    numerics: dict[str, str]
    functions: dict[str, Executable]
    peak_bytes: int
    """A bound on all that a worker holds beyond an idle one. The memory cap applies to this."""
    process_bytes: int
    """A bound on a worker's resident memory: `peak_bytes` plus an estimate of an idle worker."""
    sent_bytes: int
    collectives: int
    predicted_step_s: float = 0.0
    loaded_process_bytes: int = 0
    """The most resident memory that a worker may have before its first step, if `process_bytes` is to hold."""
    rewrites: tuple[str, ...] = ()
    """What the compiler changed in the step, such as recomputing activations, in words for the user."""
    has_stages: bool = False
    machine_sent_bytes: int = 0
    """The payload that leaves the worst machine in a step, if each has the target's number of devices."""
    cap_bytes: int | None = None
    """The memory cap that the plan was made for. On an accelerator, XLA's pool is this less `crowded_bytes`."""
    optimality_gap: float = 1.0
    """The most of the step's time that other shardings of the rewritten step could save, by the planner's model."""
    evaluate_hash: str = ""
    """The hash of the per-device `evaluate`. The other hashes leave it out, because a resumed run may change it."""
    effects: dict[str, tuple[Effect, ...]] = {}
    """The prints and checks of each function that has any. Their arrays follow the function's metrics."""
    model_flops: float = 0.0
    """What the model needs for one step, on all devices together (compiler/model_flops)."""
    slot_bytes: int = 0
    """A bound on the slots that the agent holds for each worker, or 0 if the cap has no room for any."""
    timeline_step_s: float = 0.0
    """The step by the planner's model. `predicted_step_s` is the longer of this and `replayed_step_s`."""

    @property
    def replayed(self) -> dict[str, float]:
        """The parts of the step by XLA's compiled schedule. Only a GPU's plan has any."""
        return self.functions["step" if "step" in self.functions else "call"].replayed

    @property
    def replayed_step_s(self) -> float:
        return sum(self.replayed.values())

    @property
    def at_peak_s(self) -> float | None:
        """The time of the model's flops at the devices' peak rate. A step's utilisation is this over its time."""
        peak = self.target.peak_flops_per_s
        return self.model_flops / (self.mesh.size * peak) if peak else None

    @property
    def predicted_mfu(self) -> float | None:
        """The predicted utilisation, or None if the devices' peak is not known."""
        return self.at_peak_s and self.at_peak_s / self.predicted_step_s

    @property
    def has_stand_ins(self) -> bool:
        """Whether the plan is for accelerators, but its code is for CPUs that stand in for them."""
        return self.target.accelerator is not None and self.numerics.get("device") == "cpu"

    @property
    def crowded_bytes(self) -> int:
        """The part of the cap that NCCL takes for its groups, beyond the device's reserve. It is in `peak_bytes`."""
        return crowded_bytes(self.functions, self.target, self.cap_bytes)

    @property
    def figures(self) -> dict[str, object]:
        """The fields that `--json` prints for a plan."""
        names = ("plan_hash", "peak_bytes", "process_bytes", "sent_bytes", "collectives", "predicted_step_s")
        more: tuple[str, ...] = ("slot_bytes", "machine_sent_bytes", "optimality_gap", "model_flops", "predicted_mfu")
        more += ("timeline_step_s", "replayed_step_s") if self.replayed_step_s else ()
        figures = {name: getattr(self, name) for name in (*names, *more)}
        return {"fits": True, "mesh": self.mesh.sizes, **figures, "rewrites": list(self.rewrites)}

    @property
    def trials(self) -> list[Trial]:
        """The distinct trials of all the functions."""
        return list(dict.fromkeys(trial for executable in self.functions.values() for trial in executable.trials))

    @property
    def extensions(self) -> set[str]:
        """The processor extensions that any of the functions needs."""
        return {name for executable in self.functions.values() for name in executable.extensions}

    @property
    def state(self) -> tuple[Leaf, ...]:
        """The leaves of the training state."""
        return self.functions["init"].outputs

    @property
    def batch(self) -> tuple[Leaf, ...]:
        """The leaves of a training batch."""
        return self.batch_of("step")

    def batch_of(self, function: str) -> tuple[Leaf, ...]:
        """Returns the inputs of a function that follow the state."""
        return self.functions[function].inputs[len(self.state) :]

    @property
    def evaluations(self) -> list[str]:
        """The names of the functions that evaluate."""
        return list(filter(is_evaluation, self.functions))

    @property
    def metrics(self) -> tuple[Leaf, ...]:
        """The leaves of a step's metrics."""
        return self.results_of("step")[len(self.state) :]

    def results_of(self, function: str) -> tuple[Leaf, ...]:
        """Returns the outputs that the user's function returns, without those of its prints and checks."""
        outputs = self.functions[function].outputs
        return outputs[: len(outputs) - count_arrays(self.effects.get(function, ()))]
