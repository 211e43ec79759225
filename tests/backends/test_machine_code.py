"""How workers share machine code, through a real coordination service. Each worker is a thread with a fake compiler."""

import contextlib
import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import Mock

import jax
import pytest

from meshcut.backends.accelerator import machine_code
from meshcut.backends.accelerator.machine_code import Member, Module, load_modules
from meshcut.backends.jax.coordination import join_group
from meshcut.jax_compat import jaxlib_core

SLOTS = 2
MODULES = {name: Module(name.encode(), lambda: "module {}", [], {"of": name}) for name in ("init", "step")}


class Cluster:
    """Machines whose caches outlast their workers. A machine's name begins with the kind of its GPUs."""

    def __init__(self, monkeypatch, folder):
        self.caches, self.folder, self.here, self.generations = defaultdict(dict), folder, threading.local(), 0
        self.library = "1"
        cache = SimpleNamespace(get=lambda key: self.here.cache.get(key), put=lambda *to: self.here.cache.update([to]))
        monkeypatch.setattr(machine_code, "MACHINE_CODE", cache)
        monkeypatch.setattr(machine_code, "compile_options", lambda devices, options: (devices, options))

    def start(self, *machines):
        """Starts a generation, and returns what was compiled, and how often code was fetched."""
        self.generations += 1
        address, size, compiled = f"unix:{self.folder}/{self.generations}", SLOTS * len(machines), []
        service = jaxlib_core.get_distributed_runtime_service(address, size)

        def work(rank):
            kind, self.here.cache = machines[rank // SLOTS].split()[0], self.caches[machines[rank // SLOTS]]
            group = join_group(address, rank, size, "", b"", contextlib.ExitStack())
            watched = Mock(wraps=group.client)
            member = Member(group._replace(client=watched), rank % SLOTS)
            loaded = load_modules(MODULES, self.client(kind, compiled), member)
            group.client.shutdown()
            assert loaded == {name: f"{name} for {kind}" for name in MODULES}
            return watched.blocking_key_value_get_bytes.call_count

        with ThreadPoolExecutor(size) as pool:
            fetches = sum(pool.map(work, range(size)))
        service.shutdown()
        return sorted(compiled), fetches

    def client(self, kind, compiled):
        def compile_and_load(module, devices, options):
            compiled.append(made := f"{options['of']} for {kind}")
            return made

        def deserialize(code, devices, options):
            executable, library = code.decode().split("/")
            if library != self.library:
                raise jax.errors.JaxRuntimeError("This code is for another library.")
            return executable

        return SimpleNamespace(
            platform="gpu",
            platform_version="",
            local_devices=lambda: [SimpleNamespace(device_kind=kind)],
            compile_and_load=compile_and_load,
            serialize_executable=lambda executable: f"{executable}/{self.library}".encode(),
            deserialize_executable=deserialize,
        )


@pytest.fixture
def cluster(monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)  # The path of a Unix socket must be short.
    started = Cluster(monkeypatch, ".")
    compiled, fetches = started.start("h100 a", "h100 b", "h100 c")
    assert compiled == ["init for h100", "step for h100"] and fetches <= 3 * len(MODULES)
    return started


def test_a_recovery_compiles_nothing_even_if_a_spare_machine_takes_rank_0(cluster):
    assert cluster.start("h100 a", "h100 b", "h100 c") == ([], 0)
    assert cluster.start("h100 spare", "h100 b", "h100 c") == ([], len(MODULES))


def test_a_machine_of_another_kind_gets_code_of_its_own(cluster):
    assert cluster.start("h100 a", "h200 d")[0] == ["init for h200", "step for h200"]


def test_code_that_no_longer_loads_is_compiled_again(cluster):
    cluster.library = "2"
    assert cluster.start("h100 a", "h100 b")[0] == ["init for h100", "step for h100"]
