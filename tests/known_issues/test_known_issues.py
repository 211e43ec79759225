"""Shows the README's known issues that have no neighbours. A fixed one gets an ordinary test instead."""

import os
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

from meshcut import rpc
from meshcut.runtime.worker.memory_guard import MemoryGuard
from tests.checkpoint.etcd_cluster import free_ports
from tests.runtime.commands import Command, eventually, train
from tests.support.without_compiler import PREFIX


def patched_in_workers(folder: Path, module: str, patch: str) -> tuple[str, ...]:
    """Returns a command's prefix under which each worker runs `patch` among the names of one of Meshcut's modules."""
    (folder / "sitecustomize.py").write_text(
        "import os, sys\n"
        f"patch = lambda: {module!r} in sys.modules and exec({patch!r}, vars(sys.modules[{module!r}]))\n"
        "os.register_at_fork(after_in_child=patch)\n"
    )
    return "env", f"PYTHONPATH={os.pathsep.join([str(folder), *sys.path])}", *PREFIX


@pytest.mark.xfail(reason="a known issue", strict=False)
def test_a_long_operation_on_a_gpu_is_not_taken_for_a_hang(tmp_path):
    slow = "lambda self, name, x, call=Runner.call: time.sleep(12 * (name == 'step')) or call(self, name, x)"
    prefix = patched_in_workers(tmp_path, "meshcut.backends.xla.runner", f"import time; Runner.call = {slow}")
    with train(tmp_path / "run", "--target", "h100", "--stand-in", prefix=prefix, steps=1) as run:
        eventually(lambda: run.events("failure") or run.events("commit"))
        assert not run.events("failure")


@pytest.mark.xfail(reason="a known issue", strict=False)
def test_a_gpu_that_computes_slowly_is_named(tmp_path):
    slow = "lambda self, name, x, call=Runner.call: time.sleep(0.3 * (name == 'step')) or call(self, name, x)"
    prefix = patched_in_workers(tmp_path, "meshcut.backends.xla.runner", f"import time; Runner.call = {slow}")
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
        assert "late" in str(run.events("slow"))


@pytest.mark.xfail(reason="a known issue", strict=True)
def test_a_gpu_workers_memory_outside_the_pool_is_checked():
    guard = MemoryGuard(Mock(target=Mock(accelerator="h100"), process_bytes=1 << 30), Mock())
    guard.start()
    assert guard.overrun(1 << 40)


@pytest.mark.xfail(reason="a known issue", strict=False)
def test_the_jax_engine_sends_what_was_planned(tmp_path):
    with train(tmp_path, "--engine", "jax", steps=20) as run:
        result = run.result()
    assert result["measured_sent_bytes"] == result["sent_bytes"]
