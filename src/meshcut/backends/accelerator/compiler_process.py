"""The child process of `compiler.py`. It compiles the module in a folder, writes its reply there, and exits."""

import json
import os
import signal
import sys
import threading
from pathlib import Path
from typing import Any

import jax
import jax.extend.backend
import numpy as np
from jax.experimental import topologies
from jax.extend.mlir import ir
from jax.interpreters import mlir
from jaxlib import xla_client

from meshcut.backends.xla.monitors import status  # noqa: F401  (registers the handler that a GPU's module calls)


def described_devices(topology: dict[str, Any], count: int) -> list[Any]:
    """Returns devices that exist only as a description. A TPU's come in row-major order, with x the fastest axis."""
    jax.devices()  # This loads the plugins.
    arguments: Any = {name: tuple(each) if isinstance(each, list) else each for name, each in topology.items()}
    devices = topologies.get_topology_desc(**arguments).devices
    if topology["platform"] == "tpu":
        devices = sorted(devices, key=lambda chip: (getattr(chip, "slice_index", 0), chip.coords[::-1]))
    return devices[:count]


def compile_module(
    text: str, topology: dict[str, Any], options: dict[str, Any], num_devices: int, with_hlo: bool
) -> dict[str, Any]:
    """Returns the fields of a `Report`."""
    devices = described_devices(topology, num_devices)
    with mlir.make_ir_context():
        module = ir.Module.parse(text)
    assignment = np.array([devices])
    settings = jax.extend.backend.get_compile_options(1, num_devices, assignment, env_options_overrides=options)
    executable = devices[0].client.compile(module, xla_client.DeviceList(tuple(devices)), settings)
    memory = executable.get_compiled_memory_stats()
    array_bytes = memory.argument_size_in_bytes + memory.output_size_in_bytes - memory.alias_size_in_bytes
    return {
        "device_bytes": array_bytes + memory.temp_size_in_bytes + memory.generated_code_size_in_bytes,
        "hlo": executable.hlo_modules()[0].to_string() if with_hlo else "",
    }


def exit_with_parent() -> None:
    """Ends this process when its parent closes the pipe, as it does by dying."""
    os.read(0, 1)
    os._exit(1)


def main(folder: Path) -> None:
    """Answers the request in a folder."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_with_parent, daemon=True).start()
    request = json.loads((folder / "request.json").read_text())
    try:
        reply = compile_module((folder / "module.mlir").read_text(), **request)
    except jax.errors.JaxRuntimeError as error:
        reply = {"error": str(error)}
    (folder / "reply.json").write_text(json.dumps(reply))
    os._exit(0)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
