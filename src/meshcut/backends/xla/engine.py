"""The jax engine, as the compiler sees it. On CPUs it shares the native engine's pinned compiler and numerics."""

from collections.abc import Mapping
from dataclasses import replace

from meshcut.backends.cpu import engine as native
from meshcut.backends.cpu import memory
from meshcut.backends.executable import Executable
from meshcut.backends.xla import build

DISTRIBUTED_BYTES = 64 * memory.MIB
"""gRPC, Gloo and their threads, and what the C library's allocator keeps of freed arrays."""


def _process_bytes(peak_bytes: int, functions: Mapping[str, Executable]) -> int:
    return memory.process_bytes(peak_bytes, functions) + DISTRIBUTED_BYTES


ENGINE = replace(native.ENGINE, start_build=build.start, process_bytes=_process_bytes)
