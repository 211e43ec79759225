"""What `CudaDriver` asks of NVIDIA's driver and of XLA, both of which are faked here."""

import contextlib
import ctypes
import os
import subprocess
import threading
from types import SimpleNamespace

import pytest

from meshcut import _progress, jax_compat
from meshcut.backends.accelerator import cuda, drivers
from meshcut.backends.accelerator.platform import AcceleratorPlatform
from meshcut.backends.jax.coordination import Group
from meshcut.backends.jax.monitors.long_operations import ASK_AFTER_S, LongOperations
from meshcut.errors import BadInput, MeshcutError
from meshcut.hardware.catalogue import TARGETS
from meshcut.sharding import Mesh
from tests.runtime.commands import eventually

H100 = cuda.VisibleGpu("H100", (9, 0), 80 * 10**9)


@pytest.fixture
def driver(monkeypatch):
    monkeypatch.setattr(os, "environ", {"MESHCUT_TRUST_NETWORK": "1"})
    monkeypatch.setattr(drivers, "os", SimpleNamespace(environ=os.environ, dup2=lambda *_: None))
    monkeypatch.setattr(cuda, "visible_gpus", lambda: [H100, H100])
    monkeypatch.setattr(AcceleratorPlatform, "check_machine", lambda *_: None)
    monkeypatch.setattr(jax_compat, "plugin_client", lambda name, options, coordination: options)
    monkeypatch.setattr(drivers, "LocalDevice", lambda client: client)
    bundle = SimpleNamespace(target=TARGETS["h100"], cap_bytes=32 * 10**9, mesh=Mesh.of({"d": 8}), has_stand_ins=False)
    bundle.crowded_bytes, bundle.functions, bundle.rewrites = 0, {}, ()
    return drivers.CudaDriver(bundle)


def test_a_worker_waits_for_its_own_gpu_and_fixes_its_pool_at_the_cap(driver, monkeypatch):
    free_bytes = {1: [0, 31 * 10**9, 79 * 10**9]}
    monkeypatch.setattr(cuda, "free_bytes", lambda index: free_bytes[index].pop(0))
    monkeypatch.setattr(cuda, "pinned_page", lambda index: f"page of {index}")
    monkeypatch.setattr(cuda, "copy_to_host_address", lambda: "copy")
    monkeypatch.setattr(_progress, "use_cuda", lambda *given: reporting.extend(given))
    reporting = []
    client = driver.open(Group(None, rank=5, size=8, own_host="", key=b"", cleanup=contextlib.ExitStack()), slot=1)
    wanted = {"visible_devices": [1], "memory_fraction": 0.4, "preallocate": True, "node_id": 5, "num_nodes": 8}
    assert wanted.items() <= client.items()
    assert os.environ["NCCL_RAS_ENABLE"] == "0" and reporting == ["page of 1", "copy"]
    assert free_bytes == {1: []}


def test_a_gpu_that_stays_full_is_an_error(driver, monkeypatch):
    monkeypatch.setattr(cuda, "free_bytes", lambda index: 10**9)
    monkeypatch.setattr(drivers, "MEMORY_WAIT_S", 0)
    with pytest.raises(MeshcutError, match=r"GPU 0 has .* free"):
        driver.open(Group(None, 0, 1, "", b"", contextlib.ExitStack()), slot=0)


TWO_LIBRARIES = """
#include <stdio.h>
#include <string.h>
#define GPU ((void*)0x7f0000000001)
int cuDeviceGet(int* device, int index) { *device = index + 4; return 0; }
int cuDeviceGetPCIBusId(char* bus, int size, int device) { snprintf(bus, size, "0000:%02x:00.0", device); return 0; }
int nvmlDeviceGetHandleByPciBusId_v2(char* bus, void** gpu) { *gpu = GPU; return strcmp(bus, "0000:05:00.0"); }
int nvmlDeviceGetComputeRunningProcesses_v3(void* gpu, unsigned* count, void* to) { *count = USERS; return gpu != GPU; }
int nvmlDeviceGetUtilizationRates(void* gpu, unsigned* rates) { rates[0] = 100; rates[1] = PERCENT; return ERROR; }
"""


@pytest.mark.parametrize(
    ("percent", "users", "error", "is_at_work"),
    [(30, 1, 0, True), (0, 1, 0, False), (30, 2, 0, False), (30, 1, 3, False)],
    ids=["working", "spinning", "shared", "not measured"],
)
def test_a_gpu_is_at_work_only_if_this_worker_uses_its_memory(
    driver, monkeypatch, tmp_path, percent, users, error, is_at_work
):
    flags = f"-DPERCENT={percent}", f"-DUSERS={users}", f"-DERROR={error}", "-o", tmp_path / "fake.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", *flags, "-"], input=TWO_LIBRARIES.encode(), check=True)
    for library in ("_driver", "_nvml"):
        monkeypatch.setattr(cuda, library, lambda: ctypes.CDLL(str(tmp_path / "fake.so")))
    driver._index = 1
    assert driver.is_at_work() == is_at_work


def test_a_driver_is_not_asked_early_and_shows_no_work_by_hanging_or_failing():
    questions, may_answer = [], threading.Event()

    def is_at_work():
        questions.append(may_answer.wait())
        raise OSError

    operations = LongOperations(is_at_work)
    operations.ask_if_due(ASK_AFTER_S - 0.1)
    assert not any(thread.name == "mc-driver" for thread in threading.enumerate())
    for _ in range(3):
        operations.ask_if_due(ASK_AFTER_S)
        assert operations.times_at_work() == 0
    may_answer.set()
    eventually(lambda: not any(thread.name == "mc-driver" for thread in threading.enumerate()))
    assert (operations.times_at_work(), len(questions)) == (0, 1)


def test_a_machine_needs_enough_gpus_of_the_right_kind(driver, monkeypatch):
    driver.check(2)
    with pytest.raises(BadInput, match="3 workers, and has 2 GPUs"):
        driver.check(3)
    os.environ[drivers.SHARING_VARIABLE] = "1"
    driver.check(4)
    with pytest.raises(BadInput, match="is to hold 3 x"):
        driver.check(5)
    monkeypatch.setattr(cuda, "visible_gpus", lambda: [H100, cuda.VisibleGpu("A100", (8, 0), 80 * 10**9)])
    with pytest.raises(BadInput, match="GPU 1 is a A100"):
        driver.check(2)


def test_nccls_ports_are_opened_only_on_a_trusted_network(driver):
    del os.environ["MESHCUT_TRUST_NETWORK"]
    with pytest.raises(BadInput, match=r"(?s)NCCL.*--trust-network"):
        driver.check(2)


@pytest.mark.xfail(strict=True, raises=BadInput, reason="NCCL's connections do not prove the job's secret")
def test_several_gpus_need_no_trust_in_the_network(driver):
    del os.environ["MESHCUT_TRUST_NETWORK"]
    driver.check(2)
