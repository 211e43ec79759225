"""Paths that would not keep what is saved there are refused, and nothing is written."""

import os
import socket
import tempfile
from pathlib import Path

import pytest

import meshcut
from meshcut.commits.replication.sites import default_failure_domain
from meshcut.deploy.orders import with_own_domain
from meshcut.errors import BadInput
from meshcut.storage import kinds as storage
from tests.commits.support import meshcut as command
from tests.runtime.commands import JOB

TRAIN = "train", JOB, "--mesh", "data=1,model=1", "--steps", 1
AGENT = "agent", "--coordinators", "127.0.0.1:9", "--secret-file", "secret", "--workers", 1


@pytest.fixture
def memory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder)


@pytest.mark.parametrize(
    "url", ["s3://lab/run", "gs://lab", "az://lab", "https://lab/run", "file:///run", "git+ssh://a/b"]
)
def test_a_url_is_refused_as_text_and_as_a_path(url):
    for path in (url, Path(url)):
        with pytest.raises(BadInput, match="is a URL"):
            storage.refuse_url(path)


@pytest.mark.parametrize("path", ["run", "runs/s3://x", "/s3://x", "lr:0.1", "12:30/run", "./s3:/x", "a:/b"])
def test_a_path_with_a_colon_is_no_url(path):
    storage.refuse_url(path)


@pytest.mark.parametrize(
    "arguments",
    [
        (*TRAIN, "--run-dir", "hdfs://lab/run"),
        (*TRAIN, "--run-dir", "run", "--tensorboard", "gs://lab/board"),
        (*AGENT, "--run-dir", "hdfs://lab/run"),
        ("submit", JOB, "--run-dir", "hdfs://lab/run"),
        ("export", "run", "https://lab/weights"),
        ("status", "file:///run"),
        (*TRAIN, "--run-dir", "run", "--secret-file", "s3://lab/secret"),
    ],
    ids=lambda arguments: arguments[0],
)
def test_no_command_takes_a_url_for_a_folder(arguments, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    assert "is a URL" in command(*arguments, exit_code=2) and not os.listdir()


def test_nor_does_the_api(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(BadInput, match="is a URL"):
        meshcut.train(JOB, {"data": 1, "model": 1}, steps=1, run_dir="hdfs://lab/run")
    with pytest.raises(BadInput, match="is a URL"):
        meshcut.export("run", "hdfs://lab/weights")
    assert not os.listdir()


@pytest.mark.parametrize("arguments", [TRAIN, (*TRAIN, "--dry-run"), (*AGENT, "--failure-domain", "rack")])
def test_a_run_directory_in_memory_is_refused(arguments, memory, monkeypatch):
    monkeypatch.delenv(storage.REHEARSAL_VARIABLE)
    assert "--rehearsal" in command(*arguments, "--run-dir", memory / "new/run", exit_code=2) and not os.listdir(memory)


def test_shards_that_are_linked_to_memory_are_refused_unless_it_is_a_rehearsal(tmp_path, memory):
    (tmp_path / "shards").symlink_to(memory)
    meshcut.Cluster(rehearsal=True).check_storage(tmp_path)
    with pytest.raises(BadInput, match="is in memory"):
        meshcut.Cluster(rehearsal=False).check_storage(tmp_path)


def test_the_default_domain_is_the_host_only_on_a_local_disk(monkeypatch):
    assert default_failure_domain("/proc/run", "m", is_rehearsal=False) == ""
    assert default_failure_domain("a", "m", is_rehearsal=True) != default_failure_domain("b", "m", is_rehearsal=True)
    monkeypatch.setattr(storage, "_MEDIA", dict.fromkeys(storage._MEDIA, storage.Medium.LOCAL_DISK))
    assert default_failure_domain("/dev/shm/run", "m", is_rehearsal=False) == socket.gethostname()


def test_under_slurm_each_node_expands_its_domain(monkeypatch):
    monkeypatch.setenv("SLURM_TOPOLOGY_ADDR", "core.rack 7.node3")
    flags = ["--failure-domain", "${SLURM_TOPOLOGY_ADDR%.*}", "--machine", "$n"]
    assert with_own_domain(flags) == ["--failure-domain", "core.rack 7", "--machine", "$n"]
