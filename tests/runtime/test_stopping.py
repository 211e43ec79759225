"""A scheduler's SIGTERM finds each machine at a different stage."""

import pytest

from tests.commits.etcd_cluster import TrialCluster
from tests.runtime.commands import JOB, eventually, train
from tests.support.ports import free_ports

pytestmark = pytest.mark.processes

STUCK_COMPILING = """
import os, runpy, sys, time
if "STUCK" in os.environ and "train" in sys.argv:
    time.sleep(3600)
build = runpy.run_path({job!r})["build"]
"""
SLOW_AND_DIFFERENT = """
import os, runpy, sys, time
rate = "0.05"
if "AWAITS" in os.environ and "train" in sys.argv:
    while not os.path.exists(os.environ["AWAITS"]):
        time.sleep(0.05)
    rate = "0.5"
def build(mesh, hurry):
    return runpy.run_path({job!r})["build"](mesh, hurry, rate)
"""


def two_coordinators(tmp_path, hurry, source: str):
    """Returns a function that starts either of two commands, each of which has half of the mesh's workers."""
    job, first = tmp_path / "stuck.py", free_ports(2)
    job.write_text(source.format(job=str(JOB)))
    addresses = [f"127.0.0.1:{first + index}" for index in (0, 1)]

    def coordinator(index, *prefix):
        place = ("--listen", addresses[index], "--coordinators", ",".join(addresses), "--machine", f"m{index}")
        common = ("--secret-file", tmp_path / "secret", "--workers", 2, "--set", f"hurry={hurry}")
        return train(tmp_path / "run", *place, *common, "--commit-every", 10**6, job=job, prefix=prefix)

    return coordinator


def test_a_standby_that_has_lent_its_workers_and_then_differs_does_not_claim_that_nothing_was_changed(tmp_path, hurry):
    coordinator, traced = two_coordinators(tmp_path, hurry, SLOW_AND_DIFFERENT), tmp_path / "traced"
    with coordinator(0) as leader, coordinator(1, "env", f"AWAITS={traced}") as standby:
        leader.await_event("step")
        traced.touch()
        assert "program" in standby.refusal(exit_code=1)
        assert len(leader.events("leading")) == 1 and leader.process.poll() is None


def test_a_standby_that_is_still_compiling_lets_its_workers_commit(tmp_path, hurry):
    coordinator = two_coordinators(tmp_path, hurry, STUCK_COMPILING)
    with coordinator(0) as leader, coordinator(1, "env", "STUCK=1") as standby:
        leader.await_event("step")
        standby.process.terminate()
        leader.process.terminate()
        assert leader.result(exit_code=143)["committed_step"] == leader.events("step")[-1]["step"]
        assert standby.wait() == 143


@pytest.mark.needs("etcd")
def test_a_command_that_is_stopped_as_it_starts_says_that_its_disk_must_be_kept(tmp_path):
    (job := tmp_path / "stuck.py").write_text(f"import time\nopen({str(tmp_path / 'began')!r}, 'w')\ntime.sleep(3600)")
    with TrialCluster(tmp_path / "etcd", size=1) as etcd:
        flags = "--etcd", etcd.members.endpoints[0], "--secret-file", tmp_path / "etcd/secret", "--copies", 1
        with train(tmp_path / "run", *flags, steps=1, mesh="data=1,model=1") as run:
            run.result()
        with train(tmp_path / "run", *flags, mesh="data=1,model=1", job=job) as run:
            eventually((tmp_path / "began").exists)
            run.process.terminate()
            assert "its disk must be kept" in run.refusal(143)
