"""Compiles a module for CPUs in a child process (child_compiler.py), and reads XLA's figures about the result.

It imports jaxlib but not JAX, so that the child starts quickly.
"""

import importlib.util
import io
import logging
import math
import pkgutil
import re
import signal
import time
from collections import Counter
from collections.abc import Sequence
from functools import cache
from typing import Any, NamedTuple

import numpy as np
from jaxlib import cpu_sparse, lapack, xla_client

from meshcut.backends.child_compiler import Compiler, CompilerDied
from meshcut.errors import MeshcutError

logger = logging.getLogger(__name__)

_ARRAY_TYPE = re.compile(r"\b[a-z]+(\d*)\w*\[([\d,]*)\]")
"""Matches a type such as `f32[4,1000]`, and captures the bits of an element and the dimensions."""
_WITHOUT_THUNK = {"kParameter", "kConstant", "kTuple", "kGetTupleElement", "kBitcast"}
_BUFFER_ALIASES = 2
"""The number of that field in XLA's BufferAssignmentProto."""
WITHOUT_TILING = "--xla_backend_extra_options=xla_cpu_disable_tiled_emitter"


class Code(NamedTuple):
    """A serialized executable, with XLA's own figures about it."""

    serialized: bytes
    array_bytes: int
    """The size of the arguments and the results. Those that share memory count once."""
    temp_bytes: int
    constant_bytes: int | None
    """The size of the arrays in the code, including those that XLA has folded. It is None if it could not be read."""
    instructions: int
    opcodes: dict[str, int]
    """How often each HLO opcode, such as "kSort", occurs."""
    unfused_instructions: int
    """How many of the instructions are outside fusions. The bound on a worker's memory charges more for these."""
    thunks: int
    """The most operations that XLA's runtime has in one sequence, such as the main function or a loop's body."""
    aliases: int
    """How many pairs of values the code records as sharing a buffer. A chain of n updates in place has n * n."""


def acquire(environment: dict[str, str]) -> Compiler:
    """Returns a compiler for CPUs that has this environment."""
    return Compiler.acquire(__name__, environment)


def compile_module(compiler: Compiler, bytecode: bytes, num_devices: int, handler_tables: Sequence[str]) -> Code:
    """Compiles a StableHLO module, and releases the compiler.

    Each of `handler_tables` names a function, as "module:function", that returns FFI handlers by their targets.
    """
    began_at, flags = time.monotonic(), compiler.environment["XLA_FLAGS"]
    try:
        fields, serialized, _ = compiler.compile(bytecode, num_devices=num_devices, handler_tables=handler_tables)
    except CompilerDied as died:
        if died.status != -signal.SIGFPE or WITHOUT_TILING in flags:
            raise
        # jaxlib 0.12's tiled emitter divides by zero on an array of about 2**35 elements. Such a program hardly ever
        # fits, but it must compile for the refusal to say how much memory it needs.
        other = acquire(compiler.environment | {"XLA_FLAGS": f"{flags} {WITHOUT_TILING}"})
        return compile_module(other, bytecode, num_devices, handler_tables)
    if "error" in fields:
        raise MeshcutError(f"XLA could not compile the per-device program: {fields['error']}")
    logger.debug("XLA compiled %d instructions in %.1f s", fields["instructions"], time.monotonic() - began_at)
    return Code(serialized, **fields)


def array_bytes(memory: Any) -> int:
    """Returns the size of the arguments and results in XLA's memory analysis. Those that share memory count once."""
    return int(memory.argument_size_in_bytes + memory.output_size_in_bytes - memory.alias_size_in_bytes)


def constant_bytes(module: Any) -> int | None:
    """Returns the size of the constants in a compiled module, or None if the type of one cannot be read."""
    instructions = (each for computation in module.computations() for each in computation.instructions())
    sizes = [literal_bytes(each) for each in instructions if each.opcode.name == "kConstant"]
    return None if None in sizes else sum(filter(None, sizes))


def literal_bytes(constant: Any) -> int | None:
    """Returns the size of a constant that is not a scalar, or None if its type cannot be read.

    XLA's memory analysis leaves constants out, and jaxlib 0.10 gives an instruction's type only as text.
    """
    types = _ARRAY_TYPE.findall(constant.to_string().partition(" constant(")[0])
    if not types:
        return None
    return sum(-(-int(bits or 8) // 8) * math.prod(map(int, dims.split(","))) for bits, dims in types if dims)


def count_field(message: bytes, number: int) -> int:
    """Returns how often a field occurs in a serialized protocol buffer whose fields are all messages or integers."""
    stream, count = io.BytesIO(message), 0

    def varint() -> int:
        (byte,) = stream.read(1)
        return byte if byte < 128 else byte - 128 + (varint() << 7)

    while stream.tell() < len(message):
        key, value = varint(), varint()
        stream.seek(value if key & 7 == 2 else 0, io.SEEK_CUR)  # A message starts with its length.
        count += key >> 3 == number
    return count


# The rest runs in the child.


@cache
def client_with(num_devices: int) -> xla_client.Client:
    """Returns a CPU client with this many virtual devices."""
    return xla_client.make_cpu_client(num_devices=num_devices)


def options_for(num_devices: int) -> xla_client.CompileOptions:
    """Returns the options for a module that is already partitioned over this many devices."""
    options = xla_client.CompileOptions()
    if num_devices > 1:
        options.num_partitions = num_devices
        options.device_assignment = xla_client.DeviceAssignment.create(np.arange(num_devices)[None])
        options.executable_build_options.use_spmd_partitioning = True
        options.executable_build_options.use_shardy_partitioner = True
    return options


def prepare_child() -> None:
    """Makes a client, and registers the custom calls that importing JAX registers in a worker."""
    client_with(1)
    xla_client.register_custom_call_handler("cpu", xla_client._xla.register_custom_call_target)
    for library in (lapack, cpu_sparse):
        for target, handler, api_version in library.registrations()["cpu"]:
            xla_client.register_custom_call_target(target, handler, "cpu", api_version=api_version)
    if importlib.util.find_spec("jaxlib.cpu._math"):  # Later releases have lgamma and digamma here.
        register_handlers("jaxlib.cpu._math:registrations")


@cache
def register_handlers(table: str) -> None:
    """Registers the FFI handlers that the function called `table` returns."""
    for target, handler in pkgutil.resolve_name(table)().items():
        xla_client.register_custom_call_target(target, handler, "cpu", api_version=1)


def compile_in_child(bytecode: bytes, num_devices: int, handler_tables: list[str]) -> tuple[dict, bytes]:
    """Returns the fields of a `Code`, and the serialized executable.

    This process has the same handlers as a worker, so a custom call that a worker could not run fails here.
    """
    for table in handler_tables:
        register_handlers(table)
    client = client_with(num_devices)
    executable = client.compile_and_load(bytecode, client.local_devices(), options_for(num_devices))
    memory: Any = executable.get_compiled_memory_stats()
    module: Any = executable.hlo_modules()[0]
    instructions = [each for computation in module.computations() for each in computation.instructions()]
    opcodes = [instruction.opcode.name for instruction in instructions]
    sequences = [each.instructions() for each in module.make_nonfusion_computations()]
    figures = {
        "array_bytes": array_bytes(memory),
        "temp_bytes": memory.temp_size_in_bytes,
        "constant_bytes": constant_bytes(module),
        "instructions": len(instructions),
        "opcodes": Counter(opcodes),
        "unfused_instructions": sum(map(len, sequences)),
        "thunks": max(sum(each.opcode.name not in _WITHOUT_THUNK for each in sequence) for sequence in sequences),
        "aliases": count_field(memory.serialized_buffer_assignment_proto, _BUFFER_ALIASES),
    }
    return figures, client.serialize_executable(executable)
