"""Real workers stay within their bounds when a job has large constants, sub-byte state or large metrics."""

import dataclasses
import re
import subprocess
import sys
from pathlib import Path

import jax
import jax.numpy as jnp
import msgspec
import numpy as np
import psutil
import pytest
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.backends.executable import Leaf
from meshcut.backends.host import scratch
from meshcut.backends.registry import backend_for
from meshcut.compiler import Options, compile_function
from meshcut.ir.keys import to_stored
from meshcut.jax_compat import HAS_LARGER_IMPORTS, STORES_SLICES_OF_CONSTANTS
from meshcut.runtime import LocalPool
from meshcut.sharding import Sharding
from tests.backends import hungry_job
from tests.runtime.commands import Command, train
from tests.support import one_device

pytestmark = pytest.mark.processes

IDLE_SPREAD_BYTES = 12 << 20
"""Idle workers differ in their code and in the pages of libraries that they map. A copy of an array is twice this."""


def run_within_bound(
    run_dir: Path, kind: str, *flags: str, steps: int = 3, mesh: str = "d=2"
) -> tuple[dict, list[dict]]:
    """Returns the run's result and its steps' metrics."""
    flags = "--set", f"kind={kind}", "--commit-every", "1", *flags
    with train(run_dir, *flags, steps=steps, mesh=mesh, job=hungry_job.__file__) as command:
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


def test_metrics_that_are_too_many_to_report_are_neither_held_nor_sent(tmp_path):
    run_within_bound(tmp_path, "many_histograms", "--eval-every", "1")


def test_freed_temporaries_do_not_stay_beside_another_functions_scratch(tmp_path):
    run_within_bound(tmp_path, "sorting_evaluation", "--eval-every", "1", steps=2, mesh="d=1")


HOARDING_FREE = """
#include <malloc.h>
void __libc_free(void*);
void free(void* block) {
  if (malloc_usable_size(block) < (8 << 20)) __libc_free(block);
}
"""


def test_a_preloaded_allocator_that_keeps_freed_memory_ends_no_run(tmp_path, monkeypatch):
    library = tmp_path / "libtcmalloc_minimal.so.4"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"], input=HOARDING_FREE, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    run_within_bound(tmp_path / "run", "sorting_evaluation", "--eval-every", "1", steps=2, mesh="d=1")


def test_a_worker_keeps_the_preloads_and_tunables_that_leave_its_bound_true(tmp_path, monkeypatch):
    kept = ["/nowhere/malloc/libfirst.so", "/nowhere/libjemalloc.so.2"]
    monkeypatch.setenv("LD_PRELOAD", f"{kept[0]} /nowhere/libtcmalloc.so.4:{kept[1]}:libmimalloc.so")
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1:glibc.rtld.optional_static_tls=2048")
    with train(tmp_path, steps=10**6, mesh="data=1,model=1") as command:
        command.await_event("step")
        environment = psutil.Process(command.pid("worker_started", rank=0)).environ()
    assert environment["LD_PRELOAD"].split(":") == kept
    assert environment["GLIBC_TUNABLES"] == "glibc.rtld.optional_static_tls=2048"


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


def test_a_page_fault_cannot_make_a_large_folio_of_jaxlib_resident(tmp_path):
    """Whether the page cache has such folios is out of a test's hands, but no fault maps beyond its own mapping."""
    with train(tmp_path, steps=10**6, mesh="data=1,model=1") as command:
        command.await_event("step")
        mappings = psutil.Process(command.events("worker_started")[0]["pid"]).memory_maps(grouped=False)
    code = [mapping.size for mapping in mappings if "jaxlib" in mapping.path and mapping.perms == "r-xp"]
    assert sum(code) > 50 << 20 and sum(size for size in code if size > 256 << 10) < 4 << 20


@pytest.mark.parametrize("engine", ["native", "jax"])
def test_a_worker_that_is_larger_than_estimated_takes_no_step(tmp_path, monkeypatch, engine):
    monkeypatch.setenv("MESHCUT_IDLE_MIB", "0")
    with train(tmp_path, "--engine", engine, mesh="data=2,model=1") as command:
        assert "Raise that variable by at least" in command.refusal(exit_code=1)
        assert not command.events("step")


def test_a_pools_worker_that_is_larger_than_estimated_makes_no_call(monkeypatch):
    monkeypatch.setenv("MESHCUT_IDLE_MIB", "0")
    with meshcut.jit(jnp.sin, {"data": 2}) as sine, pytest.raises(meshcut.MeshcutError, match="Raise that variable"):
        sine(np.ones(4, np.float32))


def miscounted(run_dir: Path, engine: str) -> Command:
    flags = "--set", "kind=miscounted", "--engine", engine, "--commit-every", 10**6
    return train(run_dir, *flags, steps=1000, mesh="d=1", job=hungry_job.__file__)


@pytest.mark.parametrize("engine", ["native", "jax"])
def test_an_allocation_over_the_bound_is_refused_twice_and_the_steps_before_it_are_committed(tmp_path, engine):
    with miscounted(tmp_path, engine) as command:
        assert re.search(r"holds .*B of memory and was refused .*B more, and its bound is", command.refusal(1))
        assert [(each["cause"], each["step"]) for each in command.events("failure")] == [("memory", 4)] * 2
        assert [each["step"] for each in command.events("commit")] == [3]


@pytest.mark.parametrize("engine", ["native", "jax"])
def test_an_overrun_that_was_not_refused_ends_the_run_with_every_step_committed(tmp_path, monkeypatch, engine):
    monkeypatch.setenv("MESHCUT_PATCH_XLA", "0")
    with miscounted(tmp_path, engine) as command:
        assert re.search(r"has held .*B of memory, and its bound is", command.refusal(1))
        assert not command.events("failure")
        assert command.events("commit")[-1]["step"] == command.events("step")[-1]["step"] >= 4


@pytest.mark.parametrize("kind", ["wide_reflections", "perturbed_solve"])
def test_a_workspace_that_linear_algebra_reserves_is_not_refused(tmp_path, kind):
    run_within_bound(tmp_path, kind, mesh="d=1")


def test_the_small_chunks_that_orbax_keeps_in_its_index_do_not_pile_up(tmp_path):
    """A checkpoint from hundreds of devices has tens of thousands."""
    ocp = pytest.importorskip("orbax.checkpoint")
    rows = np.random.default_rng(0).random((48_000, 250), np.float32)
    saving = ocp.args.PyTreeSave({"w": rows}, save_args={"w": ocp.SaveArgs(chunk_byte_size=1000)})
    ocp.Checkpointer(ocp.PyTreeCheckpointHandler()).save(tmp_path / "weights", args=saving)
    _, metrics = run_within_bound(tmp_path / "run", "embedding", "--init-from", str(tmp_path / "weights"), steps=1)
    assert metrics == [{"last": rows[-1, -1].item()}]


def test_a_raised_idle_estimate_also_raises_the_kernels_limit(tmp_path, monkeypatch):
    """That is what the message about an overrun advises."""
    monkeypatch.setenv("MESHCUT_IDLE_MIB", "2000")
    with train(tmp_path, steps=10**6, mesh="data=1,model=1") as command:
        command.await_event("step")
        worker = psutil.Process(command.pid("worker_started", rank=0))
        assert worker.rlimit(psutil.RLIMIT_DATA)[0] - worker.memory_info().data > 1700 << 20


@pytest.mark.parametrize("asker", ["numpy", "xla"])
def test_a_machine_that_refuses_memory_within_the_bound_costs_only_time(tmp_path, monkeypatch, asker):
    monkeypatch.setenv("GATE", str(tmp_path / "gate"))
    flags = "--set", f"kind=late_demand_by_{asker}", "--eval-every", 4
    with train(tmp_path / "run", *flags, steps=4, mesh="d=1", job=hungry_job.__file__) as command:
        command.await_event("step")
        worker = psutil.Process(command.pid("worker_started", rank=0))
        worker.rlimit(psutil.RLIMIT_AS, (worker.memory_info().vms + (8 << 20),) * 2)
        (tmp_path / "gate").touch()
        assert command.result()["committed_step"] == 4
        (failure,) = command.events("failure")
        assert "within its bound" in failure["reason"] and failure["suspect"] == 0


@pytest.mark.parametrize(("patched", "words"), [("1", "was refused"), ("0", "has held")])
def test_a_pools_worker_is_held_to_its_bound(tmp_path, monkeypatch, patched, words):
    monkeypatch.setenv("MESHCUT_PATCH_XLA", patched)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(scratch, "scratch_bytes", lambda module: 0)
    monkeypatch.setattr(scratch, "kept_bytes", lambda module: {})
    with meshcut.jit(hungry_job.spectrum, {"data": 1}) as spectrum, pytest.raises(meshcut.MeshcutError, match=words):
        spectrum(np.ones(hungry_job.PRIME_LENGTH, np.float32))


def _large(dtype: str, megabytes: int = 24) -> np.ndarray:
    return np.resize(np.arange(-3, 4), (2, (megabytes << 20) // np.dtype(dtype).itemsize)).astype(dtype)


@pytest.mark.parametrize("engine", ["native", "jax"])
def test_a_pools_worker_holds_no_copy_of_its_arguments_or_results(engine):
    table = _large("float32")[0]
    cases = {
        "idle": (lambda x: x + 1, np.ones((2, 3), np.float32)),
        "large argument": (lambda x: x[:, :5], _large("bfloat16")),
        "large result": (lambda x: jnp.broadcast_to(x, (2, 6 << 20)), np.ones((2, 1), np.float32)),
        "large constant": (lambda x: jnp.asarray(table)[x], np.ones((2, 3), np.int32)),
        "int4": (lambda x: x, _large("int4")),
        "keys": (lambda x: x, jax.random.wrap_key_data(_large("uint32").reshape(2, -1, 2))),
        "many leaves": (lambda x: x[::-1], np.split(_large("int32"), 128, axis=1)),
        "small after large": (lambda x: x - 1, np.ones((2, 3), np.float32)),
    }
    idle_bytes = None
    with LocalPool(engine) as workers:
        for name, (function, x) in cases.items():
            bundle = compile_function(function, [x], {"data": 2}, [P("data")], P("data"), Options(engine=engine)).bundle
            for _ in range(2):
                results = workers.run(bundle, list(map(to_stored, jax.tree.leaves(x))))
            for got, wanted in zip(results, jax.tree.leaves(function(x)), strict=True):
                assert got.tobytes() == np.asarray(to_stored(wanted)).tobytes(), name
            idle_bytes = idle_bytes or workers.process_bytes
            assert workers.process_bytes <= bundle.process_bytes, name
            assert workers.process_bytes - idle_bytes <= bundle.peak_bytes + IDLE_SPREAD_BYTES, name


@pytest.mark.parametrize("engine", ["native", "jax"])
def test_a_pools_worker_updates_a_donated_argument_in_place(engine):
    def compiled(x):
        function = compile_function(jnp.negative, [x], {"data": 2}, [P("data")], P("data"), Options(engine=engine))
        backend, bundle = backend_for(engine), function.bundle
        donating = backend.build(dataclasses.replace(function.main.device_function, donated=1), bundle.numerics)
        return msgspec.structs.replace(bundle, functions={"call": donating.result()})

    small, large = np.ones((2, 3), np.float32), _large("float32")
    with LocalPool(engine) as workers:
        workers.run(compiled(small), [small])
        idle_bytes, bundle = workers.process_bytes, compiled(large)
        for _ in range(2):
            np.testing.assert_array_equal(workers.run(bundle, [large])[0], -large)
        assert workers.process_bytes - idle_bytes <= large[0].nbytes + IDLE_SPREAD_BYTES


def test_the_bound_of_jit_on_workers_holds_by_the_kernels_count():
    x = np.ones((2, 10_000_000), np.float32)
    with meshcut.jit(lambda x: x * 2, {"data": 2}, (P("data"),)) as double:
        plan, earlier = double.plan(x), set(psutil.Process().children(recursive=True))
        assert (double(x) == 2).all() and (double(x) == 2).all()
        workers = set(psutil.Process().children(recursive=True)) - earlier
        peaks = [re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{each.pid}/status").read_text())[1] for each in workers]
    assert 1024 * max(map(int, peaks)) <= plan.process_bytes


GATHERS_ON_509_DEVICES = """
import msgspec
from meshcut.backends.executable import Bucket, Move
from meshcut.backends.native.transport.transport import Transport
from meshcut.system.processes import memory_bytes
from meshcut.backends.interface import HeldBytes
from meshcut.sharding import Mesh, Sharding, Transfer
from tests.support.one_device import BACKEND, TARGET, compile_local
import numpy as np

mesh, plain = Mesh.of({"d": 509}), compile_local(lambda x: [x], [np.float32(1)])
gathers = [Transfer((509 * n, 4), Sharding((mesh.sub_axes, ())), Sharding.replicated(2)) for n in range(1, 101)]
buckets = tuple(Bucket((Move(each, "float32"),)) for each in gathers)
transport, before = Transport(b"secret" * 6, machine="here"), memory_bytes("VmRSS")
with open("/proc/self/clear_refs", "w") as file:
    file.write("5")  # Starts a new high-water mark.
transport.load_buckets(buckets, mesh, TARGET, 1, "plan")
print(memory_bytes("VmHWM") - before)
for executable in plain, msgspec.structs.replace(plain, collectives=buckets):
    print(BACKEND.memory({"call": executable}, mesh, TARGET, HeldBytes()).process_bytes)
"""


def test_the_bound_counts_the_message_plans_of_a_large_mesh():
    output = subprocess.check_output([sys.executable, "-c", GATHERS_ON_509_DEVICES], cwd=Path(__file__).parents[2])
    table_bytes, without_plans, with_plans = map(int, output.split())
    assert table_bytes <= with_plans - without_plans < 3 * table_bytes
