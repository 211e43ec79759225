"""The records by which a command tells that a log is not the run's latest, and what `restore` says when it fails."""

import asyncio
import errno
import hashlib
import json
import os
import shutil
from unittest import mock

import pytest

from meshcut import commits
from meshcut.cli import storage as cli
from meshcut.commits import last_seen
from meshcut.commits.latest import open_latest
from meshcut.deploy.mandate import begin_run, note_latest
from meshcut.deploy.ssh.hosts import Host
from meshcut.deploy.ssh.services import FoundRun, HostedRun
from meshcut.errors import MeshcutError
from meshcut.report.status import run_status
from meshcut.rpc import Secret
from meshcut.runtime.services.log_keeper import LogKeeper
from meshcut.storage.user_cache import ExposedCache, cache_folder
from tests.commits.support import run_of, small_schema
from tests.simulation.log_copies import Disks, MemoryEtcd, Story


@pytest.fixture(autouse=True)
def own_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


def put_back(run_dir, witness):
    """Leaves a run at step 1, after `witness` has been called with its storage at step 2."""
    (log := (storage := commits.storage_of(run_dir)).open_log()).begin_generation("leader")
    log.record_run(run_of(small_schema()))
    log.commit(1, [1] * 4)
    shutil.copytree(run_dir / "log", backup := run_dir.with_name("backup"))
    log.commit(2, [1] * 4)
    witness(storage)
    shutil.rmtree(run_dir / "log")
    shutil.copytree(backup, run_dir / "log")


def as_standby(storage):
    setup = mock.Mock(storage=storage, others=["leader"])
    setup.welcome.identity = storage.open_log().identity

    async def stand_by():
        await LogKeeper(setup, bool).close()

    asyncio.run(stand_by())


def as_0_3_0(storage):
    name, log = hashlib.blake2b(os.fsencode(storage.run_dir), digest_size=16).hexdigest(), storage.open_log()
    (cache_folder("seen") / name).write_text(json.dumps({"run": log.run_id, "step": 2, "committed": 9}))


@pytest.mark.parametrize("witness", [note_latest, as_standby, as_0_3_0])
def test_a_backup_is_noticed_by_whoever_may_lead_until_a_step_is_named(witness, tmp_path, monkeypatch):
    monkeypatch.setattr("meshcut.runtime.services.log_keeper.NOTE_PATIENCE_S", None)
    put_back(run_dir := tmp_path / "run", witness)
    with pytest.raises(commits.Damaged, match=r"has committed step 2.*--step 1"):
        open_latest(commits.storage_of(run_dir), "--step")
    commits.open_log(run_dir).begin_generation("a command on another machine", names_step=True)
    assert open_latest(commits.storage_of(run_dir), "--step").latest.step == 1


def test_a_backup_is_noticed_under_another_path_and_after_another_run_has_had_its_place(tmp_path):
    (tmp_path / "disk").mkdir(), (tmp_path / "link").symlink_to("disk")
    put_back(tmp_path / "link" / "run", note_latest)
    last_seen.remember(tmp_path / "link" / "run", last_seen.Seen("another", 9, 9))
    with pytest.raises(commits.Damaged, match="has committed step 2"):
        open_latest(commits.storage_of(tmp_path / "disk" / "run"), "--step")


def test_no_note_is_read_from_a_folder_that_others_control_and_none_is_written_through_a_link(tmp_path):
    (victim := tmp_path / "victim").write_text("mine")
    last_seen._paths("run", "id")[0].symlink_to(victim)
    last_seen.remember("run", seen := last_seen.Seen("id", 1, 1))
    assert victim.read_text() == "mine" and last_seen.recall("run", "id") == seen
    with mock.patch("meshcut.storage.permissions.exposure", return_value="it is a stranger's"):
        assert not last_seen.recall("run", "id").committed
        with pytest.raises(ExposedCache):
            cache_folder("any")


@pytest.mark.parametrize("notes_the_id", [True, False], ids=["this release", "0.3.0"])
def test_a_directory_that_has_only_submitted_a_run_begins_no_other_in_an_empty_etcd(notes_the_id, tmp_path):
    run_id = begin_run(first := Disks(tmp_path, MemoryEtcd()))
    first.remember(run_id * notes_the_id)
    assert begin_run(first) == run_id
    with pytest.raises(commits.Damaged, match="meshcut restore"):
        begin_run(Disks(tmp_path, MemoryEtcd()))


def test_restore_says_that_it_cannot_note_the_new_etcd_and_does_so_when_it_is_repeated(tmp_path, monkeypatch):
    story = Story(tmp_path)
    story.train(3, story.a, story.b)
    storage, secret = Disks(story.b.path, MemoryEtcd()), tmp_path / "secret"
    Secret.read_or_create(secret)
    monkeypatch.setattr(commits, "storage_of", lambda *_: storage)
    monkeypatch.setattr(storage, "awaited", mock.MagicMock())
    monkeypatch.setattr(
        "meshcut.commits.replication.survivors.Survivors._ask", lambda _, at, ask, kind, here: here(ask)
    )
    is_full = mock.patch.object(storage, "remember", side_effect=OSError(errno.ENOSPC, "No space left on device"))
    with is_full, pytest.raises(MeshcutError, match=r"with step 3[^$]*No space left"):
        cli.restore(story.b.path, secret, "10.0.0.1:2")
    cli.restore(story.b.path, secret, "10.0.0.1:2")
    assert commits.remembered_etcd(story.b.path) == storage.etcd


def test_status_names_the_release_of_a_host_that_has_another():
    facts = mock.Mock(versions={"meshcut": "0.2.0"}, holdings={"/run": mock.Mock(runs=["id"], is_live=False)})
    host = Host("a", None, ("false",), "/old/python")
    with pytest.raises(MeshcutError, match=r"a has Meshcut 0\.2\.0 in /old/python"):
        FoundRun(HostedRun("/run", (host,), "secret", {}), {host: facts}, {}).status()


def test_status_knows_a_run_that_has_only_been_created(tmp_path):
    cli.init(str(tmp_path / "run"))
    assert run_status(tmp_path / "run").committed_step is None
