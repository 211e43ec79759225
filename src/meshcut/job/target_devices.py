"""Makes JAX describe the target's devices to the user's code, on a machine that has only CPUs.

Libraries choose their kernels by `jax.default_backend()` or `jax.devices()[0].platform`, when they are imported, when a
model is built and when it is traced. Left alone they would choose the CPU's, and the plan would certify a fallback.

The devices stay the real ones, so that code can still compute with them and put them in a mesh. Only their descriptions
change, and only for callers outside JAX and Meshcut, which must know what they really run on.
"""

import contextlib
import sys
from collections.abc import Callable, Iterator
from functools import cache, wraps
from typing import Any

import jax

from meshcut.hardware.target import Accelerator
from meshcut.jax_compat import xla_bridge, xla_client

_target = jax.make_user_context(None)
"""The description of this thread's target. JAX keys its caches of traces on it."""

_PASSING_ON = (__name__, "jax._src.xla_bridge", "jax._src.util", "jax._src.traceback_util")
_TOLD_THE_TRUTH = ("meshcut.", "jax.", "jaxlib.", "jax_plugins.")
_KERNEL_LIBRARIES = ("jax._src.cudnn.", "jax.experimental.pallas.ops.")
_TPU_KINDS = {"v5e": "TPU v5 lite", "v5p": "TPU v5", "v6e": "TPU v6 lite"}


@contextlib.contextmanager
def as_target(accelerator: Accelerator | None) -> Iterator[None]:
    """Runs a block in which this thread's user code sees the accelerator in place of the CPU. None changes nothing."""
    if accelerator is None:
        yield
        return
    _install()
    with _target(tuple(_description(accelerator).items())):
        yield


def on_host() -> contextlib.AbstractContextManager[Any]:
    """Returns a context in which this thread computes on the CPU, unless the user has hidden that from JAX.

    JAX takes most of a GPU's memory at its first operation there and keeps it, so no worker could have that GPU.
    """
    platforms = jax.config.values["jax_platforms"]
    return jax.default_device("cpu") if not platforms or "cpu" in platforms.split(",") else contextlib.nullcontext()


def _description(accelerator: Accelerator) -> dict[str, Any]:
    """Returns the attributes of such a `jax.Device` and of its client."""
    if gpu := accelerator.gpu:
        capability = ".".join(map(str, gpu.compute_capability))
        own = {"device_kind": gpu.model, "compute_capability": capability, "core_count": gpu.multiprocessors}
        return own | {"platform": "gpu", "platform_version": "cuda"}
    assert accelerator.tpu
    generation = accelerator.tpu.generation
    return {"platform": "tpu", "device_kind": _TPU_KINDS.get(generation, f"TPU {generation}")}


def _seen_by_caller() -> dict[str, Any]:
    """Returns the target's description, or nothing if the code that asks must see the real devices."""
    if _target.value is None:
        return {}
    frame: Any = sys._getframe()
    while frame.f_back and frame.f_globals.get("__name__") in _PASSING_ON:
        frame = frame.f_back
    module = str(frame.f_globals.get("__name__"))
    return (
        {} if module.startswith(_TOLD_THE_TRUTH) and not module.startswith(_KERNEL_LIBRARIES) else dict(_target.value)
    )


def _platform_names() -> tuple[str, ...]:
    """Returns JAX's names for the platform that the caller sees, or none if that is the real one."""
    return {"gpu": ("cuda", "gpu"), "tpu": ("tpu",)}.get(_seen_by_caller().get("platform", ""), ())


@cache
def _install() -> None:
    """Wraps JAX's ways of asking about devices. Outside `as_target`, the wrappers change nothing."""
    for name in ("platform", "device_kind", "compute_capability", "core_count"):
        _describe(xla_client.Device, name)
    for name in ("platform", "platform_version"):
        _describe(xla_client.Client, name)
    get_backend, platform_dependent = xla_bridge.get_backend, jax.lax.platform_dependent

    @wraps(get_backend)
    def backend_in_its_place(platform: Any = None) -> Any:
        return get_backend(None if platform in _platform_names() else platform)

    @wraps(platform_dependent)
    def branch_of_target(*arguments: Any, default: Callable[..., Any] | None = None, **branches: Any) -> Any:
        """Takes the target's branch even in the reference of `meshcut check`, which is compiled for a CPU."""
        names = _platform_names()
        chosen = next((branches[name] for name in names if name in branches), default) if names else None
        return chosen(*arguments) if chosen else platform_dependent(*arguments, default=default, **branches)

    xla_bridge.get_backend, jax.lax.platform_dependent = backend_in_its_place, branch_of_target


def _describe(kind: type, name: str) -> None:
    real = vars(kind).get(name)

    def read(self: Any) -> Any:
        if name in (seen := _seen_by_caller()):
            return seen[name]
        if real is None:
            raise AttributeError(name)  # Python then asks the device's `__getattr__`.
        return real.__get__(self)

    setattr(kind, name, property(read))
