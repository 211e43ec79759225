"""Real workers stay within their bounds when a job has large constants, sub-byte state or large metrics."""

import re
from pathlib import Path

import jax.numpy as jnp
import numpy as np
import psutil
import pytest
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.backends.executable import Leaf
from meshcut.jax_compat import HAS_LARGER_IMPORTS, STORES_SLICES_OF_CONSTANTS
from meshcut.sharding import Sharding
from tests.backends import hungry_job
from tests.runtime.commands import train
from tests.support import one_device

pytestmark = pytest.mark.processes


def run_within_bound(run_dir: Path, kind: str, *flags: str, steps: int = 3) -> tuple[dict, list[dict]]:
    """Returns the run's result and its steps' metrics."""
    flags = "--set", f"kind={kind}", "--commit-every", "1", *flags
    with train(run_dir, *flags, steps=steps, mesh="d=2", job=hungry_job.__file__) as command:
        result = command.result()
        assert result["measured_process_bytes"] <= result["process_bytes"]
        return result, [event["metrics"] for event in command.events("step")]


@pytest.mark.parametrize("engine", ["native", "jax"])
def test_a_closed_over_array_is_held_once(tmp_path, engine):
    result, metrics = run_within_bound(tmp_path, "closed_over", "--engine", engine, "--eval-every", "2")
    table = hungry_job.table()
    # The plan slices out this device's half of the table, which only jaxlib 0.12 stores as a temporary.
    slice_bytes = table.nbytes // 2 if STORES_SLICES_OF_CONSTANTS else 0
    assert table.nbytes < result["peak_bytes"] < 1.1 * table.nbytes + slice_bytes
    assert result["process_bytes"] - result["peak_bytes"] < (245e6 if HAS_LARGER_IMPORTS else 220e6)
    assert metrics[2] == {"first": table[0, 0] + table[1, 0]}


def test_sub_byte_state_is_saved_and_restored_without_copies(tmp_path):
    run_within_bound(tmp_path, "sub_byte", steps=1)
    _, metrics = run_within_bound(tmp_path, "sub_byte", steps=2)
    assert metrics == [{"w": [-3, -3], "f": -1.5}, {"w": [-3, -3], "f": 1.5}]


def test_large_metrics_are_reported_in_full(tmp_path):
    _, (first, second, _) = run_within_bound(tmp_path, "histograms")
    assert first["0"][0] == "inf"
    assert np.array_equal(np.float32(first["59"]) + 1, second["59"]) and len(second["59"]) == 1 << 14


@pytest.mark.parametrize("dtype", ["bool", "int2", "uint4", "float4_e2m1fn", "bfloat16", "complex64"])
def test_closed_over_arrays_of_any_dtype_keep_their_values(dtype):
    table = np.random.default_rng(0).integers(0, 2, (700, 500)).astype(dtype).T
    index = np.array([499, 3], np.int32)
    executable = one_device.compile_local(lambda index: [jnp.asarray(table)[index]], [index])
    assert [constant.shape for constant in executable.constants] == [table.shape]
    assert executable.outputs == (Leaf("0", (2, 700), dtype, Sharding.replicated(2)),)
    assert one_device.run(executable, [index])[0].tobytes() == table[index].tobytes()


def test_an_array_of_equal_elements_takes_no_memory():
    zeros = np.zeros(1 << 22, np.float32)
    executable = one_device.compile_local(lambda x: [(x + zeros).sum()], [np.float32(1)])
    assert one_device.bundle_of(call=executable).peak_bytes < zeros.nbytes / 4


@pytest.mark.parametrize("engine", ["native", "jax"])
def test_a_worker_that_is_larger_than_estimated_takes_no_step(tmp_path, monkeypatch, engine):
    monkeypatch.setenv("MESHCUT_IDLE_MIB", "0")
    with train(tmp_path, "--engine", engine, mesh="data=2,model=1") as command:
        assert "Raise that variable by at least" in command.refusal(exit_code=1)
        assert not command.events("step")


def test_the_bound_of_jit_on_workers_includes_the_messages_that_carry_its_arguments():
    x = np.ones((2, 10_000_000), np.float32)
    with meshcut.jit(lambda x: x * 2, {"data": 2}, (P("data"),)) as double:
        plan, earlier = double.plan(x), set(psutil.Process().children(recursive=True))
        assert (double(x) == 2).all() and (double(x) == 2).all()
        workers = set(psutil.Process().children(recursive=True)) - earlier
        peaks = [re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{each.pid}/status").read_text())[1] for each in workers]
    assert 1024 * max(map(int, peaks)) <= plan.process_bytes
