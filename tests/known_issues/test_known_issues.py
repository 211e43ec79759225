"""Shows the open bugs of docs/limits.md that have no neighbours. A fixed one gets an ordinary test instead."""

import os
import re
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

from meshcut import rpc
from meshcut.backends.accelerator import cuda
from meshcut.hardware.catalogue import TARGETS
from meshcut.runtime.worker.memory_guard import MemoryGuard
from tests.runtime.commands import Command, eventually, train
from tests.simulation.test_outages import lose_data
from tests.simulation.test_scripted_faults import Scripted
from tests.support.ports import free_ports
from tests.support.without_compiler import PREFIX


def patched_in_workers(folder: Path, module: str, patch: str) -> tuple[str, ...]:
    """Returns a command's prefix under which each worker runs `patch` among the names of one of Meshcut's modules."""
    (folder / "sitecustomize.py").write_text(
        "import os, sys\n"
        f"patch = lambda: {module!r} in sys.modules and exec({patch!r}, vars(sys.modules[{module!r}]))\n"
        "os.register_at_fork(after_in_child=patch)\n"
    )
    return "env", f"PYTHONPATH={os.pathsep.join([str(folder), *sys.path])}", *PREFIX


@pytest.mark.xfail(reason="a known issue", strict=True, raises=AssertionError)
def test_a_long_operation_on_a_gpu_is_not_taken_for_a_hang(tmp_path):
    """This one shows no work, like a kernel that stays in the GPU's caches."""
    slow = "lambda self, name, x, call=Runner.call: time.sleep(60 * (name == 'step')) or call(self, name, x)"
    prefix = patched_in_workers(tmp_path, "meshcut.backends.jax.runner", f"import time; Runner.call = {slow}")
    with train(tmp_path / "run", "--target", "h100", "--stand-in", prefix=prefix, steps=1) as run:
        eventually(lambda: run.events("failure") or run.events("commit"))
        assert not run.events("failure")


@pytest.mark.xfail(reason="a known issue", strict=True, raises=AssertionError)
def test_a_gpu_that_computes_slowly_is_named(tmp_path):
    slow = "lambda self, name, x, call=Runner.call: time.sleep(0.3 * (name == 'step')) or call(self, name, x)"
    prefix = patched_in_workers(tmp_path, "meshcut.backends.jax.runner", f"import time; Runner.call = {slow}")
    rpc.Secret.generate().write(tmp_path / "secret")
    address, run_dir = f"127.0.0.1:{free_ports(1)}", tmp_path / "run"
    common = "--coordinators", address, "--secret-file", tmp_path / "secret", "--engine", "jax", "--workers", 1
    flags = "--listen", address, "--target", "h100", "--stand-in"
    with (
        train(run_dir, *common, *flags, mesh="data=3,model=1", steps=10**6, prefix=PREFIX) as run,
        Command("agent", *common, "--machine", "quick", run_dir=run_dir, prefix=PREFIX),
        Command("agent", *common, "--machine", "late", run_dir=run_dir, prefix=prefix),
    ):
        eventually(lambda: len(run.events("step")) > 60)
        reasons = [event["reason"] for event in run.events("slow") if event["host"] == "late"]
        assert any(float(seconds) >= 0.25 for seconds in re.findall(r"([\d.]+) s a step, against", str(reasons)))


@pytest.mark.xfail(reason="a known issue", strict=True, raises=AssertionError)
def test_a_gpu_workers_memory_outside_the_pool_is_checked(monkeypatch):
    """NCCL has taken all of the GPU that the pool had left."""
    monkeypatch.setattr(cuda, "free_bytes", lambda index: 0)
    bounds = {"peak_bytes": 1 << 30, "process_bytes": 1 << 40, "loaded_process_bytes": 1 << 40}
    bundle = Mock(target=TARGETS["h100"], engine="jax", **bounds)
    guard = MemoryGuard(bundle, Mock())
    guard.start()
    assert guard.overrun(0)


@pytest.mark.xfail(reason="a known issue", strict=True, raises=AssertionError)
def test_a_gpu_workers_host_memory_is_checked_unasked(monkeypatch):
    monkeypatch.delenv("MESHCUT_IDLE_MIB", raising=False)
    bounds = {"process_bytes": 1 << 40, "loaded_process_bytes": 1 << 40}
    guard = MemoryGuard(Mock(target=TARGETS["h100"], engine="jax", has_stand_ins=False, **bounds), Mock())
    guard.start()
    assert guard.overrun(2 << 40)


@pytest.mark.xfail(reason="a known issue", strict=True, raises=AssertionError)
def test_a_slow_link_behind_a_tiny_queue_only_delays(monkeypatch):
    """One connection loses every retransmission for 8 s, while the others deliver through the queue that they fill."""
    with Scripted(step_s=40.0) as world:
        world.run(3)
        world.data_plane.cut(world.machines["host0"], lose_data(world, monkeypatch, others_deliver_s=8))
        world.run(8)
        monkeypatch.undo()
        world.data_plane.mend(world.machines["host0"])
        world.run(10)
        assert not world.events("abort")
