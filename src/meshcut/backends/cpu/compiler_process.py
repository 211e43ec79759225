"""The other end of `xla.py`: compiles each module that arrives on a socket, and exits when the socket closes.

It is run as a script, and imports neither Meshcut nor JAX, so that it starts quickly.
"""

import json
import math
import os
import re
import signal
import sys
import threading
from functools import cache
from multiprocessing.connection import Connection

import numpy as np
from jaxlib import lapack, xla_client


@cache
def client_with(devices: int) -> xla_client.Client:
    return xla_client.make_cpu_client(num_devices=devices)


def options_for(devices: int) -> xla_client.CompileOptions:
    """Only the jax engine's modules are for several devices."""
    options = xla_client.CompileOptions()
    if devices > 1:
        options.num_partitions = devices
        options.device_assignment = xla_client.DeviceAssignment.create(np.arange(devices)[None])
        options.executable_build_options.use_spmd_partitioning = True
        options.executable_build_options.use_shardy_partitioner = True
    return options


_FUSED = re.compile(r"%?(fused|wrapped)")


def compile_module(module: bytes, ffi_targets: list[str], devices: int) -> tuple[dict, bytes]:
    # XLA insists that every target has a handler. Nothing runs here, so any handler will do.
    stand_in = next(handler for _, handler, is_ffi in lapack.registrations()["cpu"] if is_ffi)
    for target in ffi_targets:
        xla_client.register_custom_call_target(target, stand_in, "cpu", api_version=1)
    client = client_with(devices)
    executable = client.compile_and_load(module, client.local_devices(), options_for(devices))
    stats = executable.get_compiled_memory_stats()
    code, text = client.serialize_executable(executable), executable.hlo_modules()[0].to_string()
    reply = {
        "array_bytes": stats.argument_size_in_bytes + stats.output_size_in_bytes - stats.alias_size_in_bytes,
        "temp_bytes": stats.temp_size_in_bytes,
        "instructions": text.count(" = "),
        "unfused_instructions": sum(part.count(" = ") for part in text.split("\n\n") if not _FUSED.match(part)),
        "kernels": code.count(b"\x7fELF"),
        "constant_bytes": constant_bytes(text),
    }
    return reply, code


def constant_bytes(hlo_text: str) -> int:
    """From lines such as `%c = f32[4,1000]{1,0} constant({...})`. This includes what XLA has folded."""
    found = re.findall(r" = [a-z]+(\d*)\w*\[([\d,]+)\]\S* constant\(", hlo_text)
    return sum(-(-int(bits or 8) // 8) * math.prod(map(int, dims.split(","))) for bits, dims in found)


def answer(connection: Connection, module: bytes, request: dict) -> None:
    try:
        reply, code = compile_module(module, **request)
    except Exception as error:
        reply, code = {"error": str(error)}, b""
    connection.send_bytes(json.dumps(reply).encode())
    connection.send_bytes(code)


def serve(connection: Connection) -> None:
    client_with(1)
    xla_client.register_custom_call_handler("cpu", xla_client._xla.register_custom_call_target)
    try:
        while True:
            request = json.loads(connection.recv_bytes())
            module = connection.recv_bytes()
            # This thread keeps listening, so that a compile does not outlive the process that asked for it.
            threading.Thread(target=answer, args=(connection, module, request)).start()
    except (EOFError, OSError):
        os._exit(0)


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    serve(Connection(int(sys.argv[1])))
