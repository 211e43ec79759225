"""Shows the open bugs in which a run that could go on does not. docs/limits.md describes each."""

import time

import numpy as np
import pytest

from tests.deploy.support import needs_hosts, submit
from tests.known_issues.support import job_in
from tests.runtime.commands import eventually, train
from tests.runtime.test_other_data import JOB, second_machine, write_data
from tests.support.sshd import TrialHosts

pytestmark = pytest.mark.processes


class Ended(Exception):
    """The open bug has ended the command, as opposed to a failure on the way there."""


def assert_succeeds(command, symptom):
    if command.wait() and symptom in command.refusal(exit_code=command.wait()):
        raise Ended(symptom)
    assert command.wait() == 0


@pytest.mark.xfail(strict=True, raises=Ended, reason="The earlier batches have used the features that it lacks.")
def test_a_machine_with_fewer_features_may_join_late(tmp_path, monkeypatch):
    features = np._core._multiarray_umath
    if not features.__cpu_features__.get("AVX2"):
        pytest.skip("NumPy has only one kernel for this processor")
    older = "NPY_DISABLE_CPU_FEATURES=" + " ".join(filter(features.__cpu_features__.get, features.__cpu_dispatch__))
    (job := tmp_path / "job.py").write_text(JOB)
    monkeypatch.setenv("DATA", str(data := write_data(tmp_path / "data")))
    with train(tmp_path / "run", "--set=kind=exp", job=job, mesh="data=2", steps=2) as run:
        run.result()
    with (
        second_machine(tmp_path, data, older) as flags,
        train(tmp_path / "run", "--set=kind=exp", *flags, job=job, mesh="data=2", steps=5) as run,
    ):
        assert_succeeds(run, "libraries round floats")


@needs_hosts
@pytest.mark.needs("etcd")
@pytest.mark.xfail(strict=True, raises=Ended, reason="Only `status` and `export` reach the hosts.")
def test_a_run_on_the_hosts_disks_can_be_forked(tmp_path):
    with TrialHosts(tmp_path / "hosts", "abc") as hosts:
        hosts.start("abc")
        with submit(hosts.disk / "run", "--ssh", hosts.ssh, "--hosts", "a,b,c", steps=2) as run:
            run.result()
        with submit(tmp_path / "fork", "--fork-from", f"{hosts.disk / 'run'}@2", "--dry-run") as run:
            assert_succeeds(run, "are on the hosts")


SLOW_BUILD = """
import os, time, numpy as np, meshcut

def build(mesh):
    if "IS_SLOW" in os.environ:
        os.mkdir(f"{os.environ['DATA']}/began-{os.getpid()}")
        while not os.path.exists(f"{os.environ['DATA']}/go"):
            time.sleep(0.02)
    return meshcut.Job(mesh, lambda key: 0, lambda n: np.ones(4, np.int32), lambda total, x: (total + x.sum(), {}))
"""


@pytest.mark.xfail(strict=True, raises=Ended, reason="A loader's start counts as the time of its first batch.")
def test_a_loader_that_is_still_building_the_job_is_not_killed(tmp_path):
    job, data = job_in(tmp_path, SLOW_BUILD), tmp_path / "data"
    data.mkdir()
    with (
        second_machine(tmp_path, data, "IS_SLOW=1") as flags,
        train(tmp_path / "run", "--stall-limit=7", *flags, job=job, mesh="data=2", steps=2) as run,
    ):
        eventually(lambda: any(data.iterdir()))
        deadline = time.monotonic() + 120
        eventually(lambda: len([*data.iterdir()]) > 1 or time.monotonic() > deadline)
        if len([*data.iterdir()]) > 1:
            raise Ended("the build began again")
        (data / "go").touch()
        run.result()
