"""A store may carry out a request long after it was sent, and takes a round trip for each."""

import asyncio
import contextlib
import errno
import threading
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from meshcut import commits
from meshcut.commits.failures import Retired
from meshcut.commits.records import bases_of
from meshcut.runtime.protocol import events as s
from meshcut.runtime.services import log_keeper
from meshcut.storage.cloud import bucket as buckets
from meshcut.storage.cloud.client import Outage
from meshcut.system import transfers
from meshcut.weights.uploads import Upload
from tests.commits.support import save_step, small_schema, start_run, write_step
from tests.commits.test_reuse import Run
from tests.runtime.commands import eventually, train

SLOW_COLLECTOR = """
import sys, time
from meshcut.commits import Shards

if "meshcut.runtime.services.coordinator" in sys.orig_argv:
    Shards.collect = lambda *_: time.sleep(600)
"""


def test_a_first_try_that_lands_late_does_not_harm_a_second_with_other_bytes(bucket, proxy, monkeypatch):
    run, held, may_land = Run(bucket), [], threading.Event()
    run.commit()
    run.train()
    base, save = run.log.latest.save, commits.Save(run.log.generation, 2)

    def hold_the_first_upload(method, path):
        if method == "PUT" and "rank-00000" in path and not held:
            held.append(path)
            may_land.wait()

    with contextlib.ExitStack() as stack:
        stack.callback(may_land.set)
        with monkeypatch.context() as patch:
            patch.setattr(buckets, "TIMEOUT_S", 2.0)
            proxy.fault = hold_the_first_upload
            run.write()
        run.shards.store.delete(run.shards.local_copy(base, 0).name)
        checksums, reused = zip(*run.write(), strict=True)
        second = (copy := run.shards.local_copy(save, 0)).version()
    eventually(lambda: copy.version() != second)
    assert not run.shards.find_missing(save, checksums)
    run.log.commit(2, checksums, bases=bases_of(sum(reused, ()), 2))
    run.states[2] = run.state
    run.check_step()
    run.resume()
    run.commit()
    run.check_step()
    assert run.damage == [1]


def test_collection_takes_two_requests_for_each_save(bucket, proxy):
    log, shards = start_run(bucket, small_schema()), commits.storage_of(bucket).shards()
    shards.owner = log.identity
    save_step(log, shards, 51, keep=None)
    log.commit(52, log.latest.by_rank, keep=2)
    for step in range(1, 51):
        shards.put(commits.Save(log.generation, step), 0, [b"."])
    proxy.requests.clear()
    shards.collect(log.retained)
    assert len(proxy.requests) < 120 and [save.step for save in shards.saves()] == [51]


def test_a_run_that_ends_well_leaves_no_retired_commit_however_slow_its_collector(bucket, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(SLOW_COLLECTOR)
    options = {"mesh": "data=1,model=1", "steps": 4, "prefix": ("env", f"PYTHONPATH={tmp_path}")}
    with train(bucket, "--commit-every", 1, "--keep", 2, **options) as run:
        run.result()
    assert [save.step for save in commits.storage_of(bucket).shards().saves()] == [3, 4]


def test_an_upload_that_outlasts_its_timeout_while_bytes_move_gets_more_time(bucket, proxy, monkeypatch):
    monkeypatch.setattr(buckets, "UPLOAD_TIMEOUT_S", 2.0)
    monkeypatch.setattr("meshcut.storage.cloud.client.RETRIES", 0)
    store = buckets.Bucket(bucket, buckets.Patience(60))
    store.is_sending, proxy.on_bytes = lambda: True, lambda: time.sleep(0.1)
    store.patience.outlast(lambda: store.put("a", [bytes(2 << 20)]))
    assert store.size("a") == 2 << 20


def test_an_export_waits_for_the_store_however_long_it_has_been_uploading(bucket, monkeypatch):
    clock, faults, put = [0.0], [700, 1, 1], buckets.Bucket.put

    def fail_at_first(store, name, content):
        if not faults:
            return put(store, name, content)
        list(content)
        clock[0] += faults.pop(0)
        raise Outage(errno.EBUSY, "the store is away")

    monkeypatch.setattr(buckets, "time", SimpleNamespace(monotonic=lambda: clock[0], sleep=time.sleep))
    monkeypatch.setattr(buckets.Bucket, "put", fail_at_first)
    with (upload := Upload(bucket))._writing(1):
        upload._put("a", lambda: [b"1"])
        faults += [700, 300, 300]
        with pytest.raises(Outage):
            upload._put("b", lambda: [b"1"])
    assert buckets.Bucket(bucket).names() == ["a"]


def test_each_answer_of_a_slow_store_counts_as_a_commits_progress(bucket, proxy, monkeypatch):
    monkeypatch.setattr(log_keeper, "PROGRESS_EVERY_S", 0.01)
    log, storage = start_run(bucket, small_schema()), commits.storage_of(bucket)
    setup = mock.Mock(storage=storage, welcome=log, machine="a", run_key=None, proposal_at=None, others=())
    has_advanced, find_missing, noticed = threading.Event(), commits.Shards.find_missing, []

    def find_slowly(shards, *save):
        for _ in range(3):
            has_advanced.clear()
            shards.store.names()
            noticed.append(has_advanced.wait(20))
        return find_missing(shards, *save)

    async def lead():
        generation = (await (keeper := log_keeper.LogKeeper(setup, bool)).ask(s.BeginGeneration("", True))).generation
        checksums = write_step(storage.shards(), small_schema(), commits.Save(generation, 1))
        await keeper.ask(s.WriteCommit(1, tuple(checksums), ""), has_advanced.set)
        await keeper.close()

    monkeypatch.setattr(commits.Shards, "find_missing", find_slowly)
    monkeypatch.setattr(commits.Shards, "collect", lambda *_: None)
    monkeypatch.setattr(commits.Shards, "note_log_extent", lambda shards, _: find_slowly(shards, None, ()))
    asyncio.run(lead())
    assert noticed == [True] * 6


@pytest.mark.xfail(strict=True, raises=Retired, reason="A reader who cannot write to a bucket can keep nothing there")
def test_a_user_who_may_only_read_a_bucket_keeps_a_commit_while_reading_it(bucket, proxy):
    log, shards = start_run(bucket, small_schema()), commits.storage_of(bucket).shards()
    save_step(log, shards, 1)
    proxy.fault = lambda method, path: "read only" if method == "PUT" and "/pin-" in path else None
    with commits.read_saved(bucket) as reader:
        save_step(log, shards, 2, keep=1)
        reader.verify()


def test_an_upload_that_is_called_off_ends_without_its_parts_and_makes_no_object(bucket, proxy):
    shards, has_begun, may_land = commits.storage_of(bucket).shards(), threading.Event(), threading.Event()

    def hold_the_parts(method, path):
        if method == "PUT":
            has_begun.set()
            may_land.wait()

    proxy.fault = hold_the_parts
    with contextlib.ExitStack() as stack, pytest.raises(transfers.CalledOff):
        stack.callback(may_land.set)
        with transfers.watched(lambda: not has_begun.is_set()):
            shards.store.put("large", [bytes(8 << 20)] * 12)
    assert "large" not in shards.store.names()
