"""Asks NVIDIA's driver about this machine's GPUs. XLA says nothing about a GPU until it has taken its memory."""

import ctypes
import mmap
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from typing import Any, NamedTuple

from meshcut.errors import BadInput

_OUT_OF_MEMORY = 2
_CAPABILITY_ATTRIBUTES = (75, 76)
"""CU_DEVICE_ATTRIBUTE_COMPUTE_CAPABILITY_MAJOR and _MINOR."""
_MOST_PROCESSES = 64
_PROCESS_BYTES = 24
"""The size of nvmlProcessInfo_t."""


class VisibleGpu(NamedTuple):
    """One of the GPUs that CUDA_VISIBLE_DEVICES lets this process use."""

    model: str
    compute_capability: tuple[int, ...]
    memory_bytes: int


def visible_gpus() -> list[VisibleGpu]:
    """Lists the GPUs in CUDA's order. This takes none of their memory."""
    gpus = []
    for index in range(_read("cuDeviceGetCount", ctypes.c_int)):
        device, name = _read("cuDeviceGet", ctypes.c_int, index), ctypes.create_string_buffer(256)
        _check(_driver().cuDeviceGetName(name, len(name), device), "cuDeviceGetName")
        capability = tuple(_read("cuDeviceGetAttribute", ctypes.c_int, each, device) for each in _CAPABILITY_ATTRIBUTES)
        gpus.append(VisibleGpu(name.value.decode(), capability, _read("cuDeviceTotalMem_v2", ctypes.c_size_t, device)))
    return gpus


def free_bytes(index: int) -> int:
    """Returns a GPU's free memory, once this process has a context on it. XLA later uses the same context."""
    if (context := _primary_context(index)) is None:
        return 0
    with _current(context):
        return _read("cuMemGetInfo_v2", ctypes.c_size_t, ctypes.byref(ctypes.c_size_t()))


def pinned_page(index: int) -> int:
    """Returns the address of a page of the host's memory, to which a GPU can copy without the host's help."""
    with _current(_primary_context(index)):
        return _read("cuMemAllocHost_v2", ctypes.c_void_p, ctypes.c_size_t(mmap.PAGESIZE))


def copy_to_host_address() -> int:
    """Returns the address of the driver's function that queues a copy to the host on a stream."""
    return ctypes.cast(_driver().cuMemcpyDtoHAsync_v2, ctypes.c_void_p).value or 0


def own_memory_traffic(index: int) -> float:
    """Returns the share of about the last second in which a GPU's memory was being read or written.

    It is 0 if the traffic may be another process's, or if the driver does not measure it, as under MIG.
    """
    nvml, gpu, percents = _nvml(), ctypes.c_void_p(), (ctypes.c_uint * 2)()
    count, processes = ctypes.c_uint(_MOST_PROCESSES), ctypes.create_string_buffer(_MOST_PROCESSES * _PROCESS_BYTES)
    error = (
        nvml.nvmlDeviceGetHandleByPciBusId_v2(_bus(index), ctypes.byref(gpu))
        or nvml.nvmlDeviceGetComputeRunningProcesses_v3(gpu, ctypes.byref(count), processes)
        or nvml.nvmlDeviceGetUtilizationRates(gpu, percents)
    )
    _, memory_percent = percents
    return 0.0 if error or count.value > 1 else memory_percent / 100


def unused_bytes(index: int) -> int:
    """Returns a GPU's free memory without taking any for a context, or 0 if the driver does not say, as under MIG."""
    nvml, gpu, total_free_used = _nvml(), ctypes.c_void_p(), (ctypes.c_ulonglong * 3)()
    error = nvml.nvmlDeviceGetHandleByPciBusId_v2(_bus(index), ctypes.byref(gpu))
    return 0 if error or nvml.nvmlDeviceGetMemoryInfo(gpu, total_free_used) else int(total_free_used[1])


def driver_version() -> int:
    """Returns the newest CUDA that the driver supports, such as 13000."""
    return _read("cuDriverGetVersion", ctypes.c_int)


def _bus(index: int) -> Any:
    bus, device = ctypes.create_string_buffer(32), _read("cuDeviceGet", ctypes.c_int, index)
    _check(_driver().cuDeviceGetPCIBusId(bus, len(bus), device), "cuDeviceGetPCIBusId")
    return bus


def _primary_context(index: int) -> ctypes.c_void_p | None:
    """Returns a GPU's context, or None if the GPU has no room for it yet."""
    context = ctypes.c_void_p()
    status = _driver().cuDevicePrimaryCtxRetain(ctypes.byref(context), _read("cuDeviceGet", ctypes.c_int, index))
    if status == _OUT_OF_MEMORY:
        return None
    _check(status, "cuDevicePrimaryCtxRetain")
    return context


@contextmanager
def _current(context: ctypes.c_void_p | None) -> Iterator[None]:
    _check(_driver().cuCtxPushCurrent_v2(context), "cuCtxPushCurrent")
    try:
        yield
    finally:
        _driver().cuCtxPopCurrent_v2(ctypes.byref(ctypes.c_void_p()))


@cache
def _driver() -> ctypes.CDLL:
    try:
        driver = ctypes.CDLL("libcuda.so.1")
    except OSError:
        raise BadInput(
            "This machine has no NVIDIA driver, and so no GPU to run on.\n"
            "Use `meshcut submit` or a machine with GPUs. To rehearse on CPUs, add --stand-in."
        ) from None
    _check(driver.cuInit(0), "cuInit")
    return driver


@cache
def _nvml() -> ctypes.CDLL:
    """Returns the driver's management library. It ignores CUDA_VISIBLE_DEVICES, so its numbers are not CUDA's."""
    nvml = ctypes.CDLL("libnvidia-ml.so.1")
    _check(nvml.nvmlInit_v2(), "nvmlInit")
    return nvml


def _read(function: str, kind: Any, *arguments: Any) -> int:
    """Calls a function of the driver whose first parameter receives the result."""
    result = kind()
    _check(getattr(_driver(), function)(ctypes.byref(result), *arguments), function)
    return int(result.value)


def _check(status: int, function: str) -> None:
    if status:
        raise BadInput(
            f"NVIDIA's driver answered {function} with error {status}.\n"
            "Check that nvidia-smi lists the GPUs, and that CUDA_VISIBLE_DEVICES does not hide them."
        )
