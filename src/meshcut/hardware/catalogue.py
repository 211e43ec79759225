"""Describes the accelerators that `--target` can name, and reads a user's own description from a JSON file.

Sizes and peak rates are the vendors' published figures: NVIDIA's data sheets and CUDA programming guide, and Google's
Cloud TPU documentation. Sustained rates are those peaks with a discount. None of them has been measured here.
"""

import os
from dataclasses import replace
from pathlib import Path
from typing import Any

import msgspec

from meshcut.errors import BadInput
from meshcut.hardware.target import Accelerator, Gpu, Link, Target, Tpu, WorkCosts
from meshcut.storage import carried

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30

GPU_RESERVE_BYTES = 9 * GIB // 4
"""What a GPU loses to the driver, the CUDA context and its kernels (about 1 GiB), and to NCCL's buffers."""

EXPOSED_FRACTION = 0.3
"""Overlap is never free: collectives take cores and memory bandwidth, and some outlast the arithmetic beside them."""

ACCELERATOR_WORK = WorkCosts(factorization=100, butterfly=100, comparison=2000, candidate=500, hash=1500, attention=20)
"""Matrix units make a matmul's flop far cheaper than any other work, compared with a CPU. Attention's loop takes each
block of its scores through memory (journal/bugs/k06_cudnn_rounds_plain_attention.md)."""

_PEAKS = {"v100": 125e12, "a100": 312e12, "h100": 989e12, "h200": 989e12, "b200": 2250e12}
_PEAKS |= {"tpu-v4": 275e12, "tpu-v6e": 918e12}
"""Each data sheet's rate for dense matmuls in 16 bits. Other trainers give their MFU against the same."""


def _gpu_cluster(name: str, gpu: Gpu, gib: int, flops_per_s: float, nvlink: float, network: float) -> Target:
    """Returns machines with eight GPUs each, joined by NVLink inside a machine and by InfiniBand between machines."""
    return Target(
        devices_per_machine=8,
        inside=Link(nvlink, 5e-6),
        between=Link(network, 1e-4),
        flops_per_s=flops_per_s,
        memory_bytes_per_s=0.8 * gpu.peak_memory_bytes_per_s,
        work_costs=ACCELERATOR_WORK,
        exposed_fraction=EXPOSED_FRACTION,
        accelerator=Accelerator(name, gib * GIB, GPU_RESERVE_BYTES, gpu=gpu, peak_flops_per_s=_PEAKS[name]),
    )


TARGETS = {
    "cpu": Target(),
    # The SXM2 card with 32 GB, in a DGX-1: 150 GB/s of NVLink each way and 4 x 100 Gbit/s a machine.
    "v100": _gpu_cluster(
        "v100", Gpu("Tesla V100-SXM2-32GB", (7, 0), 80, 64, 1.53, 96 * KIB, 6 * MIB, 900e9, 6), 32, 75e12, 110e9, 5.5e9
    ),
    # The SXM4 card with 80 GB, in a DGX A100: 300 GB/s of NVLink each way and 200 Gbit/s a GPU.
    "a100": _gpu_cluster(
        "a100",
        Gpu("NVIDIA A100-SXM4-80GB", (8, 0), 108, 64, 1.41, 164 * KIB, 40 * MIB, 2039e9, 12),
        80,
        190e12,
        230e9,
        22e9,
    ),
    # The SXM5 card, in a DGX H100: 450 GB/s of NVLink each way and 400 Gbit/s a GPU.
    "h100": _gpu_cluster(
        "h100",
        Gpu("NVIDIA H100 80GB HBM3", (9, 0), 132, 128, 1.98, 228 * KIB, 50 * MIB, 3350e9, 18),
        79,
        600e12,
        350e9,
        45e9,
    ),
    # The SXM card, in a DGX H200: an H100 with more and faster memory.
    "h200": _gpu_cluster(
        "h200", Gpu("NVIDIA H200", (9, 0), 132, 128, 1.98, 228 * KIB, 50 * MIB, 4800e9, 18), 139, 600e12, 350e9, 45e9
    ),
    # The SXM6 card, in a DGX B200: 900 GB/s of NVLink each way and 400 Gbit/s a GPU.
    "b200": _gpu_cluster(
        "b200",
        Gpu("NVIDIA B200", (10, 0), 148, 128, 1.965, 228 * KIB, 126 * MIB, 7700e9, 18),
        178,
        1350e12,
        700e9,
        45e9,
    ),
    # 1,200 GB/s of memory. A slice is a three-dimensional torus, of up to 4,096 chips.
    # By default its compiler overlaps no gathers or sums with arithmetic.
    "tpu-v4": Target(
        devices_per_machine=4096,
        inside=Link(40e9, 5e-6),
        between=Link(5e9, 1e-4),
        flops_per_s=165e12,
        memory_bytes_per_s=960e9,
        work_costs=ACCELERATOR_WORK,
        accelerator=Accelerator(
            "tpu-v4", 32 * GIB, 1280 * MIB, tpu=Tpu("v4", 3, 4, "megacore"), peak_flops_per_s=_PEAKS["tpu-v4"]
        ),
    ),
    # 1,600 GB/s of memory. A slice is a two-dimensional torus, of up to 256 chips.
    "tpu-v6e": Target(
        devices_per_machine=256,
        inside=Link(80e9, 5e-6),
        between=Link(6e9, 1e-4),
        flops_per_s=550e12,
        memory_bytes_per_s=1280e9,
        work_costs=ACCELERATOR_WORK,
        exposed_fraction=EXPOSED_FRACTION,
        accelerator=Accelerator(
            "tpu-v6e", 32 * GIB, 800 * MIB, tpu=Tpu("v6e", 2, 16, "default"), peak_flops_per_s=_PEAKS["tpu-v6e"]
        ),
    ),
}


def find_target(given: str | os.PathLike[str] | Target) -> Target:
    """Returns the target that a name or a file stands for."""
    if isinstance(given, Target):
        return given
    if given in TARGETS:
        return TARGETS[str(given)]
    if not os.path.isfile(given) and Path(given) not in carried.submitted:
        raise BadInput(f'There is no target "{given}". Choose one of {", ".join(TARGETS)}, or name a JSON file.')
    return read_target(Path(given))


def target_for_device_kind(device_kind: str) -> Target | None:
    """Returns the named target for a `jax.Device.device_kind`, such as "NVIDIA H100 PCIe", if there is one."""
    names = {name.upper(): name for name, target in TARGETS.items() if target.platform == "cuda"}
    names |= {"TPU v4": "tpu-v4", "TPU v6": "tpu-v6e"}
    return next((TARGETS[name] for word, name in names.items() if word in device_kind), None)


def read_target(path: Path, base: Target = Target()) -> Target:
    """Reads a JSON file with some of `Target`'s fields. The rest are `base`'s, or those of the target under "like"."""
    try:
        given = msgspec.json.decode(carried.read_named(path), type=dict[str, Any])
        if (like := given.pop("like", None)) is not None:
            if like not in list(TARGETS):
                raise ValueError(f'"like" must be one of {", ".join(TARGETS)}')
            base = TARGETS[like]
        target = msgspec.convert(_merged(msgspec.to_builtins(base), given), Target)
        _refuse_unknown_fields(given, msgspec.to_builtins(target))
        return target
    except OSError as error:
        raise BadInput(f"{path} cannot be read: {error.strerror}. Check the path.") from None
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        pages = "docs/internals/planner.md and docs/accelerators.md have examples"
        raise BadInput(f"{path} does not describe links or devices: {error}. {pages}.") from None


def with_workers_per_machine(target: Target | None, count: int) -> Target:
    """Returns the target on machines of this many workers. A TPU's links join chips whatever their hosts."""
    if not 1 <= count <= 10**6:
        raise BadInput(f"--workers-per-machine is {count}. It must be at least 1, and at most a million.")
    if target is None:
        return Target.for_machines(count)
    return target if target.accelerator and target.accelerator.tpu else replace(target, devices_per_machine=count)


def _merged(base: Any, changes: Any) -> Any:
    if not (isinstance(base, dict) and isinstance(changes, dict)):
        return changes
    return base | {name: _merged(base.get(name), value) for name, value in changes.items()}


def _refuse_unknown_fields(given: dict[str, Any], known: dict[str, Any]) -> None:
    """Raises ValueError for a misspelt key at any depth, which msgspec would ignore in a dataclass."""
    for name, value in given.items():
        if name not in known:
            raise ValueError(f'"{name}" is not one of {", ".join(known)}')
        if isinstance(value, dict) and isinstance(known[name], dict):
            _refuse_unknown_fields(value, known[name])
