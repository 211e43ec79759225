"""Adds a pass of our own to the compiler in JAX's plugin for GPUs. It runs once XLA has scheduled a module."""

import ctypes
import importlib
import threading
from collections.abc import Callable
from ctypes import CFUNCTYPE, POINTER, Structure, c_bool, c_char_p, c_int, c_int64, c_size_t, c_void_p
from functools import cache
from pathlib import Path
from typing import Any

from jax._src.lib import _jax, hlo
from jax.extend import xla

HloModule = hlo.HloModule
Pass = Callable[[bytes], bytes | None]
"""Takes a serialized module, and returns another, or None to leave it as it is."""

_NAME, _TRANSFORMS, _VERSION = "meshcut", 24, 1
"""The last two are the number and the version of PJRT's extension for such passes."""


@cache
def add_pass_after_scheduling(transform: Pass) -> object:
    """Registers a pass for the whole process. The result holds what the plugin calls, so the cache keeps it alive."""
    if hasattr(_jax, "get_pjrt_plugin"):
        stage = xla.PipelineStage.POST_SCHEDULER
        xla.register_hlo_module_transformation(transform, name=_NAME, stage=stage, platforms="cuda")
        return None
    return _add_through_c_interface(transform)


# Earlier releases register a pass only with a client that JAX itself has made for a real GPU. Their plugins have the
# same C interface (pjrt_c_api_xla_transform_extension.h), which the rest describes.


class _Extension(Structure):
    _fields_ = (("size", c_size_t), ("type", c_int), ("next", c_void_p), ("register", CFUNCTYPE(c_void_p, c_void_p)))


class _Call(Structure):
    _fields_ = (
        ("header", c_int64 * 7),
        ("module", c_void_p),
        ("module_bytes", c_size_t),
        ("result", c_char_p),
        ("result_bytes", c_size_t),
        ("is_changed", c_bool),
    )


_Transform = CFUNCTYPE(None, c_void_p, POINTER(_Call))


class _Callbacks(Structure):
    _fields_ = (("version", c_int64), ("destroy", c_void_p), ("transform", _Transform))


class _Registration(Structure):
    _fields_ = (
        ("size", c_size_t),
        ("name", c_char_p),
        ("name_bytes", c_size_t),
        ("stage", c_int),
        ("callbacks", POINTER(_Callbacks)),
    )


def _add_through_c_interface(transform: Pass) -> object:
    results = threading.local()  # The plugin reads a result after the call has returned, on the same thread.

    def call(_: Any, pointer: Any) -> None:
        given = pointer.contents
        results.latest = transform(ctypes.string_at(given.module, given.module_bytes))
        if results.latest:
            given.result, given.result_bytes, given.is_changed = results.latest, len(results.latest), True

    callbacks = _Callbacks(_VERSION, None, _Transform(call))
    stage, name = xla.PipelineStage.POST_SCHEDULER.value, _NAME.encode()
    registration = _Registration(ctypes.sizeof(_Registration), name, len(name), stage, ctypes.pointer(callbacks))
    folders = importlib.import_module("jax_plugins").__path__
    for library in (each for folder in folders for each in Path(folder).glob("xla_cuda*/xla_cuda_plugin.so")):
        get_api = ctypes.CDLL(str(library)).GetPjrtApi
        get_api.restype = POINTER(c_void_p)
        address = get_api()[1]
        while address:
            extension = _Extension.from_address(address)
            if extension.type == _TRANSFORMS:
                extension.register(ctypes.byref(registration))
            address = extension.next
    return callbacks
