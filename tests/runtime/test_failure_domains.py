"""A run that is no rehearsal. Each agent has a host name and an ext4 disk of its own, which vanish when it ends."""

import contextlib
import subprocess

import pytest

from meshcut.storage.kinds import REHEARSAL_VARIABLE
from tests.commits.etcd_cluster import TrialCluster
from tests.commits.support import meshcut, meshcut_json
from tests.runtime.commands import JOB, Command, eventually, train
from tests.support.ports import free_ports

pytestmark = [
    pytest.mark.processes,
    pytest.mark.needs("etcd", "unshare", "mkfs.ext4", "mount", "mounts", "loop devices"),
]
ON_OWN_HOST = 'echo "$1" > /proc/sys/kernel/hostname && mount -o loop "$2.image" "$2" && shift 2 && exec "$@"'


def test_commits_wait_for_a_second_host_and_outlast_a_lost_one_and_a_drain_of_all(tmp_path, monkeypatch):
    monkeypatch.delenv(REHEARSAL_VARIABLE)
    address, secret = f"127.0.0.1:{free_ports(1)}", ("--secret-file", tmp_path / "etcd/secret")

    def new_disk(name: str, host: str) -> tuple[str, ...]:
        (tmp_path / name).mkdir()
        subprocess.run(["mkfs.ext4", "-q", tmp_path / f"{name}.image", "32M"], check=True, capture_output=True)
        return "unshare", "--uts", "--mount", "sh", "-c", ON_OWN_HOST, "sh", host, str(tmp_path / name)

    def agent(name: str) -> Command:
        flags = "--coordinators", address, *secret, "--workers", 1, "--machine", name
        prefix = new_disk(name, host=f"host-{name[0]}")
        return stack.enter_context(Command("agent", *flags, run_dir=tmp_path / name / "run", prefix=prefix))

    def await_commits(count: int) -> None:
        before = len(run.events("commit"))
        eventually(lambda: len(run.events("commit")) >= before + count)

    with TrialCluster(tmp_path / "etcd", size=1) as etcd, contextlib.ExitStack() as stack:
        log = "--etcd", etcd.members.endpoints[0]
        flags = "--listen", address, *secret, "--workers", 0, "--commit-every", 1, "--keep-every", 4, *log
        slowly = "--set", f"hurry={tmp_path / 'never'}"
        first = [agent("a1"), agent("a2")]
        run = stack.enter_context(train(tmp_path / "leader", *flags, *slowly, mesh="data=2,model=1", steps=10**6))
        eventually(lambda: "the agents are in 1 (host-a)" in str(run.events("waiting")))
        assert not run.events("step")

        second = [agent("b")]
        await_commits(10)
        for each in first:
            each.kill_all()
        second.append(agent("c"))
        run.await_event("resume")
        await_commits(2)

        for each in second:
            each.process.terminate()
        eventually(lambda: all("waits up to 60 s" in each.errors for each in second))
        last = [agent("d"), agent("e")]
        assert all("has handed over its copies" in each.refusal(143) for each in second)
        await_commits(2)
        meshcut("export", run.run_dir, tmp_path / "handed-over", "--step", 4, *secret)

        last[0].process.terminate()
        eventually(lambda: "waits up to 60 s" in last[0].errors)
        run.process.terminate()
        assert run.result(143)["committed_step"] == run.events("step")[-1]["step"]
        assert "its disk must be kept" in last[0].refusal(143) and "its disk must be kept" in last[1].refusal(0)

    monkeypatch.setenv(REHEARSAL_VARIABLE, "1")
    meshcut_json("train", JOB, "--mesh", "data=2,model=1", "--steps", 4, "--run-dir", tmp_path / "plain")
    meshcut("export", tmp_path / "plain", tmp_path / "undisturbed")
    assert (tmp_path / "handed-over").read_bytes() == (tmp_path / "undisturbed").read_bytes()
