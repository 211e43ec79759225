"""The other end of `xla.py`: compiles each module that arrives on a socket, and exits when the socket closes.

It is run as a script, and imports neither Meshcut nor JAX, so that it starts quickly.
"""

import json
import os
import signal
import sys
import threading
from multiprocessing.connection import Connection

from jaxlib import lapack, xla_client


def compile_module(client: xla_client.Client, module: bytes, ffi_targets: list[str]) -> tuple[dict, bytes]:
    # XLA insists that every target has a handler. Nothing runs here, so any handler will do.
    stand_in = next(handler for _, handler, is_ffi in lapack.registrations()["cpu"] if is_ffi)
    for target in ffi_targets:
        xla_client.register_custom_call_target(target, stand_in, "cpu", api_version=1)
    executable = client.compile_and_load(module, client.local_devices()[:1], xla_client.CompileOptions())
    stats = executable.get_compiled_memory_stats()
    reply = {
        "array_bytes": stats.argument_size_in_bytes + stats.output_size_in_bytes - stats.alias_size_in_bytes,
        "temp_bytes": stats.temp_size_in_bytes,
        "instructions": executable.hlo_modules()[0].to_string().count(" = "),
    }
    return reply, client.serialize_executable(executable)


def answer(connection: Connection, client: xla_client.Client, module: bytes, ffi_targets: list[str]) -> None:
    try:
        reply, code = compile_module(client, module, ffi_targets)
    except Exception as error:
        reply, code = {"error": str(error)}, b""
    connection.send_bytes(json.dumps(reply).encode())
    connection.send_bytes(code)


def serve(connection: Connection) -> None:
    client = xla_client.make_cpu_client()
    xla_client.register_custom_call_handler("cpu", xla_client._xla.register_custom_call_target)
    try:
        while True:
            ffi_targets = json.loads(connection.recv_bytes())
            module = connection.recv_bytes()
            # This thread keeps listening, so that a compile does not outlive the process that asked for it.
            threading.Thread(target=answer, args=(connection, client, module, ffi_targets)).start()
    except (EOFError, OSError):
        os._exit(0)


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    serve(Connection(int(sys.argv[1])))
