"""Describes the devices of a caller's mesh as a `Target`, for when the caller names none."""

from dataclasses import replace
from typing import Any

import jax

from meshcut.hardware.catalogue import TARGETS, target_for_device_kind
from meshcut.hardware.target import Target

NEAREST = {"gpu": "h100", "tpu": "tpu-v6e"}
"""This maps each platform to the target whose rates are assumed for an unknown device. They only affect the speed."""
POOL_UNIT_BYTES = 256 << 20
"""The pool's size is rounded down to this, because like devices in two processes must give the same target."""


def target_of(device: Any) -> Target | None:
    """Returns the target for a `jax.Device`, or None for a CPU. Its memory is the pool that JAX has made."""
    if device.platform not in NEAREST:
        return None
    target = target_for_device_kind(device.device_kind) or TARGETS[NEAREST[device.platform]]
    assert target.accelerator
    accelerator = target.accelerator
    if accelerator.gpu and hasattr(device, "compute_capability"):  # It decides which kernels can run.
        major, minor = map(int, device.compute_capability.split(".")[:2])
        accelerator = replace(accelerator, gpu=replace(accelerator.gpu, compute_capability=max((major, minor), (7, 0))))
    if pool_bytes := _pool_bytes(device) // POOL_UNIT_BYTES * POOL_UNIT_BYTES:
        accelerator = replace(accelerator, memory_bytes=pool_bytes, reserved_bytes=0)
    return replace(target, accelerator=accelerator)


def _pool_bytes(device: Any) -> int:
    """Returns 0 if the allocator has no pool, or if the device is only described, as for compiling ahead of time."""
    try:
        return int((device.memory_stats() or {}).get("bytes_limit", 0))
    except jax.errors.JaxRuntimeError:
        return 0
