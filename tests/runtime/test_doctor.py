"""`meshcut doctor`, on healthy machines and on ones with a planted fault."""

import json
import os
import sys
from collections import Counter

import pytest

import meshcut
from meshcut.cli.trial_flags import TrialFlags
from meshcut.diagnose.doctor import job
from meshcut.sharding import Kind
from tests.runtime.commands import Command, eventually
from tests.support.ports import free_ports
from tests.support.without_compiler import PREFIX

pytestmark = pytest.mark.processes

ANSWERS = {*job.COLLECTIVES, "training", "attention"}
EVERY_CHECK = {"versions", "devices", "workers", *ANSWERS, "link inside", "abort", "recovery"}


def failed(report):
    return {each["check"] for each in report["findings"] if each["verdict"] == "failed"}


def test_its_job_makes_a_collective_of_each_kind_and_fuses_its_attention():
    plan = meshcut.plan(job.build({job.BETWEEN: 2, job.INSIDE: 3}))
    transfers = [pair for each in plan.compiled.program.main.walk() for pair in getattr(each, "transfers", ())]
    kinds = Counter(transfer.kind for transfer, _ in transfers if transfer.shape[-1:] == (4,))
    assert {Kind.ALL_GATHER, Kind.REDUCE_SCATTER, Kind.ALL_REDUCE, Kind.ALL_TO_ALL} <= kinds.keys(), kinds
    assert "collective_permute" in plan.stablehlo("cuda")
    assert sum(op.name == "attention_backward" for op in plan.compiled.main.problem.graph.walk()) == 3


def test_two_machines_pass_every_check(tmp_path):
    common = ["--secret-file", tmp_path / "secret"]
    address, run_dir = f"127.0.0.1:{free_ports(1)}", tmp_path / "run"
    sizes = ["--machines", 2, "--workers-per-machine", 2]
    with Command("doctor", *sizes, "--listen", address, *common, "--json", run_dir=run_dir) as doctor:
        eventually((tmp_path / "secret").exists)
        joining = ["--coordinators", address, "--workers", 2, "--machine", "other"]
        with Command("agent", *joining, *common, run_dir=run_dir) as agent:
            report = doctor.result()
            assert agent.wait() == 0
    assert report["ok"]
    assert {each["check"] for each in report["findings"]} == EVERY_CHECK | {"link between"}
    assert "other" in json.dumps(report)


def test_it_finds_a_worker_that_computes_on_damaged_data(tmp_path):
    """One worker of a rehearsal for GPUs flips a bit in each batch."""
    (tmp_path / "sitecustomize.py").write_text(
        "import os, sys\n"
        "def damage():\n"
        "    from meshcut.backends.jax.device import XlaDevice\n"
        "    put = XlaDevice.put\n"
        "    XlaDevice.put = lambda self, x: put(self, x ^ 1 if self._rank == 1 and x.ndim == 3 else x)\n"
        "os.register_at_fork(after_in_child=lambda: 'meshcut.backends.jax.device' in sys.modules and damage())\n"
    )
    prefix = "env", f"PYTHONPATH={os.pathsep.join([str(tmp_path), *sys.path])}", *PREFIX
    with Command("doctor", "--target", "h100", "--stand-in", "--json", run_dir=tmp_path / "run", prefix=prefix) as run:
        report = run.result(exit_code=1)
    assert {each["check"] for each in report["findings"]} == EVERY_CHECK
    assert failed(report) == set(job.COLLECTIVES)


def test_it_finds_a_worker_whose_own_results_are_wrong(tmp_path):
    """One worker, which reports no metrics, reads every integer back from its device one too high."""
    (tmp_path / "sitecustomize.py").write_text(
        "import os, sys\n"
        "def damage():\n"
        "    from meshcut.backends.jax.device import XlaDevice\n"
        "    view = XlaDevice.view\n"
        "    XlaDevice.view = lambda self, x: (y := view(self, x)) + (self._rank == 1 and y.dtype == 'uint32')\n"
        "os.register_at_fork(after_in_child=lambda: 'meshcut.backends.jax.device' in sys.modules and damage())\n"
    )
    prefix = "env", f"PYTHONPATH={os.pathsep.join([str(tmp_path), *sys.path])}", *PREFIX
    with Command("doctor", "--target", "h100", "--stand-in", "--json", run_dir=tmp_path / "run", prefix=prefix) as run:
        assert failed(run.result(exit_code=1)) == {"recovery"}


def test_it_stops_at_missing_gpus(tmp_path):
    prefix = "env", "CUDA_VISIBLE_DEVICES=", *PREFIX
    with Command("doctor", "--target", "h100", "--json", run_dir=tmp_path, prefix=prefix) as run:
        assert failed(run.result(exit_code=1)) == {"devices"}


def test_it_names_a_save_that_fails_and_minds_no_64_bit_types(tmp_path):
    """The disk takes no shard."""
    (tmp_path / "sitecustomize.py").write_text(
        "import errno, sys\n"
        "def refuse(event, details):\n"
        "    if event == 'open' and '/shards/step-' in str(details[0]):\n"
        "        raise OSError(errno.EROFS, 'Read-only file system')\n"
        "sys.addaudithook(refuse)\n"
    )
    prefix = "env", f"PYTHONPATH={os.pathsep.join([str(tmp_path), *sys.path])}", "JAX_ENABLE_X64=1"
    with Command("doctor", "--workers-per-machine", 2, "--json", run_dir=tmp_path / "run", prefix=prefix) as run:
        assert "saving" in failed(run.result(exit_code=1))


def test_each_trial_has_a_log_of_its_own_in_etcd(tmp_path):
    def name():
        with TrialFlags(etcd="http://127.0.0.1:9").place("doctor", tmp_path / "run", 1) as (_, cluster):
            return cluster.etcd.name

    assert name() != name()
