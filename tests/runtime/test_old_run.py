"""Run directories that earlier releases wrote can still be inspected, exported and resumed.

Each folder in old_runs is named for the release, commit or format that made it. Never make one again with a later one.

    3c9765a   meshcut train job.py --mesh data=2 --steps 3 --commit-every 1 --keep 0 --run-dir run --machine alpha
    1bebcaf0-described
              meshcut train described_job.py --mesh data=1 --keep 0 --machine alpha --run-dir described, first with
                  --steps 2 --set rate=1, and then with --steps 4 --set rate=10 --allow-change program
    others    meshcut train tokens_job.py --mesh data=2 --steps 6 --commit-every 2 --keep 0 --machine alpha \\
                  --init-from start.safetensors --run-dir run
    *-local-disks.tar.xz
              the same with --etcd, --etcd-name run and --copies 1, beside the data of a `meshcut etcd` of one member
    *-bucket.tar.xz
              the objects of the same in a bucket, with frozen_job.py, so that two of its commits use a base

The weights, a "total" of 1000 to 4000, are gone, as they may be for any run that has a commit.
"""

import re
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

import numpy as np
import pytest
import safetensors.flax

import meshcut
from meshcut import commits
from meshcut.commits.etcd.client import EtcdCluster
from meshcut.commits.log import entries
from meshcut.rpc import Secret
from meshcut.storage.cloud.bucket import Bucket
from tests.commits.etcd_cluster import TrialCluster
from tests.commits.support import meshcut as command
from tests.runtime.commands import Command, files_of, train
from tests.support.needs import needs_etcd
from tests.support.ports import free_ports

pytestmark = pytest.mark.processes

OLD_RUNS = Path(__file__).with_name("old_runs")
FIXTURE = OLD_RUNS / "3c9765a"
SINCE_FORMAT_2 = ["1bebcaf0", "576af76d", "5a508dc6", "0.2.0"]
RELEASED = [*SINCE_FORMAT_2, "0.3.0"]


@pytest.fixture
def run_dir(tmp_path) -> Path:
    return shutil.copytree(FIXTURE / "run", tmp_path / "run")


def resume(run_dir: Path, *arguments, job: Path = FIXTURE / "job.py") -> Command:
    return train(run_dir, *arguments, job=job, mesh="data=2", steps=5)


def assert_exports_the_state_of(step: int, run_dir: Path) -> None:
    meshcut.export(run_dir, path := run_dir.parent / f"{step}.safetensors", step=step)
    state = safetensors.flax.load_file(path)
    assert state["total"].tolist() == [start + step * (step + 1) // 2 for start in range(6)]
    assert state["half"].dtype.name == "bfloat16" and float(state["half"]) == 0.5**step


def test_every_commit_can_be_exported(run_dir):
    for step in (1, 2, 3):
        assert_exports_the_state_of(step, run_dir)


def test_it_resumes_with_a_new_plan_only_on_request_and_keeps_its_history(run_dir):
    before = files_of(run_dir)
    with resume(run_dir) as run:
        message = run.refusal()
        assert "another version of Meshcut" in message and "--allow-change plan" in message
    assert files_of(run_dir) == before
    with resume(run_dir, "--allow-change", "plan") as run:
        assert run.result()["committed_step"] == 5
        assert [event["step"] for event in run.events("resume")] == [3]
    assert [commit.step for commit in commits.open_log(run_dir).commits] == [1, 2, 3, 5]
    for step in (1, 5):
        assert_exports_the_state_of(step, run_dir)
    with resume(run_dir) as run:  # The new plan is the run's own now.
        run.result()


def test_a_job_with_another_state_is_refused_even_on_request(run_dir, tmp_path):
    (job := tmp_path / "job.py").write_text((FIXTURE / "job.py").read_text().replace("arange(6)", "arange(8)"))
    with resume(run_dir, "--allow-change", "plan", job=job) as run:
        assert "total was int32[6], is now int32[8]" in run.refusal()


def test_a_run_with_earlier_arithmetic_is_exported_but_resumed_only_on_request(tmp_path):
    """The run is made by this version, under the number of the last that rounded each share of a sum."""
    run_dir, job = tmp_path / "run", FIXTURE / "job.py"
    (tmp_path / "sitecustomize.py").write_text(
        "from meshcut.backends import kernels_version\nkernels_version.KERNELS_VERSION = '3'\n"
    )
    earlier = ("env", f"PYTHONPATH={tmp_path}")
    with train(run_dir, job=job, mesh="data=2", steps=3, prefix=earlier) as run:
        run.result()
    assert_exports_the_state_of(3, run_dir)
    with resume(run_dir) as run:
        message = run.refusal()
        assert "the run has 3" in message and "--allow-change numerics" in message
    with resume(run_dir, "--allow-change", "numerics") as run:
        assert run.result()["committed_step"] == 5


def total_at(step: int, run_dir: Path) -> list[int]:
    meshcut.export(run_dir, path := run_dir.parent / f"{step}.safetensors", step=step)
    return safetensors.flax.load_file(path)["total"].tolist()


def expected_total(step: int) -> list[int]:
    return (np.arange(1, 5) * 1000 + np.arange(8 * step).reshape(-1, 4).sum(0)).tolist()


def resume_tokens(run_dir: Path, release: str, prefix=()) -> Command:
    """Resumes as a user would: first with no flag, and then with the one that a refusal asks for."""
    before, options = files_of(run_dir), {"job": OLD_RUNS / "tokens_job.py", "mesh": "data=2", "steps": 8}
    if release in (*RELEASED, "format-3"):  # The need for the flag depends on JAX's version and the processor.
        return train(run_dir, "--allow-change", "numerics,program", **options, prefix=prefix)
    with train(run_dir, **options, prefix=prefix) as run:
        changes = re.search(r"--allow-change ([a-z,]+)", run.refusal())[1]
    assert files_of(run_dir) == before
    assert set(changes.split(",")) <= {"numerics", "program", "plan"}
    return train(run_dir, "--allow-change", changes, **options, prefix=prefix)


@pytest.mark.parametrize("release", ["43807c4", "66007733", *RELEASED, "format-3"])
def test_a_released_run_is_exported_and_goes_on_from_its_place_in_the_data(release, tmp_path):
    run_dir = shutil.copytree(OLD_RUNS / release, tmp_path / "run")
    assert [total_at(step, run_dir) for step in (2, 4, 6)] == [expected_total(step) for step in (2, 4, 6)]
    with resume_tokens(run_dir, release) as run:
        assert run.result()["committed_step"] == 8
        assert [event["step"] for event in run.events("resume")] == [6]
    assert [commit.step for commit in commits.open_log(run_dir).commits] == [2, 4, 6, 8]
    assert [total_at(step, run_dir) for step in (2, 8)] == [expected_total(step) for step in (2, 8)]
    # 66007733 reads these notes, and gives up once it has looked past 10,000 entries that it cannot read.
    noted = max(int(note.name[-9:]) for note in run_dir.glob("shards/.log-length-*"))
    assert noted > commits.open_log(run_dir).extent.length + 10_000


@pytest.mark.parametrize("release", ["66007733", *SINCE_FORMAT_2])
def test_the_earlier_batches_of_a_released_run_are_audited(release, tmp_path):
    run_dir = shutil.copytree(OLD_RUNS / release, tmp_path / "run")
    with resume_tokens(run_dir, release, prefix=("env", "ALTERED_BATCH=3")) as run:
        which = "at least one of batch(0) to batch(5)" if release == "66007733" else "batch(3), which step 4"
        assert which in run.refusal(exit_code=1)


def test_a_run_from_a_later_release_is_refused_and_not_taken_for_a_damaged_one(tmp_path):
    run_dir = shutil.copytree(OLD_RUNS / "66007733", tmp_path / "run")
    last = max((run_dir / "log").rglob("*.json"))
    text = last.read_bytes().partition(b"\n")[0].replace(b'"format":1', b'"format":%d' % (entries.FORMAT + 1))
    last.write_bytes(entries._sealed(text))
    with pytest.raises(meshcut.BadInput, match="Upgrade Meshcut"):
        commits.open_log(run_dir, skip_damaged=True)


@pytest.mark.parametrize("release", SINCE_FORMAT_2)
def test_a_released_run_in_a_bucket_goes_on_with_its_base(release, tmp_path, bucket):
    with tarfile.open(OLD_RUNS / f"{release}-bucket.tar.xz") as archive:
        for member in filter(tarfile.TarInfo.isfile, archive):
            Bucket(bucket).write(member.name.removeprefix("run/"), archive.extractfile(member).read())

    def assert_whole(step: int) -> None:
        meshcut.export(bucket, path := tmp_path / "out.safetensors", step=step)
        state = safetensors.flax.load_file(path)
        assert state["total"].tolist() == expected_total(step) and (state["frozen"] == np.arange(40_000) % 7).all()

    assert_whole(6)
    with train(
        bucket, "--allow-change=numerics,program", job=OLD_RUNS / "frozen_job.py", mesh="data=2", steps=8
    ) as run:
        assert run.result()["committed_step"] == 8
    assert [[base.step for base in each.bases] for each in commits.open_log(bucket).commits] == [[], [2], [2], [2]]
    for step in 2, 4, 6, 8:
        assert_whole(step)


@needs_etcd
@pytest.mark.parametrize("release", ["66007733", *RELEASED])
def test_a_released_run_on_local_disks_goes_on_with_its_etcd_at_a_new_address(release, tmp_path):
    subprocess.run(["tar", "-xf", OLD_RUNS / f"{release}-local-disks.tar.xz", "-C", tmp_path], check=True)
    Secret.read_or_create(secret := tmp_path / "secret")
    address, run_dir = f"127.0.0.1:{free_ports(2)}", tmp_path / "run"
    (run_dir / "etcd.json").unlink()  # As `train` advises for a directory that has moved.
    etcd = commits.Etcd.of([f"https://{address}"], "run", secret)
    flags = tmp_path / "member", "--members", address, "--me", address, "--secret-file", secret
    with subprocess.Popen([sys.executable, "-m", "meshcut.cli", "etcd", *flags]) as member:
        try:
            EtcdCluster(etcd, retry_for_s=120).call("/kv/range", {"key": "AA=="})
            flags = (
                *etcd.flags.split(),
                "--etcd-name=run",
                "--secret-file",
                secret,
                "--allow-change=numerics,program,plan",
            )
            with train(run_dir, *flags, job=OLD_RUNS / "tokens_job.py", mesh="data=2", steps=8) as run:
                assert run.result()["committed_step"] == 8
                assert [event["step"] for event in run.events("resume")] == [6]
            assert [total_at(step, run_dir) for step in (2, 6, 8)] == [expected_total(step) for step in (2, 6, 8)]
        finally:
            member.terminate()


@pytest.fixture
def without_etcd(tmp_path):
    """Yields a function that unpacks a release's run on local disks, and returns its flags for an empty etcd."""

    def unpack(release: str) -> list:
        subprocess.run(["tar", "-xf", OLD_RUNS / f"{release}-local-disks.tar.xz", "-C", tmp_path], check=True)
        commits.remember_etcd(tmp_path / "run", etcd := cluster.settings(0, name="run"))
        Secret.read_or_create(secret := tmp_path / "secret")
        return [*etcd.flags.split(), "--etcd-name=run", "--secret-file", secret]

    with TrialCluster(tmp_path / "new", size=1) as cluster:
        yield unpack


@needs_etcd
def test_a_run_of_0_2_0_is_exported_and_forked_by_its_receipts_once_etcd_is_lost(without_etcd, tmp_path):
    flags, run_dir = without_etcd("0.2.0"), tmp_path / "run"
    with pytest.warns(UserWarning, match="receipt"):
        assert [total_at(step, run_dir) for step in (2, None)] == [expected_total(step) for step in (2, 6)]
    assert f"--fork-from {run_dir}@6" in command("restore", run_dir, *flags, exit_code=1)
    fork = "--fork-from", f"{run_dir}@6", "--allow-change=numerics,program,plan"
    with train(tmp_path / "fork", *fork, job=OLD_RUNS / "tokens_job.py", mesh="data=2", steps=8) as run:
        run.result()
    assert total_at(8, tmp_path / "fork") == expected_total(8)
    max(run_dir.glob("shards/.receipt-*")).unlink()  # So it looks if another machine has led since.
    with pytest.raises(commits.Damaged, match="--step 4"):
        total_at(None, run_dir)


@needs_etcd
def test_the_copy_of_a_log_that_0_3_0_made_is_restored_and_resumed(without_etcd, tmp_path):
    flags, run_dir = without_etcd("0.3.0"), tmp_path / "run"
    assert "with step 6." in command("restore", run_dir, *flags)
    changes = "--allow-change=numerics,program,plan"
    with train(run_dir, *flags, changes, job=OLD_RUNS / "tokens_job.py", mesh="data=2", steps=8) as run:
        assert run.result()["committed_step"] == 8
    assert [total_at(step, run_dir) for step in (2, 6, 8)] == [expected_total(step) for step in (2, 6, 8)]
