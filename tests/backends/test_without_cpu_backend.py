"""The compiler and the XLA backend work when the CPU backend and its C++ cannot be imported, in any process."""

import os

import pytest

from tests.runtime.commands import train

BLOCKER = """
import sys
sys.modules.update(dict.fromkeys(["meshcut._kernels", "meshcut._transport", "meshcut.backends.native"]))
"""

pytestmark = pytest.mark.processes


@pytest.fixture
def block_cpu_backend(tmp_path, monkeypatch):
    """Returns a function after which every new Python process finds those modules missing."""

    def block() -> None:
        (tmp_path / "sitecustomize.py").write_text(BLOCKER)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)

    return block


def run(run_dir, *flags, steps=4) -> dict:
    with train(run_dir, "--engine", "jax", *flags, steps=steps) as command:
        return command.result()


def test_the_xla_backend_trains_and_resumes_on_stock_xla(tmp_path, block_cpu_backend):
    with_kernels = run(tmp_path / "pinned")
    block_cpu_backend()
    straight = run(tmp_path / "straight")
    assert straight["metrics"] == pytest.approx(with_kernels["metrics"], rel=1e-4)
    assert straight["measured_process_bytes"] <= straight["process_bytes"]
    run(tmp_path / "resumed", steps=2)
    assert run(tmp_path / "resumed")["state_digest"] == straight["state_digest"]
    with train(tmp_path / "pinned", "--engine", "jax", steps=6) as command:
        assert "cannot reproduce" in command.refusal()


def test_the_native_engine_says_what_is_missing(tmp_path, block_cpu_backend):
    block_cpu_backend()
    with train(tmp_path / "run") as command:
        assert "Use --engine jax" in command.refusal()
