"""`meshcut train --target`, with CPUs standing in for the GPUs. All of the workers' code runs but `CudaDriver`."""

import ctypes
import os
import signal
import subprocess
import sys
import time
from unittest.mock import Mock

import numpy as np
import pytest

from meshcut.hardware.catalogue import TARGETS
from meshcut.runtime.worker.memory_guard import MemoryGuard
from meshcut.system.threads import thread_states
from tests.runtime.commands import JOB, RANKS, eventually, files_of, train
from tests.runtime.test_faults import strike
from tests.support.without_compiler import PREFIX

pytestmark = pytest.mark.processes

STEPS = 200


def rehearse(run_dir, *arguments, prefix=(), steps=STEPS, **more):
    return train(run_dir, "--target", "h100", "--stand-in", *arguments, prefix=(*prefix, *PREFIX), steps=steps, **more)


@pytest.fixture(scope="module")
def rehearsed(tmp_path_factory) -> dict:
    with rehearse(tmp_path_factory.mktemp("rehearsed"), "--eval-every", 50) as run:
        return run.result() | {"losses": [event["metrics"]["loss"] for event in run.events("step")]}


def test_it_trains_as_cpus_do_and_the_run_belongs_to_its_target(tmp_path, rehearsed):
    with train(tmp_path / "cpu", steps=20) as run:
        run.result()
        losses = [step["metrics"]["loss"] for step in run.events("step")]
    np.testing.assert_allclose(rehearsed["losses"][:20], losses, 1e-4)
    with rehearse(tmp_path / "run", steps=7) as run:
        run.result()
    with train(tmp_path / "run", "--target", "a100", "--stand-in", prefix=PREFIX) as run:
        assert "the run is for h100" in run.refusal()
    with train(tmp_path / "run", "--target", "h100", prefix=PREFIX) as run:
        assert "numerics" in run.refusal()
    with rehearse(tmp_path / "run") as run:
        assert run.result()["state_digest"] == rehearsed["state_digest"]


def test_each_module_is_compiled_by_one_worker_and_never_in_a_recovery(tmp_path, slowly, hurry, rehearsed):
    (tmp_path / "sitecustomize.py").write_text(
        "import os, sys\n"
        "def watch():\n"
        "    from meshcut.backends.accelerator.machine_code import _Loader\n"
        "    def compile(self, name, compile=_Loader.compile):\n"
        "        is_greeting = 'count NaNs' not in self.keys\n"
        f"        print('greeting' if is_greeting else name, file=open({str(tmp_path / 'compiled')!r}, 'a'))\n"
        "        compile(self, name)\n"
        "    _Loader.compile = compile\n"
        "os.register_at_fork(after_in_child=lambda: 'meshcut.backends.jax.runner' in sys.modules and watch())\n"
    )
    prefix = "env", f"XDG_CACHE_HOME={tmp_path}", f"PYTHONPATH={os.pathsep.join([str(tmp_path), *sys.path])}"
    with rehearse(tmp_path / "run", *slowly, prefix=prefix) as run:
        run.await_event("commit")
        compiled = [name for name in (tmp_path / "compiled").read_text().splitlines() if name != "greeting"]
        assert sorted(compiled) == ["count NaNs", "evaluate", "init", "step"]
        (tmp_path / "compiled").unlink()
        run.await_recovery(strike(run.pid("worker_started", rank=0), signal.SIGKILL))
        hurry.touch()
        assert run.result()["state_digest"] == rehearsed["state_digest"]
    assert not (tmp_path / "compiled").exists()


def test_a_resume_takes_the_target_and_its_engine_from_the_run(tmp_path, rehearsed):
    with rehearse(tmp_path, steps=3) as run:
        run.result()
    with train(tmp_path, "--stand-in", prefix=PREFIX, steps=STEPS) as run:
        assert run.result()["state_digest"] == rehearsed["state_digest"]


@pytest.mark.parametrize(("target", "message"), [("h100", "NVIDIA"), ("tpu-v4", "meshcut.jit")])
def test_without_the_devices_it_is_refused_and_nothing_is_written(tmp_path, target, message):
    with train(tmp_path, "--target", target, prefix=("env", "CUDA_VISIBLE_DEVICES=", *PREFIX)) as run:
        assert message in run.refusal()
    assert not files_of(tmp_path)


def test_a_worker_whose_host_memory_is_over_its_estimate_takes_no_step(tmp_path):
    with rehearse(tmp_path, prefix=("env", "MESHCUT_IDLE_MIB=0"), mesh="data=1,model=1", steps=2) as run:
        assert "(by default 8192 with an accelerator). Raise that variable" in run.refusal(exit_code=1)
        assert not run.events("step")


@pytest.mark.parametrize(
    ("device", "idle_mib", "is_held"), [("h100", None, False), ("h100", "8192", True), ("cpu", None, True)]
)
def test_a_guess_at_what_cuda_and_nccl_hold_ends_no_run(monkeypatch, device, idle_mib, is_held):
    """Nobody has measured that, and NCCL alone can pin more. A user's own figure holds, and so does a stand-in's."""
    monkeypatch.delenv("MESHCUT_IDLE_MIB", raising=False)
    if idle_mib:
        monkeypatch.setenv("MESHCUT_IDLE_MIB", idle_mib)
    bounds = {"peak_bytes": 0, "process_bytes": 1 << 40, "loaded_process_bytes": 1 << 40}
    guard = MemoryGuard(Mock(target=TARGETS["h100"], engine="jax", has_stand_ins=device == "cpu", **bounds), Mock())
    guard.start()
    assert bool(guard.overrun(2 << 40)) == is_held


def test_a_worker_that_outgrows_the_hosts_bound_ends_the_run_with_its_steps_committed(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(
        "import os, sys\n"
        "def inflate():\n"
        "    from meshcut.backends.jax.runner import Runner\n"
        "    def call(self, name, blocks, call=Runner.call):\n"
        "        name == 'step' and self.view(blocks[0]) == 3 and b'x' * (700 << 20)\n"
        "        return call(self, name, blocks)\n"
        "    Runner.call = call\n"
        "os.register_at_fork(after_in_child=lambda: 'meshcut.backends.jax.runner' in sys.modules and inflate())\n"
    )
    prefix = "env", "MESHCUT_IDLE_MIB=600", f"PYTHONPATH={os.pathsep.join([str(tmp_path), *sys.path])}"
    with rehearse(tmp_path / "run", prefix=prefix, mesh="data=1,model=1") as run:
        assert "A worker has held" in run.refusal(exit_code=1)
        assert run.events("commit")[-1]["step"] == run.events("step")[-1]["step"] >= 4


def blocking_on_signal(folder):
    """Returns a command's prefix under which a thread that gets SIGUSR1 sleeps for ever."""
    (folder / "sitecustomize.py").write_text(
        "import ctypes, signal\nlibc = ctypes.CDLL(None)\nlibc.signal(signal.SIGUSR1, libc.pause)\n"
    )
    return "env", f"PYTHONPATH={os.pathsep.join([str(folder), *sys.path])}"


def block_xla_threads(pid):
    in_xla = [thread.id for thread in thread_states(pid) if thread.name.startswith("tf_XLA")]
    assert in_xla and not any(ctypes.CDLL(None).tgkill(pid, thread, signal.SIGUSR1) for thread in in_xla)


def test_a_kill_a_pause_and_a_deadlock_each_abort_in_time_and_change_no_bit(tmp_path, slowly, hurry, rehearsed):
    """In the deadlock, a signal's handler puts XLA's threads to sleep. Only the module's reports can show that."""
    with rehearse(tmp_path / "run", *slowly, prefix=blocking_on_signal(tmp_path)) as run:
        run.await_event("commit")
        for rank, number in ((2, signal.SIGKILL), (0, signal.SIGSTOP)):
            struck_at = strike(run.pid("worker_started", rank=rank), number)
            assert {abort["suspect"] for abort in run.await_aborts(RANKS - {rank}, struck_at)} == {rank}
            run.await_recovery(struck_at)
        # The new workers must have timed a step, and the run must be past the one at which it was last aborted.
        run.await_event("commit", run.events("commit")[-1]["time"] + 0.01)
        pid, struck_at = run.pid("worker_started", rank=1), time.time()
        block_xla_threads(pid)
        run.await_aborts(RANKS, struck_at)
        run.await_recovery(struck_at)
        hurry.touch()
        assert run.result()["state_digest"] == rehearsed["state_digest"]


def test_an_operation_that_looks_like_a_hang_is_given_more_time_only_on_request(tmp_path):
    """The workers sleep for 12 s in step 6, which looks exactly like a deadlock."""
    (tmp_path / "sitecustomize.py").write_text(
        "import os, time\n"
        "def slow_down():\n"
        "    from meshcut.backends.jax.runner import Runner\n"
        "    call = Runner.call\n"
        "    def slow_call(self, name, blocks):\n"
        "        time.sleep(12 * (name == 'step' and self.view(blocks[0]) == 5))\n"
        "        return call(self, name, blocks)\n"
        "    Runner.call = slow_call\n"
        "import sys\n"
        "os.register_at_fork(after_in_child=lambda: 'meshcut.backends.jax.runner' in sys.modules and slow_down())\n"
    )
    with_sleep = "env", f"PYTHONPATH={os.pathsep.join([str(tmp_path), *sys.path])}"
    short_run = {"prefix": with_sleep, "steps": 8, "mesh": "data=2,model=1"}
    with rehearse(tmp_path / "strict", "--commit-every", 100, **short_run) as run:
        eventually(lambda: len(run.events("failure")) >= 2)  # The replay is given no more time.
        assert "no worker can go on" in run.events("failure")[0]["reason"]
        assert "--longest-operation" in run.events("failure")[0]["reason"]
        assert max(step["step"] for step in run.events("step")) == 5
    with rehearse(tmp_path / "patient", "--commit-every", 100, "--longest-operation", 26, **short_run) as run:
        assert run.result()["failures"] == 0


FACTORING_JOB = """
import jax, jax.numpy as jnp, numpy as np, meshcut
from jax.sharding import PartitionSpec as P

def build(mesh):
    def step(x, batch):
        values = jnp.linalg.eigvalsh(x)
        return x / values.max(), {}

    init = lambda key: jax.random.normal(key, (2, 2048, 2048))
    return meshcut.Job(mesh, init, lambda n: np.int32(n), step, {"": P("data")})
"""
SPINNING_FOR_12_S = """
#include <time.h>
void spin(int number) { for (time_t end = time(0) + 12; time(0) < end;) {} }
"""


def test_an_operation_may_take_any_time_while_its_device_is_at_work(tmp_path):
    """A signal's handler makes one worker's factorisation compute for 12 s more, while the other waits for it."""
    (job := tmp_path / "job.py").write_text(FACTORING_JOB)
    library = str(tmp_path / "spin.so")
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=SPINNING_FOR_12_S.encode(), check=True)
    (tmp_path / "sitecustomize.py").write_text(
        f"import ctypes, signal\nctypes.CDLL(None).signal(signal.SIGUSR1, ctypes.CDLL({library!r}).spin)\n"
    )
    prefix = "env", f"PYTHONPATH={os.pathsep.join([str(tmp_path), *sys.path])}"
    with rehearse(tmp_path / "run", prefix=prefix, job=job, mesh="data=2", steps=4) as run:
        run.await_event("step")
        pid = run.pid("worker_started", rank=1)
        busiest = max(thread_states(pid), key=lambda thread: thread.cpu_s)
        eventually(lambda: any(one.id == busiest.id and one.cpu_s > busiest.cpu_s + 0.2 for one in thread_states(pid)))
        assert not ctypes.CDLL(None).tgkill(pid, busiest.id, signal.SIGUSR1)
        assert run.result()["failures"] == 0
        assert max(np.diff([step["time"] for step in run.events("step")])) > 10


LOOPING_JOB = """
import jax, jax.numpy as jnp, numpy as np, meshcut
from jax.sharding import PartitionSpec as P

def build(mesh):
    def step(x, trips):
        x = jnp.roll(x, len(x) // 2)
        return jax.lax.fori_loop(0, trips, lambda _, x: jnp.sin(x) + 1, x), {}

    batch = lambda n: np.int32(2**31 - 1 if n == 3 else 1)
    return meshcut.Job(mesh, lambda key: jnp.ones(8192), batch, step, {"": P("data")})
"""


@pytest.mark.parametrize("flags", [("--target", "h100", "--stand-in"), ("--engine", "jax")], ids=["h100", "cpu"])
def test_an_endless_step_is_left_alone_until_one_worker_hangs(tmp_path, flags):
    """The other worker never runs out of work, so no deadlock shows."""
    (job := tmp_path / "job.py").write_text(LOOPING_JOB)
    prefix = *blocking_on_signal(tmp_path), *PREFIX
    with train(tmp_path / "run", *flags, prefix=prefix, job=job, mesh="data=2") as run:
        run.await_event("step")
        time.sleep(12)
        assert len(run.events("step")) == 3 and not run.events("abort")
        pid, struck_at = run.pid("worker_started", rank=1), time.time()
        busiest = max(thread_states(pid), key=lambda thread: thread.cpu_s)
        assert not ctypes.CDLL(None).tgkill(pid, busiest.id, signal.SIGUSR1)
        assert {abort["suspect"] for abort in run.await_aborts({0, 1}, struck_at)} == {1}


def test_nans_are_counted_on_the_device_without_those_in_padding(tmp_path):
    with rehearse(tmp_path, "--set", "nan_at=8", job=JOB.with_name("nan_job.py"), mesh="data=4", steps=20) as run:
        assert "step 8" in run.refusal(exit_code=1)
        assert [(event["step"], event["leaf"]) for event in run.events("nan")] == [(8, "weights")]


def test_slurm_is_asked_for_a_gpu_for_each_worker(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(
        "from meshcut.backends.accelerator import compiler\n"
        "compiler.compiler_version = lambda target: 'none 0'\n"
        "compiler.compile_module = lambda *_, **__: compiler.Report(device_bytes=1 << 20)\n"
    )
    command = [sys.executable, "-m", "meshcut.cli", "submit", JOB, "--mesh", "data=8,model=2", "--steps", "5"]
    command += ["--target", "h100", "--run-dir", tmp_path / "run", "--dry-run", "--trust-network"]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join([str(tmp_path), *sys.path])}
    script = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=True).stdout
    assert all(part in script for part in ("--gpus-per-node=8", "--cpus-per-task=32", "--engine jax", "--target h100"))
