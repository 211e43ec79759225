"""Describes the hardware that a plan is made for: compute rates, memory, and the links between devices.

Rules say how much work an operation is, and of what kind. The target turns that into seconds. It is an explicit input
of the compiler and is stored with every plan, because the same inputs must always give the same plan.
"""

import enum
import re
from dataclasses import astuple, dataclass, field
from typing import NamedTuple, Protocol

from meshcut.sharding.mesh import Mesh, SubAxes, block_index, ceil_div, num_shards, prime_factors

KERNEL_S = 2e-6
"""The time that starting one kernel takes. It is what a larger program costs, beyond its arithmetic."""
GROUP_BYTES = 320 << 20
"""What NCCL is assumed to allocate on a GPU for each communicator. It is not measured."""
RESERVED_GROUPS = 4
"""The number of communicators that a GPU's `reserved_bytes` has room for."""
ATTENTION_KERNELS = ("auto", "cudnn", "exact", "loop")
"""The values of `Target.attention`."""
KERNEL_HEADROOM, LOOP_HEADROOM = 9 / 8, 5 / 4
"""The rows that an expert block is priced for, as a multiple of an even share, with the grouped kernel and without."""


class WorkKind(enum.Enum):
    """A unit in which work is counted. Most values name a field of `WorkCosts`."""

    FLOP = "flop"
    """One multiplication or addition in a matmul, a convolution or a similar dense kernel."""
    FLOAT8_FLOP = "float8_flop"
    """A flop of a matmul whose operands are both 8-bit floats."""
    GROUPED_FLOP = "grouped_flop"
    """A flop of a routed matmul that the grouped kernel can take. It is priced as a flop, with a block's headroom."""
    ATTENTION = "attention"
    """One flop of the matmuls in fused attention, with its share of the softmax."""
    CUDNN_ATTENTION = "cudnn_attention"
    EXACT_ATTENTION = "exact_attention"
    """These two take its place where a GPU has a kernel for the attention (rules/attention/choice.py)."""
    FACTORIZATION = "factorization"
    """One flop of a Cholesky, QR or similar factorization, or of a triangular solve."""
    BUTTERFLY = "butterfly"
    """One element's part in one stage of an FFT."""
    COMPARISON = "comparison"
    """One comparison of a sort, including the data that it moves."""
    CANDIDATE = "candidate"
    """One element that `top_k` considers."""
    HASH = "hash"
    """One evaluation of a counter-based random number generator."""


class KernelChoice(Protocol):
    """Work that different targets do with different kernels."""

    def kind_on(self, target: "Target") -> WorkKind: ...


class Work(NamedTuple):
    """The arithmetic that an operation does on its whole arrays, beyond reading and writing them."""

    amount: float = 0
    kind: WorkKind = WorkKind.FLOP
    choice: KernelChoice | None = None


@dataclass(frozen=True)
class WorkCosts:
    """The time that one unit of each kind of work takes, in matmul flops. The defaults were measured on CPUs."""

    flop: float = 1
    factorization: float = 10
    butterfly: float = 50
    comparison: float = 500
    candidate: float = 100
    hash: float = 120
    float8_flop: float = 0.5
    """It counts only on a GPU that has float8 units. Other devices widen the operands, and pay for a whole flop."""
    attention: float = 1.5
    cudnn_attention: float = 1.53
    """Its deterministic kernel ran at 392 TFLOP/s, on a GPU whose matmuls count as 600 (journal/gpu-attention.md)."""
    exact_attention: float = 1.66
    """It ran at 361 TFLOP/s in the same measurement."""

    def __post_init__(self) -> None:
        if not all(cost > 0 for cost in astuple(self)):
            raise ValueError("the cost of each kind of work must be above 0")


@dataclass(frozen=True)
class Link:
    """The speed of one level of the network."""

    bytes_per_s: float = 1e9
    """The rate at which one device can send while all of them are sending."""
    latency_s: float = 1e-5
    """The time that one round of small messages takes."""
    tail_s: float = 0.0
    """How long a large collective goes on after its bytes should have passed, because flows share a link unevenly."""

    def __post_init__(self) -> None:
        if not (self.bytes_per_s > 0 and self.latency_s >= 0 and 0 <= self.tail_s <= 1e9):
            raise ValueError("bytes_per_s must be above 0, and latency_s and tail_s at least 0")


@dataclass(frozen=True)
class Gpu:
    """What XLA must know about an NVIDIA GPU to compile for it. All of it is in the vendor's data sheet."""

    model: str
    compute_capability: tuple[int, int]
    multiprocessors: int
    fp32_units: int
    """The number of CUDA cores in one multiprocessor."""
    clock_ghz: float
    shared_memory_bytes: int
    """The most shared memory that one multiprocessor can have."""
    l2_cache_bytes: int
    peak_memory_bytes_per_s: float
    nvlinks: int

    def __post_init__(self) -> None:
        if not all(figure > 0 for figure in astuple(self)[2:-1]) or self.compute_capability < (7, 0):
            raise ValueError("a GPU's figures must be above 0, and its compute capability at least 7.0")
        if not re.fullmatch(r"[\w .-]+", self.model):
            raise ValueError("a GPU's model may have only letters, digits, spaces, dots and dashes")

    @property
    def has_float8(self) -> bool:
        """Whether its matrix units multiply 8-bit floats."""
        return self.compute_capability >= (8, 9)


@dataclass(frozen=True)
class Tpu:
    """A generation of TPU. The chips of a *slice* form a grid, in which each has links only to its neighbours."""

    generation: str
    """libtpu's name for it, such as "v4"."""
    torus_dims: int
    wrap_multiple: int
    """The grid's axes close into rings, and so make a torus, if all their lengths are multiples of this."""
    chip_config: str
    """libtpu's name for how a chip's cores are presented. "megacore" makes one device of two cores."""

    def __post_init__(self) -> None:
        if self.torus_dims not in (2, 3) or self.wrap_multiple < 1:
            raise ValueError("torus_dims must be 2 or 3, and wrap_multiple above 0")
        if not all(re.fullmatch(r"[\w-]*", name) for name in (self.generation, self.chip_config)):
            raise ValueError("a TPU's generation and chip_config may have only letters, digits and dashes")

    def slice_shape(self, chips: int) -> tuple[int, ...]:
        """Returns the most compact grid of whole hosts, each 2x2 chips, that has room for this many."""
        shape = [2, 2, 1][: self.torus_dims]
        for prime in sorted(prime_factors(ceil_div(chips, 4)), reverse=True):
            shortest = min(reversed(range(self.torus_dims)), key=shape.__getitem__)
            shape[shortest] *= prime
        return tuple(shape)

    def wraps(self, shape: tuple[int, ...]) -> bool:
        """Returns whether the two ends of each axis are linked, in a slice of this shape."""
        return all(length % self.wrap_multiple == 0 for length in shape)


class TorusAxis(NamedTuple):
    """One axis of a TPU slice, and the mesh's sub-axes that run along it."""

    sub_axes: SubAxes
    wraps: bool


@dataclass(frozen=True)
class Accelerator:
    """One GPU or one TPU chip."""

    name: str
    memory_bytes: int
    reserved_bytes: int
    """The part of the memory that the driver and the collectives library take, and that XLA therefore cannot use."""
    gpu: Gpu | None = None
    tpu: Tpu | None = None
    peak_flops_per_s: float = field(default=0.0, compare=False)
    """The vendor's figure for dense 16-bit matmuls, or 0 if it is not known. Reports use it, and it changes no plan."""

    def __post_init__(self) -> None:
        if (self.gpu is None) == (self.tpu is None):
            raise ValueError('an accelerator needs either "gpu" or "tpu"')
        if not 0 <= self.reserved_bytes < self.memory_bytes:
            raise ValueError("reserved_bytes must be at least 0, and below memory_bytes")

    @property
    def usable_bytes(self) -> int:
        """The most that XLA can have, and so the highest memory cap."""
        return self.memory_bytes - self.reserved_bytes

    def usable_bytes_with(self, groups: int) -> int:
        """Returns the most that XLA can have if NCCL keeps a communicator for each of this many groups of devices."""
        return self.usable_bytes - max(groups - RESERVED_GROUPS, 0) * GROUP_BYTES


@dataclass(frozen=True)
class Target:
    """A cluster of like machines with like devices. By default each device is a CPU core, and all links are alike."""

    devices_per_machine: int = 1
    """For TPUs, a machine is a slice: the chips that reach each other without going through their hosts."""
    inside: Link = Link()
    """The link between two devices of one machine. For TPUs it is one direction of one link to a neighbour."""
    between: Link = Link()
    """The link between devices of different machines."""
    flops_per_s: float = 1e11
    """The rate that one device sustains in a large matmul."""
    memory_bytes_per_s: float = 2e10
    """The rate at which one device reads or writes its own memory."""
    inner_axis: str | None = None
    """The mesh axis whose devices share machines as far as possible. None takes the last axes first."""
    work_costs: WorkCosts = WorkCosts()
    exposed_fraction: float = 1.0
    """The part of a transfer's time that still delays the step if arithmetic can run beside it."""
    accelerator: Accelerator | None = None
    """The kind of device, or None for CPUs. hardware.py has the ones that `--target` names."""
    attention: str = "auto"
    """The user's choice among a GPU's kernels for attention (docs/accelerators.md)."""
    failed_kernels: tuple[str, ...] = ()
    """The kernels that have failed their trial on the real GPUs (backends/accelerator/kernels/trials.py)."""

    def __post_init__(self) -> None:
        if self.attention not in ATTENTION_KERNELS:
            raise ValueError(f"attention must be one of {', '.join(ATTENTION_KERNELS)}")
        if not (self.devices_per_machine > 0 and self.flops_per_s > 0 and self.memory_bytes_per_s > 0):
            raise ValueError("devices_per_machine, flops_per_s and memory_bytes_per_s must be above 0")
        if not 0 < self.exposed_fraction <= 1:
            raise ValueError("exposed_fraction must be above 0, and at most 1")
        rates = (self.flops_per_s, self.memory_bytes_per_s, self.inside.bytes_per_s, self.between.bytes_per_s)
        costs = (self.inside.latency_s, self.between.latency_s, *astuple(self.work_costs))
        if not (all(1 <= rate <= 1e30 for rate in rates) and all(cost <= 1e9 for cost in costs)):
            # The solver's messages are 32-bit floats, which other figures could overflow.
            raise ValueError("rates must be from 1 to 1e30, and latencies and the costs of work at most 1e9")
        if self.accelerator and self.inner_axis:
            raise ValueError("accelerators are placed in mesh order, so put the inner axis last in the mesh instead")

    @property
    def platform(self) -> str:
        """JAX's name for the devices' platform."""
        if self.accelerator is None:
            return "cpu"
        return "cuda" if self.accelerator.gpu else "tpu"

    @property
    def peak_flops_per_s(self) -> float | None:
        """The rate that utilisation is measured against. A core has no vendor's figure, so its sustained rate serves.

        It is None for an accelerator whose description has no peak, or one below the rate that it is said to sustain.
        """
        peak = self.accelerator.peak_flops_per_s if self.accelerator else self.flops_per_s
        return peak if peak >= self.flops_per_s else None

    @property
    def is_hopper(self) -> bool:
        """Whether the devices are GPUs of the one generation that Meshcut's own kernels are written for."""
        return self._capability == (9, 0)

    @property
    def _capability(self) -> tuple[int, int]:
        return self.accelerator.gpu.compute_capability if self.accelerator and self.accelerator.gpu else (0, 0)

    def may_use(self, kernel: str) -> bool:
        """Returns whether "cudnn", or one of Meshcut's own kernels for GPUs, runs on these devices."""
        return kernel not in self.failed_kernels and (
            self._capability >= (8, 0) if kernel == "cudnn" else self.is_hopper
        )

    @staticmethod
    def for_machines(devices_per_machine: int) -> "Target":
        """Returns typical CPU machines: shared memory inside each, and one gigabit link out of it."""
        return Target(devices_per_machine, Link(3e9, 2e-5), Link(1.2e8 / devices_per_machine, 1e-3))

    def seconds(self, work: Work) -> float:
        """Returns the time that one device would take to do all of `work`."""
        gpu = self.accelerator and self.accelerator.gpu
        kind = work.choice.kind_on(self) if gpu and work.choice else work.kind
        if kind is WorkKind.GROUPED_FLOP:
            return self.seconds(Work(work.amount * (KERNEL_HEADROOM if self.may_use("grouped") else LOOP_HEADROOM)))
        if kind is WorkKind.FLOAT8_FLOP and not (gpu and gpu.has_float8):
            kind = WorkKind.FLOP
        return work.amount * getattr(self.work_costs, kind.value) / self.flops_per_s

    def flops_per_sent_byte(self, mesh: Mesh, sub_axes: SubAxes) -> float:
        """Returns the flops that take as long as sending one byte along these sub-axes."""
        link = self.inside if {*sub_axes} <= {*self.inside_sub_axes(mesh)} else self.between
        return self.flops_per_s / link.bytes_per_s

    def has_slow_links(self, mesh: Mesh) -> bool:
        """Returns whether the mesh spans machines whose links differ from those inside a machine."""
        return self.between != self.inside and self.devices_per_machine < mesh.size

    def needs_overlap(self, mesh: Mesh) -> bool:
        """Returns whether transfers should be moved beside arithmetic. GPUs gain by that even inside one machine."""
        return self.has_slow_links(mesh) or (self.platform == "cuda" and mesh.size > 1)

    def inside_sub_axes(self, mesh: Mesh) -> SubAxes:
        """Returns the sub-axes along which devices share a machine, most significant first."""
        chosen: SubAxes = ()
        for sub_axis in sorted(mesh.sub_axes, key=lambda sub_axis: (sub_axis.axis != self.inner_axis, sub_axis.stride)):
            if self.devices_per_machine % (num_shards(chosen) * sub_axis.size) == 0:
                chosen += (sub_axis,)
            elif self.accelerator:
                break  # Device i of the mesh is always device i of the hardware.
        return tuple(sorted(chosen, reverse=True))

    def torus_axes(self, mesh: Mesh) -> list[TorusAxis]:
        """Returns the axes of a TPU slice, x first. It is empty if switches join the devices of a machine.

        Devices are numbered along x, then y, then z. So on 8x8x8 chips, the mesh data=64, model=8 has "model" along x.
        """
        if not (self.accelerator and (tpu := self.accelerator.tpu)):
            return []
        shape = tpu.slice_shape(min(mesh.size, self.devices_per_machine))
        axes, stride = [], 1
        for length in shape:
            along = tuple(each for each in self.inside_sub_axes(mesh) if stride <= each.stride < stride * length)
            axes.append(TorusAxis(along, tpu.wraps(shape)))
            stride *= length
        return axes

    def stage_sub_axes(self, mesh: Mesh, stages: int) -> SubAxes:
        """Returns the sub-axes that tell pipeline stages apart, or none if the stages do not divide the mesh.

        Sub-axes between machines come first, because stages exist to keep the weights off the slow links.
        """
        chosen: SubAxes = ()
        inside = self.inside_sub_axes(mesh)
        for sub_axis in sorted(mesh.sub_axes, key=lambda sub_axis: sub_axis in inside):
            if stages % (num_shards(chosen) * sub_axis.size) == 0:
                chosen += (sub_axis,)
        return chosen if num_shards(chosen) == stages else ()

    def placement(self, mesh: Mesh) -> list[int]:
        """Returns all devices, ordered so that those which should share a machine are adjacent."""
        inside = self.inside_sub_axes(mesh)
        order = (*(sub_axis for sub_axis in mesh.sub_axes if sub_axis not in inside), *inside)
        return sorted(range(mesh.size), key=lambda device: block_index(order, device))
