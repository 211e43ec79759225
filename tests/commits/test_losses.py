"""Storage that is slow, away, or has gone back is not taken for damage, and is not passed over in silence."""

import asyncio
import errno
import itertools
import os
import shutil
import threading
from unittest import mock

import pytest

import meshcut
from meshcut import commits
from meshcut.commits import disk, etcd_settings, locks
from meshcut.commits.etcd import client
from meshcut.runtime.history.events import encode_event
from meshcut.runtime.history.location import history_of
from meshcut.runtime.os.disk_watch import DiskTimer
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator.log_queue import LogWriteQueue
from meshcut.runtime.protocol.coordinator.retry_policy import OUTAGE_S, RetryPolicy
from meshcut.runtime.protocol.messages import Cause, Fault
from meshcut.runtime.services.log_keeper import LogKeeper
from tests.commits.etcd_cluster import TrialCluster
from tests.commits.support import assert_holds_step, preadv_as_on_nfs, save_step, small_schema, start_run, write_step
from tests.commits.support import meshcut as command
from tests.runtime.commands import train
from tests.support.needs import needs_etcd

JOB = """
import jax, jax.numpy as jnp, numpy as np, meshcut

def build(mesh):
    init = lambda key: {"frozen": jax.random.normal(key, (100_000,)), "count": jnp.zeros(())}
    step = lambda state, x: (state | {"count": state["count"] + x}, {})
    return meshcut.Job(mesh, init, lambda n: np.float32(1), step)
"""

PURGE = """
import pathlib
from meshcut.commits.shards.shards import Shards

def put(self, save, *more, put=Shards.put):
    put(self, save, *more)
    if save.step == {step}:
        for path in self.run_dir.glob("shards/step-000000002.*/*"):
            path.unlink()

Shards.put = put
"""


@pytest.fixture
def job(tmp_path):
    (path := tmp_path / "job.py").write_text(JOB)
    return path


def count_in(run_dir, step=None):
    with commits.read_saved(run_dir, step) as reader:
        reader.verify()
        return reader.read_whole("count")


@pytest.mark.processes
@pytest.mark.parametrize("step", [6, 12])
def test_a_base_that_is_lost_during_a_save_costs_only_that_save(job, tmp_path, step):
    (tmp_path / "sitecustomize.py").write_text(PURGE.format(step=step))
    options = {"job": job, "mesh": "data=1", "steps": 12, "prefix": ("env", f"PYTHONPATH={tmp_path}")}
    with train(tmp_path / "run", "--commit-every", 2, **options) as run:
        assert run.result()["committed_step"] == 12
        assert run.events("save_failed") and run.events("damaged") and not run.events("failure")
    assert count_in(tmp_path / "run") == 12


@pytest.mark.processes
def test_a_lost_base_is_reported_although_no_later_save_looks_at_it(job, tmp_path):
    job.write_text(JOB.replace('{"count": state', '{"frozen": state["frozen"] + (state["count"] >= 6), "count": state'))
    (tmp_path / "sitecustomize.py").write_text(PURGE.format(step=6))
    options = {"job": job, "mesh": "data=1", "steps": 12, "prefix": ("env", f"PYTHONPATH={tmp_path}")}
    with train(tmp_path / "run", "--commit-every", 2, **options) as run:
        assert run.result()["committed_step"] == 12
        assert {event["step"] for event in run.events("damaged")} == {2}


BAD_SECTOR = """
import errno, glob
from meshcut.commits.disk import Disk

def read_into(self, path, *more, read_into=Disk.read_into):
    if "step-000000002." in str(path) and glob.glob(f"{path.parents[1]}/step-000000006.*/rank*"):
        raise OSError(errno.EIO, "Input/output error")
    return read_into(self, path, *more)

Disk.read_into = read_into
"""


@pytest.mark.processes
def test_a_base_that_gives_read_errors_just_before_a_commit_does_not_hold_it_up_for_ever(job, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(BAD_SECTOR)
    options = {"job": job, "mesh": "data=1", "steps": 6, "prefix": ("env", f"PYTHONPATH={tmp_path}")}
    with train(tmp_path / "run", "--commit-every", 2, **options) as run:
        assert run.result()["committed_step"] == 6 and run.events("save_failed") and not run.events("failure")
    assert count_in(tmp_path / "run") == 6 and not commits.open_log(tmp_path / "run").latest.bases


MORE_FAULTS = """
from meshcut.commits import SaveFailed, Shards

faults = [1, 2, 3]

def put(self, save, rank, content, put=Shards.put):
    put(self, save, rank, content)
    if save.step == 4:
        for path in self.run_dir.glob("shards/step-000000002.*/*"):
            path.write_bytes(path.read_bytes()[:-100] + bytes(100))
    if save.step == 6 and faults and faults.pop():
        {fault}

Shards.put = put
"""


@pytest.mark.processes
@pytest.mark.parametrize("fault", ["self.path(save, rank).unlink()", "raise SaveFailed('the disk is full')"])
def test_workers_keep_the_only_whole_state_however_many_saves_fail(job, tmp_path, fault):
    (tmp_path / "sitecustomize.py").write_text(MORE_FAULTS.format(fault=fault))
    options = {"job": job, "mesh": "data=1", "steps": 6, "prefix": ("env", f"PYTHONPATH={tmp_path}")}
    with train(tmp_path / "run", "--commit-every", 2, **options) as run:
        assert run.result()["committed_step"] == 6 and len(run.events("save_failed")) == 3
    assert count_in(tmp_path / "run") == 6


LOST_ANSWER = """
from meshcut.commits import LogUnavailable, Shards
from meshcut.commits.log.files import FileLog

unanswered = []

def create(self, index, data, create=FileLog.create):
    if (is_created := create(self, index, data)) and b'"step":2,"checksums"' in data:
        unanswered.append(index)
        raise LogUnavailable("the answer is lost")
    return is_created

def find_missing(self, *save, find_missing=Shards.find_missing):
    return (0, "it seems to be missing") if unanswered and unanswered.pop() else find_missing(self, *save)

FileLog.create, Shards.find_missing = create, find_missing
"""


@pytest.mark.processes
def test_a_save_whose_commit_may_have_landed_is_never_discarded(job, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(LOST_ANSWER)
    options = {"job": job, "mesh": "data=1", "steps": 12, "prefix": ("env", f"PYTHONPATH={tmp_path}")}
    with train(tmp_path / "run", "--commit-every", 2, "--keep", 0, **options) as run:
        assert run.result()["committed_step"] == 12
        assert count_in(tmp_path / "run", 2) == 2 and run.events("failure")


@pytest.mark.parametrize(("can_pin", "is_stale"), [(True, False), (True, True), (False, True)])
def test_a_directory_that_is_unmounted_during_a_read_is_not_damaged(tmp_path, monkeypatch, can_pin, is_stale):
    save_step(start_run(run_dir := tmp_path / "run", small_schema()), commits.Shards(run_dir), 1)
    if is_stale:
        monkeypatch.setattr(os, "preadv", mock.Mock(side_effect=OSError(errno.ESTALE, "Stale file handle")))
    if can_pin:
        locks.allow_pins(run_dir)
    with pytest.raises(commits.Unreachable, match="directory back"), commits.read_saved(run_dir) as reader:
        run_dir.rename(tmp_path / "away")
        reader.verify()


def test_a_large_array_is_written_and_synced_in_parts_on_a_slow_disk(tmp_path, monkeypatch):
    synced = [0]  # The disk takes a second for each MiB, all of it in `fsync`.
    monkeypatch.setattr(disk.Disk, "sync", lambda _, file: synced.append(os.fstat(file).st_size >> 20))
    monkeypatch.setattr(disk, "time", type("Clock", (), {"monotonic": lambda: synced[-1]}), raising=False)
    timer = DiskTimer(disk.UncachedDisk())
    disk.publish(timer.disk, tmp_path / "shard", [data := os.urandom(40 << 20)], replace=True)
    assert max(after - before for before, after in itertools.pairwise(synced)) <= 5
    assert timer.calls_finished > 20 and (tmp_path / "shard").read_bytes() == data


def test_the_machines_with_a_shards_only_copies_are_waited_for_with_no_limit():
    policy, away = RetryPolicy(), Fault(Cause.MACHINE, "no copy can be reached", awaits_shards=True)
    assert not any(policy.add(now, away, 1) for now in range(0, 3 * int(OUTAGE_S), 5))
    assert not policy.add(3 * OUTAGE_S, Fault(Cause.LINK, "a link fails as they come back"), 1)


@pytest.mark.processes
def test_a_directory_that_is_put_back_from_a_backup_goes_on_only_from_a_named_step(job, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    run_dir, out, options = tmp_path / "run", tmp_path / "out.safetensors", {"job": job, "mesh": "data=1"}
    for steps in 2, 4:
        if steps == 4:
            shutil.copytree(run_dir, tmp_path / "backup")
        with train(run_dir, steps=steps, **options) as run:
            run.result()
    shutil.rmtree(run_dir)
    (tmp_path / "backup").rename(run_dir)
    with pytest.raises(commits.Damaged, match=r"has committed step 4.*--step 2"):
        meshcut.export(run_dir, out)
    assert meshcut.export(run_dir, out, 2) == 2
    with train(run_dir, steps=3, **options) as run:
        assert "--from-step 2" in run.refusal(exit_code=1)
    with train(run_dir, "--from-step", 2, steps=2, **options) as run:
        run.result()
    assert meshcut.export(run_dir, out) == 2


@needs_etcd
@pytest.mark.processes
def test_a_commit_that_etcd_has_lost_is_still_exported_forked_and_resumed(job, tmp_path):
    run_dir, options = tmp_path / "run", {"job": job, "mesh": "data=1"}
    with TrialCluster(tmp_path, size=1) as cluster:
        flags = *cluster.settings(0).flags.split(), "--etcd-name", "run"
        flags += "--copies", 1, "--secret-file", tmp_path / "secret"
        with train(run_dir, *flags, "--commit-every", 2, steps=8, **options) as run:
            run.result()
        client.EtcdCluster(cluster.settings(0)).call("/kv/deleterange", client._range("meshcut/run/log/", 5))
        with pytest.warns(UserWarning, match="read from its copies"):
            assert meshcut.export(run_dir, tmp_path / "out.safetensors") == 8
        with train(run_dir, *flags, steps=10, **options) as run:
            assert f"meshcut restore {run_dir}" in run.refusal(exit_code=1)
        with train(tmp_path / "fork", "--fork-from", f"{run_dir}@8", steps=10, **options) as run:
            run.result()
        assert "with step 8" in command("restore", run_dir, "--secret-file", tmp_path / "secret")
        assert "Nothing was changed" in command("restore", run_dir, "--secret-file", tmp_path / "secret")
        with train(run_dir, *flags, steps=10, **options) as run:
            run.result()
            assert run.events("resume")[-1]["step"] == 8
        assert count_in(tmp_path / "fork") == count_in(run_dir) == 10


@needs_etcd
@pytest.mark.processes
def test_every_commit_that_a_labs_etcd_has_lost_is_exported(job, tmp_path):
    run_dir, out = tmp_path / "run", tmp_path / "out.safetensors"
    with TrialCluster(tmp_path, size=1) as cluster:
        flags = *cluster.settings(0).flags.split(), "--etcd-name", "run", "--secret-file", tmp_path / "secret"
        flags += "--copies=1", "--commit-every=2", "--keep=3"
        for steps in 8, 10:
            with train(run_dir, *flags, steps=steps, job=job, mesh="data=1") as run:
                run.result()
        client.EtcdCluster(cluster.settings(0)).call("/kv/deleterange", client._range("meshcut/run/log/", 5))
        for step in 6, 8, 10:
            with pytest.warns(UserWarning, match="read from its copies"):
                assert meshcut.export(run_dir, out, step) == step == count_in(run_dir, step)


def test_a_save_that_is_restored_by_a_link_leaves_its_backup_alone(tmp_path):
    log, shards = start_run(tmp_path / "run", small_schema()), commits.Shards(tmp_path / "run")
    folder = shards.path(save_step(log, shards, 1).save, 0).parent
    folder.symlink_to(backup := folder.rename(tmp_path / "backup"))
    save_step(log, shards, 2, keep=1)
    assert [save.step for save in shards.saves()] == [2] and os.listdir(backup)


@pytest.mark.parametrize("part", ["shards", "log"])
def test_a_run_whose_copy_would_share_a_folder_is_read_but_not_trained(tmp_path, part):
    save_step(log := start_run(run_dir := tmp_path / "run", small_schema()), commits.Shards(run_dir), 1)
    (run_dir / part).symlink_to((run_dir / part).rename(tmp_path / "elsewhere"))
    assert meshcut.export(run_dir, tmp_path / "out.safetensors") == 1
    with pytest.raises(meshcut.BadInput, match="is a link"):
        commits.storage_of(run_dir).check_free(log)


@pytest.mark.parametrize("is_emptied", [True, False])
def test_a_history_that_is_copied_from_a_bucket_is_whole(tmp_path, is_emptied):
    lines = [encode_event("step", {"step": step, "metrics": {"loss": 1}}) for step in (1, 2, 3)]
    (tmp_path / "events").mkdir()
    for number in range(2):
        (tmp_path / f"events/{number:06}.jsonl").write_bytes(lines[number])
    (tmp_path / "events.jsonl").write_bytes(b"".join(lines[1 + is_emptied :]))
    assert history_of(tmp_path).lines() == lines and history_of(tmp_path).summary().stretches == [[1, 3]]


def test_a_copy_with_the_originals_inode_number_is_known_even_after_an_agent_has_used_it(tmp_path):
    original, copy, etcd = tmp_path / "original", tmp_path / "copy", commits.Etcd(("http://127.0.0.1:9",), "run")
    etcd_settings.remember_etcd(original, etcd)
    text = (shutil.copytree(original, copy) / "etcd.json").read_text()
    (copy / "etcd.json").write_text(text.replace(f":{original.stat().st_ino}", f":{copy.stat().st_ino}"))
    commits.storage_of(copy, etcd).remember()
    assert etcd_settings.copied_from(copy) == str(original)


def test_a_reader_that_cannot_pin_its_commit_keeps_the_files_open(tmp_path):
    log, shards = start_run(tmp_path, small_schema()), commits.Shards(tmp_path)
    save_step(log, shards, 1)
    with commits.read_saved(tmp_path) as reader:
        save_step(log, shards, 2, keep=1)
        assert [save.step for save in shards.saves()] == [2]
        assert_holds_step(reader)


def test_an_export_that_cannot_pin_the_latest_commit_takes_the_next(tmp_path, monkeypatch):
    log, shards = start_run(tmp_path / "run", small_schema()), commits.Shards(tmp_path / "run")
    save_step(log, shards, 1)

    def read_while_training(reader, *box):
        monkeypatch.undo()
        monkeypatch.setattr(os, "preadv", preadv_as_on_nfs)
        save_step(log, shards, 2, keep=1)
        reader.read(*box)

    monkeypatch.setattr(commits.Reader, "read", read_while_training)
    assert meshcut.export(tmp_path / "run", tmp_path / "out.safetensors") == 2


@pytest.mark.parametrize("older", [4, 0])
def test_an_export_that_cannot_pin_and_outlasts_many_commits_finds_one_that_stays(tmp_path, monkeypatch, older):
    log, shards = start_run(tmp_path / "run", small_schema()), commits.Shards(tmp_path / "run")
    steps, read = itertools.count(1), commits.Reader.read

    def commit():
        step = next(steps)
        log.commit(step, write_step(shards, small_schema(), commits.Save(log.generation, step)), older=older)
        shards.collect(log.retained)

    for _ in range(20):
        commit()
    monkeypatch.setattr(os, "preadv", preadv_as_on_nfs)
    monkeypatch.setattr(commits.Reader, "read", lambda *given: [commit(), commit(), commit(), read(*given)])
    if older:
        assert meshcut.export(tmp_path / "run", tmp_path / "out.safetensors") >= 20
    else:
        with pytest.raises(commits.Unreachable, match="was retired"):
            meshcut.export(tmp_path / "run", tmp_path / "out.safetensors")
        assert next(steps) <= 30


def test_a_commit_that_gets_further_on_a_slow_store_does_not_count_as_unanswered(tmp_path, monkeypatch):
    log, storage = start_run(tmp_path, small_schema()), commits.storage_of(tmp_path)
    setup = mock.Mock(storage=storage, welcome=log, machine="a", run_key=None, proposal_at=None, others=())
    queue, has_advanced, commit = LogWriteQueue([]), threading.Event(), commits.CommitLog.commit
    monkeypatch.setattr(commits.CommitLog, "commit", lambda *given: has_advanced.wait(60) and commit(*given))

    async def lead():
        generation = (await (keeper := LogKeeper(setup, bool)).ask(s.BeginGeneration("", True))).generation
        checksums = write_step(storage.shards(), small_schema(), commits.Save(generation, 1))
        queue.ask(request := s.WriteCommit(1, tuple(checksums), ""))
        queue.send(0)
        return await keeper.ask(request, lambda: (queue.advanced(50), has_advanced.set()))

    assert isinstance(asyncio.run(lead()), s.Committed) and queue.unanswered_s(70) == 20


def test_a_replaced_leader_does_not_call_a_collected_commit_damaged(tmp_path):
    log, storage = start_run(tmp_path, small_schema()), commits.storage_of(tmp_path)
    setup = mock.Mock(storage=storage, welcome=log, machine="a", run_key=None, proposal_at=None, others=())
    setup.events_dir = str(tmp_path)

    async def lead():
        generation = (await (keeper := LogKeeper(setup, bool)).ask(s.BeginGeneration("", True))).generation
        saves = [write_step(storage.shards(), small_schema(), commits.Save(generation, step)) for step in (1, 2)]
        await keeper.ask(s.WriteCommit(1, tuple(saves[0]), ""))
        (successor := commits.open_log(tmp_path)).begin_generation("b")
        save_step(successor, storage.shards(), 3, keep=1)
        return await keeper.ask(s.WriteCommit(2, tuple(saves[1]), ""))

    answer = asyncio.run(lead())
    assert not history_of(tmp_path).lines() and isinstance(answer, s.Fenced)
