"""Gives every worker of a run the machine code of its modules, which only one of them compiles, and only once.

The machine that plans cannot make that code, because cuDNN builds its kernels only on a real device. So each machine
keeps the code in its cache, and the workers settle the rest through their coordination service:

    1. Each worker loads what its machine has. The first to claim a module posts its code.
    2. After a barrier, each claims what it lacks. If it is the first, nobody has that, so it compiles and posts it.
    3. One worker on each machine fetches what is still missing. After another barrier, the others find that cached.

So a recovery compiles nothing, even on a spare machine, as long as any machine of the run still has the code.
"""

import contextlib
import zlib
from collections.abc import Callable, Mapping, Sequence
from importlib import metadata
from pathlib import Path
from typing import Any, NamedTuple

import jax
import xxhash
from jax.extend.mlir import ir
from jax.interpreters import mlir

from meshcut.backends.accelerator import reordering
from meshcut.backends.accelerator.compiler import PACKAGES, compile_options
from meshcut.backends.disk_cache import DiskCache
from meshcut.backends.jax.coordination import NEVER_S, Group
from meshcut.backends.xla_options import XlaOptions

MACHINE_CODE = DiskCache("machine-code", most_files=200)
_NEVER_MS = 1000 * NEVER_S
_LIBRARIES = ("jaxlib", *PACKAGES["cuda"], "nvidia-cudnn-cu12", "nvidia-cudnn-cu13")
"""The packages that make machine code."""


class Module(NamedTuple):
    """A StableHLO module, with all that its compiler needs to know."""

    identity: bytes
    """Equal for modules with the same text."""
    text: Callable[[], str]
    devices: Sequence[Any]
    options: XlaOptions


class Member(NamedTuple):
    """A worker's place among those that share their code."""

    group: Group
    slot: int
    """Its number on its machine."""


def load_modules(modules: Mapping[str, Module], client: Any, member: Member | None, serial: int = 0) -> dict[str, Any]:
    """Returns the modules' executables, loaded on a PJRT client. All members of a group must call this together.

    `serial` counts the group's earlier calls.
    """
    loader = _Loader(modules, client)
    loader.load_cached()
    if member and member.group.size > 1:
        _share(loader, member.group.client, member.slot, serial)
    for name in loader.missing:
        loader.compile(name)
    return loader.executables


def _share(loader: "_Loader", service: Any, slot: int, serial: int) -> None:
    """Takes a worker through the three steps. Machines of different kinds have different keys, and share nothing."""

    def is_first_to_claim(name: str) -> bool:
        return bool(service.key_value_increment(f"claims/{name}/{loader.keys[name]}", 1) == 1)

    def post(name: str) -> None:
        service.key_value_set_bytes(f"code/{name}/{loader.keys[name]}", loader.code[name])

    def fetch_missing() -> None:
        for name in loader.missing:
            loader.keep(name, service.blocking_key_value_get_bytes(f"code/{name}/{loader.keys[name]}", _NEVER_MS))

    for name in filter(is_first_to_claim, loader.code):
        post(name)
    service.wait_at_barrier(f"posted {serial}", _NEVER_MS)
    for name in filter(is_first_to_claim, loader.missing):
        loader.compile(name)
        post(name)
    if slot == 0:
        fetch_missing()
    service.wait_at_barrier(f"fetched {serial}", _NEVER_MS)
    loader.load_cached()
    fetch_missing()


class _Loader:
    """Collects one worker's executables, from wherever they come."""

    def __init__(self, modules: Mapping[str, Module], client: Any) -> None:
        self._modules, self._client = modules, client
        machine = _kind_of_machine(client)
        self.keys = {
            name: xxhash.xxh3_128_hexdigest(each.identity + repr((sorted(each.options.items()), machine)).encode())
            for name, each in modules.items()
        }
        self.code: dict[str, bytes] = {}
        """Each executable as XLA serializes it, compressed."""
        self.executables: dict[str, Any] = {}

    @property
    def missing(self) -> list[str]:
        return [name for name in self._modules if name not in self.executables]

    def load_cached(self) -> None:
        for name in self.missing:
            if code := MACHINE_CODE.get(self.keys[name]):
                with contextlib.suppress(jax.errors.JaxRuntimeError):  # A library of the system's may have changed.
                    self._load(name, code)

    def compile(self, name: str) -> None:
        """Compiles a module, and loads it as every other worker will, so that a fault shows at the run's start."""
        module = self._modules[name]
        executable = compile_and_load(self._client, module.text(), module.devices, module.options)
        self.keep(name, zlib.compress(self._client.serialize_executable(executable), level=1))

    def keep(self, name: str, code: bytes) -> None:
        self._load(name, code)
        MACHINE_CODE.put(self.keys[name], code)

    def _load(self, name: str, code: bytes) -> None:
        module = self._modules[name]
        settings = compile_options(module.devices, module.options)
        self.executables[name] = self._client.deserialize_executable(zlib.decompress(code), *settings)
        self.code[name] = code


def compile_and_load(client: Any, text: str, devices: Sequence[Any], options: XlaOptions) -> Any:
    """Returns the executable of a StableHLO module."""
    with mlir.make_ir_context():
        return client.compile_and_load(ir.Module.parse(text), *compile_options(devices, options))


def library_versions() -> list[tuple[str, str]]:
    """Returns the installed packages that make machine code."""
    return [(name, each.version) for name in _LIBRARIES for each in metadata.distributions(name=name)]


def _kind_of_machine(client: Any) -> object:
    """Returns what must be equal for two machines to run the same code."""
    lines = Path("/proc/cpuinfo").read_text().splitlines() if client.platform == "cpu" else []
    features = next((line for line in lines if line.startswith(("flags", "Features"))), "")
    compiler = client.platform_version, library_versions(), reordering.identity()
    return client.local_devices()[0].device_kind, features, compiler
