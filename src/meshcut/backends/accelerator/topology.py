"""Describes a cluster of accelerators in the terms that XLA needs to compile for it without a device."""

from typing import Any

from meshcut.hardware.target import Gpu, Target
from meshcut.sharding.mesh import ceil_div

KIB = 1 << 10


def topology_arguments(target: Target, num_devices: int) -> dict[str, Any]:
    """Returns the arguments of `jax.experimental.topologies.get_topology_desc` for at least this many devices."""
    accelerator = target.accelerator
    assert accelerator
    machines, per_machine = ceil_div(num_devices, target.devices_per_machine), target.devices_per_machine
    if gpu := accelerator.gpu:
        topology = f"{machines}x1x{min(per_machine, num_devices)}"
        return {"platform": "cuda", "topology": topology, "target_config": _gpu_config(gpu, accelerator.memory_bytes)}
    assert accelerator.tpu
    shape = accelerator.tpu.slice_shape(min(per_machine, num_devices))
    return {
        "platform": "tpu",
        "topology_name": f"{accelerator.tpu.generation}:{'x'.join(map(str, shape))}",
        "chip_config_name": accelerator.tpu.chip_config,
        "chips_per_host_bounds": (2, 2, 1),
        "num_slices": machines,
        "wrap": [axis < len(shape) and accelerator.tpu.wraps(shape) for axis in range(3)],
    }


def _gpu_config(gpu: Gpu, memory_bytes: int) -> str:
    """Returns a `GpuTargetConfigProto` as text. The fixed limits are the same on every GPU since Volta."""
    major, minor = gpu.compute_capability
    fields = {
        "cuda_compute_capability": f"{{ major: {major} minor: {minor} }}",
        "core_count": gpu.multiprocessors,
        "fpus_per_core": gpu.fp32_units,
        "clock_rate_ghz": gpu.clock_ghz,
        "device_memory_size": memory_bytes,
        "memory_bandwidth": int(gpu.peak_memory_bytes_per_s),
        "l2_cache_size": gpu.l2_cache_bytes,
        "shared_memory_per_core": gpu.shared_memory_bytes,
        # From Ampere on, CUDA keeps 1 KiB of each block's shared memory for itself.
        "shared_memory_per_block_optin": gpu.shared_memory_bytes - (KIB if major >= 8 else 0),
        "shared_memory_per_block": 48 * KIB,
        "device_interconnect_info": f"{{ active_links: {gpu.nvlinks} }}",
        "threads_per_warp": 32,
        "threads_per_block_limit": 1024,
        "threads_per_core_limit": 2048,
        "registers_per_block_limit": 64 * KIB,
        "registers_per_core_limit": 64 * KIB,
        "block_dim_limit_x": 2**31 - 1,
        "block_dim_limit_y": 2**16 - 1,
        "block_dim_limit_z": 2**16 - 1,
    }
    device = " ".join(f"{name}: {value}" for name, value in fields.items())
    libraries = "dnn_version_info { major: 9 minor: 8 } runtime_version { major: 12 minor: 9 }"
    return f'gpu_device_info {{ {device} }} platform_name: "CUDA" {libraries} device_description_str: "{gpu.model}"'
