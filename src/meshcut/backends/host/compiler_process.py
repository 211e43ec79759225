"""The child process of `compiler.py`. It compiles each module that arrives on a socket, until the socket closes.

It runs as a script and imports jaxlib but not JAX, so that it starts quickly.
"""

import importlib.util
import json
import math
import os
import pkgutil
import re
import signal
import sys
import threading
from collections import Counter
from functools import cache
from multiprocessing.connection import Connection
from typing import Any

import numpy as np
from jaxlib import cpu_sparse, lapack, xla_client

_ARRAY_TYPE = re.compile(r"\b[a-z]+(\d*)\w*\[([\d,]*)\]")
"""Matches a type such as `f32[4,1000]`, and captures the bits of an element and the dimensions."""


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


def register_jaxlib_handlers() -> None:
    """Registers the custom calls that importing JAX registers in a worker."""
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


def compile_module(bytecode: bytes, num_devices: int, handler_tables: list[str]) -> tuple[dict, bytes]:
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
    figures = {
        "array_bytes": memory.argument_size_in_bytes + memory.output_size_in_bytes - memory.alias_size_in_bytes,
        "temp_bytes": memory.temp_size_in_bytes,
        "constant_bytes": constant_bytes(module),
        "instructions": len(instructions),
        "opcodes": Counter(opcodes),
        "unfused_instructions": sum(len(each.instructions()) for each in module.make_nonfusion_computations()),
    }
    return figures, client.serialize_executable(executable)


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


def answer(connection: Connection, bytecode: bytes, request: dict) -> None:
    """Compiles one module, and sends back the result or the error."""
    try:
        reply, code = compile_module(bytecode, **request)
    except Exception as error:
        reply, code = {"error": str(error)}, b""
    connection.send_bytes(json.dumps(reply).encode())
    connection.send_bytes(code)


def serve(connection: Connection) -> None:
    """Answers requests until the parent closes the connection, and then ends the process."""
    client_with(1)
    register_jaxlib_handlers()
    try:
        while True:
            request = json.loads(connection.recv_bytes())
            bytecode = connection.recv_bytes()
            # This thread keeps listening, so that a compile does not outlive the process that asked for it.
            threading.Thread(target=answer, args=(connection, bytecode, request)).start()
    except (EOFError, OSError):
        os._exit(0)


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    serve(Connection(int(sys.argv[1])))
