"""What `meshcut submit` asks of Slurm, and how it reads the answers of releases that are not installed here."""

from pathlib import Path

import pytest

from meshcut.deploy.slurm import commands
from meshcut.rpc import Secret
from tests.commits.etcd_cluster import TrialCluster
from tests.commits.support import meshcut
from tests.runtime.commands import JOB
from tests.support.needs import needs_etcd


def script(*options):
    request = commands.Request(
        Path("/run"), [], "jax", 2, 2, 1, Path("/secret"), uses_gpus=True, sbatch_options=options
    )
    return commands.batch_script(request)


@pytest.mark.parametrize(
    ("given", "dropped"),
    [
        ("--mem-per-cpu=4G", "--mem="),
        ("--mem-per-gpu 4G", "--mem="),
        ("--gres=nvme:1,gpu:h100:2", "--gpus-per-node="),
        ("--gpus-per-task=2", "--gpus-per-node="),
        ("--gres=nvme:1", None),
    ],
)
def test_a_request_gives_way_to_the_users_own_where_slurm_refuses_both(given, dropped):
    assert [own for own in ("--mem=", "--gpus-per-node=") if own not in script(given)] == [dropped] * bool(dropped)


def test_job_steps_get_the_scripts_variables_whatever_sbatch_exports():
    assert "\nexport SLURM_EXPORT_ENV=ALL" in script("--export=NONE")


def test_newer_states_of_nodes_and_jobs(monkeypatch):
    states = {"blocked": True, "degraded": True, "mixed?": True, "idle*": False, "drained": False}
    monkeypatch.setattr(commands, "ask_slurm", lambda *_: "\n".join(f"{state} {state}" for state in states))
    assert commands.cluster_nodes() == states
    monkeypatch.setattr(commands, "ask_slurm", lambda *_: "1|EXPEDITING|None|N/A|1|n/a|||job.sbatch|")
    assert commands.job_state("1").is_waiting


@needs_etcd
@pytest.mark.processes
def test_a_job_is_given_the_etcd_and_the_smallest_mesh_that_its_run_remembers(tmp_path):
    Secret.read_or_create(secret := tmp_path / "secret")
    flags = JOB, "--mesh", "data=2,model=1", "--run-dir", tmp_path / "run", "--secret-file", secret, "--rehearsal"
    with TrialCluster(tmp_path / "etcd", size=1) as cluster:
        etcd = cluster.settings(0).arguments
        meshcut("train", *flags, *etcd, "--steps", 1, "--min-workers", 1, "--survive", 0, "--workers-per-machine", 2)
        more = "--steps", 2, "--workers-per-machine", 2, "--sbatch=--nodelist=n1", f"--sbatch=--output={tmp_path}/out"
        text = meshcut("submit", *flags, *more, "--dry-run").rpartition("#SBATCH")[2]
    assert f"--etcd {etcd[1]}" in text and "--min-workers 1" in text
