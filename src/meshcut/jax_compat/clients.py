"""What lies below `jax.jit`: StableHLO modules, jaxlib's bindings and PJRT's clients."""

import math
import re
import sys
from collections.abc import Mapping
from typing import Any

import jax
import numpy as np
from jax._src import config, dispatch, distributed, lib, xla_bridge

from meshcut.errors import MeshcutError

jaxlib_core, xla_client, lapack = lib._jax, lib.xla_client, lib.lapack
"""jaxlib's bindings, with which workers load and run executables below `jax.jit`."""


def to_stablehlo(traced: jax.stages.Traced, platform: str) -> Any:
    """Lowers a function to a module that takes the function's arguments and no others.

    By default, JAX 0.12 would add an argument for each constant of more than 1 KiB.
    """
    # JAX marks cuDNN's attention as needing real devices, but only the wrappers that partition it do.
    needing_devices = dispatch.prim_requires_devices_during_lowering
    needing_devices -= {each for each in needing_devices if re.fullmatch("dot_product_attention_[fb]wd", each.name)}
    with config.embedded_constants_max_bytes(sys.maxsize):
        return traced.lower(lowering_platforms=(platform,)).compiler_ir("stablehlo")


def replica_groups(groups: Any, axis_sizes: Mapping[str, int]) -> np.ndarray:
    """Returns a row of devices for each group of a collective. JAX 0.12 names their mesh axes, and 0.10 lists them."""
    if hasattr(groups, "__len__"):
        return np.array(groups)
    axes = [[*axis_sizes].index(name) for name in re.findall(r'axis_ref<name = "(.*?)"', str(groups))]
    devices = np.arange(math.prod(sizes := [*axis_sizes.values()])).reshape(sizes)
    return np.moveaxis(devices, axes, range(-len(axes), 0)).reshape(-1, math.prod(sizes[axis] for axis in axes))


def coordination_client() -> Any:
    """Returns this process's client of `jax.distributed`'s key-value store, or None."""
    return distributed.global_state.client


def plugin_client(name: str, options: Mapping[str, Any], coordination: Any) -> Any:
    """Makes a client of a PJRT plugin such as "cuda". It is not one of JAX's own backends, which stay on the CPU."""
    xla_bridge._discover_and_register_pjrt_plugins()
    if not xla_client.pjrt_plugin_loaded(name):
        raise MeshcutError(f"JAX could not load its {name} plugin. Run `meshcut doctor`, or install 'jax[cuda12]'.")
    if not xla_client.pjrt_plugin_initialized(name):
        xla_client.initialize_pjrt_plugin(name)
    return xla_client.make_c_api_client(name, dict(options), coordination)
