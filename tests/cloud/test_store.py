"""The client, the commit log, the shards, the leases and the history, in one process against MinIO."""

import contextlib
import itertools
import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock
from unittest.mock import Mock

import numpy as np
import pytest

from checker.lab.bucket import KEY_ID
from meshcut import commits
from meshcut.commits.storages import leases
from meshcut.commits.storages.bucket import BucketStorage
from meshcut.diagnose.doctor.machine import examine_bucket
from meshcut.errors import BadInput
from meshcut.runtime import read_events
from meshcut.runtime.history import bucket_history
from meshcut.runtime.history.bucket_history import BucketHistory
from meshcut.runtime.history.events import encode_event
from meshcut.runtime.history.summary import Summary
from meshcut.runtime.os.disk_watch import DiskTimer
from meshcut.runtime.protocol.coordinator.pacing import BucketInterval
from meshcut.sharding import Mesh
from meshcut.storage.cloud import bucket as buckets
from meshcut.storage.cloud.bucket import Bucket, Patience
from meshcut.storage.cloud.client import Outage
from meshcut.storage.kinds import bucket_url
from tests.commits.support import assert_holds_step, blocks_of, leaf, save_step, small_schema, start_run, state_at
from tests.runtime.commands import eventually


@pytest.fixture(autouse=True)
def brief_retries(monkeypatch):
    """obstore then soon gives up on a request, and leaves it to Meshcut's own code."""
    monkeypatch.setattr("meshcut.storage.cloud.client.RETRIES", 0)


def failing(proxy, fault, pattern):
    """Fails the requests for which the repeated pattern has a 1."""
    turns = itertools.cycle(pattern)
    proxy.fault = lambda *_: fault if next(turns) else None


@pytest.mark.parametrize("given", ["s3://lab/a b/run", "S3://lab//a b/run/", Path("s3://lab/a b/run")])
def test_a_url_has_one_spelling(given):
    assert bucket_url(given) == "s3://lab/a b/run"


@pytest.mark.parametrize(
    "url",
    [
        "s3://me:hidden@lab/run",
        "s3://me:a/hidden@lab",
        "az://c/r?sv=1&sig=hidden",
        "s3://",
        "gs://a/../b",
        "s3://h:9/b",
    ],
)
def test_a_malformed_url_is_refused_without_its_credentials(url):
    with pytest.raises(BadInput) as refusal:
        bucket_url(url)
    assert "hidden" not in str(refusal.value)


@pytest.mark.parametrize("fault", [None, "cut", "down"])
def test_any_range_can_be_read(bucket, proxy, fault, monkeypatch):
    monkeypatch.setattr(buckets, "THREAD_BYTES", 1 << 19)
    store, data = Bucket(bucket, Patience(60)), np.random.default_rng(0).bytes(3 << 20)
    store.write("a", data)
    failing(proxy, fault, [1, 0])
    for offset, length in (0, 8), (8, 70_000), (100_000, 9), (5, 1), (7, 0), (3, 4 << 20), (3 << 20, 1), (4 << 20, 1):
        count = store.read_into("a", offset, buffer := memoryview(bytearray(length)))
        assert buffer[:count] == data[offset : offset + length]


def test_reading_in_order_takes_few_requests(bucket, proxy):
    (store := Bucket(bucket)).write("a", bytes(4 << 20))
    for offset in range(0, 4 << 20, 1 << 13):
        store.read_into("a", offset, memoryview(bytearray(1 << 12)))
    assert len(proxy.requests) < 12


def test_an_upload_whose_content_fails_leaves_the_old_object(bucket):
    def content():
        yield bytes(9 << 20)
        raise FileNotFoundError("the source")

    (store := Bucket(bucket)).write("a", b"old")
    with pytest.raises(FileNotFoundError, match="the source"):
        store.put("a", content())
    assert store.get("a")[0] == b"old"


def test_a_replaced_leader_cannot_commit(bucket):
    old, shards = start_run(bucket, small_schema()), commits.storage_of(bucket).shards()
    save_step(old, shards, 1)
    (new := commits.open_log(bucket)).begin_generation("new")
    with pytest.raises(commits.Fenced):
        save_step(old, shards, 2)
    save_step(new, shards, 3)
    assert [commit.step for commit in commits.open_log(bucket).commits] == [1, 3]
    save_step(new, shards, 4)
    assert [save.step for save in shards.saves()] == [3, 4]


@pytest.mark.parametrize("fault", ["lose", "down", "throttle"])
def test_a_commit_is_made_once_although_each_write_fails_at_first(bucket, proxy, fault):
    mesh = Mesh.of({"x": 2})  # One rank's block is padded, so that it must be copied, and each takes two parts.
    schema = commits.Schema.of(mesh, [leaf(mesh, "w", (1100, 4001), "float32", None, "x")])
    log, shards, seen = start_run(bucket, schema), commits.storage_of(bucket).shards(), set()

    def first_time(method, path):
        kind = method, path.partition("uploadId=")[0]
        return None if method == "GET" or kind in seen else seen.add(kind) or fault

    shards.owner, length, proxy.fault = log.identity, log.extent.length, first_time
    save_step(log, shards, 1)
    assert commits.open_log(bucket).extent.length == length + 1
    for rank in range(2):
        shards.restore(log.checkpoint(), schema, rank, [block := np.zeros(schema.leaves[0].block_shape, "f4")])
        assert block.tobytes() == blocks_of(schema, state_at(schema, 1), rank)[0].tobytes()


def test_a_save_waits_for_an_outage_and_counts_as_stuck_meanwhile(bucket, proxy):
    timer, schema = DiskTimer(commits.Disk()), small_schema()
    log, shards = start_run(bucket, schema), commits.storage_of(bucket).shards(timer.disk)
    proxy.fail("down")
    with ThreadPoolExecutor(1) as pool:
        saving = pool.submit(save_step, log, shards, 1)
        eventually(lambda: timer.longest_call_s() > 1.5 * Patience().seconds or saving.done())
        proxy.fail(None)
        assert saving.result().step == 1 and not timer.longest_call_s()


def test_damage_is_named(bucket):
    save_step(start_run(bucket, small_schema()), commits.storage_of(bucket).shards(), 1)
    store = Bucket(bucket)
    name = max(name for name in store.walk() if name.endswith(".safetensors"))
    store.write(name, store.get(name)[0][:-1] + b"?")
    with pytest.raises(commits.Damaged, match=f"{bucket}/{name}"), commits.read_saved(bucket) as reader:
        reader.verify()
    store.delete(max(name for name in store.walk() if name.startswith("log/")))
    with pytest.raises(commits.Damaged, match="is missing"):
        commits.open_log(bucket)


def test_nothing_is_saved_under_another_runs_url(bucket):
    ours, shards = start_run(f"{bucket}/a", small_schema()), commits.storage_of(f"{bucket}/ab").shards()
    start_run(f"{bucket}/ab", small_schema())
    shards.owner = ours.identity
    with pytest.raises(commits.SaveFailed, match="another run"):
        save_step(ours, shards, 1)
    assert not shards.store.names()


def test_a_request_that_was_sent_for_an_earlier_run_at_the_url_does_no_harm(bucket):
    """Its check of ownership has passed, as if the process had been paused just after that."""
    old, shards = start_run(bucket, small_schema()), commits.storage_of(bucket).shards()
    save_step(old, shards, 1)
    late = old.latest.save
    for folder in "log", "shards":
        Bucket(bucket).delete_folder(folder)
    save_step(start_run(bucket, small_schema()), commits.storage_of(bucket).shards(), 1)
    for request in (lambda: shards.put(late, 0, [b"late"]), lambda: shards.discard(late)):
        request()
        with commits.read_saved(bucket) as reader:
            assert_holds_step(reader)


def test_a_save_that_outlasts_an_outage_leaves_alone_a_run_that_has_taken_its_url(bucket, proxy):
    log, shards = start_run(bucket, small_schema()), commits.storage_of(bucket).shards()

    def start_afresh(method, path):
        if method != "PUT" or not path.endswith(".safetensors"):
            return None
        proxy.fail(None)
        for folder in "log", "shards":
            Bucket(bucket).delete_folder(folder)
        mesh = Mesh.of({"x": 1})
        other = start_run(bucket, commits.Schema.of(mesh, [leaf(mesh, "other", (5,), "float32")]))
        save_step(other, commits.storage_of(bucket).shards(), 1)
        return "down"

    shards.owner, proxy.fault = log.identity, start_afresh
    with pytest.raises(commits.SaveFailed, match="another run"):
        save_step(log, shards, 1)
    with commits.read_saved(bucket) as reader:
        assert_holds_step(reader)


@pytest.mark.parametrize("throttled_writes", [0, 2])
def test_a_commit_is_not_collected_while_it_is_read(bucket, proxy, throttled_writes):
    log, shards = start_run(bucket, small_schema()), commits.storage_of(bucket).shards()
    save_step(log, shards, 1)
    waits_s = [Patience().seconds / 2] * throttled_writes
    proxy.fault = lambda method, _: (time.sleep(waits_s.pop()) or "throttle") if method == "PUT" and waits_s else None
    with commits.read_saved(bucket) as reader:
        save_step(log, shards, 2, keep=1)
        assert_holds_step(reader)
    save_step(log, shards, 3, keep=1)
    assert [save.step for save in shards.saves()] == [3]


def test_a_user_who_may_only_read_can_open_a_commit_and_cannot_train(bucket, proxy):
    save_step(start_run(bucket, small_schema()), (storage := commits.storage_of(bucket)).shards(), 1)
    proxy.fault = lambda method, _: None if method in ("GET", "HEAD") else "read only"
    with commits.read_saved(bucket) as reader:
        assert_holds_step(reader)
    with pytest.raises(BadInput, match="403 AccessDenied") as refusal, storage.lock(shared=False):
        pass
    assert KEY_ID not in str(refusal.value)


def test_a_directory_that_is_copied_to_a_bucket_opens_there(bucket, tmp_path):
    save_step(start_run(tmp_path, small_schema()), commits.Shards(tmp_path), 1)
    for path in filter(Path.is_file, tmp_path.rglob("*")):
        Bucket(bucket).write(str(path.relative_to(tmp_path)), path.read_bytes())
    with commits.read_saved(bucket) as reader:
        assert_holds_step(reader)


def test_a_run_is_in_use_just_while_its_lease_is_renewed(bucket, monkeypatch):
    monkeypatch.setattr(leases, "RENEW_EVERY_S", 0.5)
    storage = commits.storage_of(bucket)
    for first, second in itertools.product((False, True), repeat=2):
        refusal = contextlib.nullcontext() if first and second else pytest.raises(BadInput, match="is in use")
        with storage.lock(first), refusal, storage.lock(second):
            assert storage.is_live()
    assert not Bucket(bucket).walk()
    killed = f"import os, meshcut.commits as c\nwith c.storage_of({bucket!r}).lock(False): os._exit(0)"
    subprocess.run([sys.executable, "-c", killed], check=True)
    monkeypatch.setattr(leases, "WATCH_S", 1000)
    assert Bucket(bucket).walk() and not storage.is_live()
    with storage.lock(shared=False):
        assert len(Bucket(bucket).walk()) == 1
    monkeypatch.setattr(leases, "WATCH_S", 0.3)
    Bucket(bucket).write("leases/train-elsewhere", b"{}")
    with storage.lock(shared=False):
        assert len(Bucket(bucket).walk()) == 1


def test_a_store_that_creates_twice_is_refused(bucket, proxy):
    assert examine_bucket(bucket).verdict == "ok"
    proxy.fail("ignore conditions")
    assert examine_bucket(bucket).verdict == "failed"
    with pytest.raises(BadInput, match="created twice"), commits.storage_of(bucket).lock(shared=False):
        pass
    assert not Bucket(bucket).walk()


@pytest.mark.parametrize("scheme", ["s3", "gs", "az"])
def test_no_error_quotes_credentials(proxy, scheme, monkeypatch):
    account = dict(gcs_base_url=proxy.endpoint, disable_oauth=True, client_email="", private_key="", private_key_id="")
    monkeypatch.setenv("GOOGLE_SERVICE_ACCOUNT_KEY", json.dumps(account))
    monkeypatch.setenv("GOOGLE_BASE_URL", proxy.endpoint)
    monkeypatch.setenv("AZURE_STORAGE_ENDPOINT", proxy.endpoint)
    monkeypatch.setenv("AZURE_STORAGE_SAS_TOKEN", "sig=dummy-signature")
    monkeypatch.delenv("AZURE_STORAGE_ACCOUNT_KEY")
    monkeypatch.setattr(buckets, "START_PATIENCE_S", 0)
    for fault, words in ("throttle", "503 SlowDown"), ("read only", "403 AccessDenied"), ("down", "does not answer"):
        proxy.fail(fault)
        with pytest.raises(BadInput, match=words) as refusal:
            commits.storage_of(f"{scheme}://lab/run").check(is_rehearsal=False)
        assert "dummy" not in str(refusal.value)


def test_a_missing_bucket_and_a_wrong_key_are_refused_at_once(proxy, monkeypatch):
    with pytest.raises(BadInput, match="NoSuchBucket"):
        commits.storage_of("s3://missing/run").check(is_rehearsal=False)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    with pytest.raises(BadInput, match=r"SignatureDoesNotMatch.*AWS_SECRET_ACCESS_KEY"):
        commits.storage_of("s3://lab/run").check(is_rehearsal=False)
    assert len(proxy.requests) == 2


@pytest.mark.parametrize(
    ("name", "value"),
    [("AWS_ENDPOINT_URL", "127.0.0.1:9"), ("AWS_ACCESS_KEY_ID", "dummy\n"), ("AWS_SESSION_TOKEN", "dummy\r")],
)
def test_a_malformed_variable_is_named_and_not_quoted(name, value, monkeypatch):
    monkeypatch.setenv(name, value)
    with pytest.raises(BadInput, match=f"{name} must be") as refusal:
        commits.storage_of("s3://lab/run").check(is_rehearsal=False)
    assert value.strip() not in str(refusal.value)


def test_the_history_has_each_line_once_if_segments_are_made_while_it_is_read(bucket, monkeypatch):
    monkeypatch.setattr(bucket_history, "SEGMENT_BYTES", 100)
    lines = [encode_event("step", {"step": step, "metrics": {"loss": step}}) for step in range(1, 9)]
    (quick := BucketHistory(bucket)).append(lines[:2])
    names, later = (slow := BucketHistory(bucket))._bucket.names, [lines[6:], lines[4:6], lines[2:4]]

    def names_after_a_pause(folder):
        while later:
            quick.append(later.pop())
        return names(folder)

    monkeypatch.setattr(slow._bucket, "names", names_after_a_pause)
    slow.append(lines)
    assert BucketHistory(bucket).lines() == lines


def test_the_history_has_each_line_once_whoever_adds_it(bucket, proxy, monkeypatch):
    monkeypatch.setattr(bucket_history, "SEGMENT_BYTES", 1000)
    lines = [encode_event("step", {"step": step, "metrics": {"loss": step}}) for step in range(1, 61)]
    failing(proxy, "lose", [1, 0, 0, 0, 0, 0, 0])

    def upload(size):
        history = BucketHistory(bucket)
        for start in range(0, len(lines), size):
            history.append(lines[start : start + size])

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(upload, (3, 5)))
    (whole := Summary()).add(lines)
    assert len(Bucket(bucket).names("events")) >= 6
    assert BucketHistory(bucket).lines() == lines and BucketHistory(bucket).summary() == whole
    for _ in range(2):  # As from a leader and its successor.
        BucketHistory(bucket).append([encode_event("commit", {"step": 60, "digest": "ab", "entry": 3, "run": "cd"})])
    assert [event["event"] for event in read_events(bucket)] == ["step"] * 60 + ["commit"]


@pytest.mark.parametrize("cost_s", [0.001, 0.3, 20])
def test_the_default_interval_keeps_saves_under_one_percent(cost_s):
    interval = BucketInterval(0.0)
    interval.cost_s, interval.failures = cost_s, 5
    assert cost_s / interval.interval_s(60.0) < 0.01


@pytest.mark.parametrize("port", ["PORT", "99999", '9"'])
def test_an_endpoint_at_which_the_client_panics_is_bad_input(port, monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{port}")
    with pytest.raises(BadInput, match=r"cannot form a request.*AWS_ENDPOINT_URL"):
        commits.storage_of("s3://lab/run").check(is_rehearsal=False)


@pytest.mark.parametrize(
    "read", [Bucket.get, Bucket.size, lambda *at: Bucket.read_into(*at, 0, memoryview(bytearray(1)))]
)
def test_an_object_is_missing_only_if_the_store_itself_says_so(bucket, proxy, read):
    (store := Bucket(bucket, Patience(0))).write("there", b"1")
    for fault in (lambda *_: "no route", lambda _, path: None if "list-type" in path else "no route"):
        proxy.fault = fault
        with pytest.raises(Outage, match="404"):
            read(store, "there")
    for _ in range(2):  # First a listing proves it, and then the store's code.
        with pytest.raises(FileNotFoundError):
            read(store, "absent")
        proxy.fail(None)


def test_a_reader_whose_pin_has_expired_is_told_that_its_step_was_retired(bucket, monkeypatch):
    assert leases.PIN_LIFE_S > buckets.READER_PATIENCE_S + buckets.TIMEOUT_S
    log, shards = start_run(bucket, small_schema()), commits.storage_of(bucket).shards()
    save_step(log, shards, 1)
    monkeypatch.setattr(leases, "PIN_LIFE_S", -1)
    with pytest.raises(commits.Unreachable, match="was retired"), commits.read_saved(bucket) as reader:
        save_step(log, shards, 2, keep=1)
        reader.verify()


def test_a_pin_that_is_refused_at_first_is_taken_later(bucket, proxy):
    proxy.fail("read only")
    with contextlib.closing(commits.storage_of(bucket).pin()) as pin:
        assert not pin.holds
        proxy.fail(None)
        eventually(lambda: pin.holds)


def test_an_upload_shows_progress_within_one_part(bucket, proxy):
    store, reports = commits.storage_of(bucket).shards().store, []
    store.on_progress = lambda: reports.append(None)
    proxy.on_bytes = lambda: len(reports) < 3 and time.sleep(0.1)
    store.put("a", [bytes(7 << 20)])
    assert len(reports) >= 3


def test_a_prefix_that_a_lifecycle_rule_expires_is_refused(bucket, proxy):
    (storage := commits.storage_of(bucket)).refuse_if_expiring()
    proxy.more_headers = [("x-amz-expiration", 'expiry-date="Fri, 21 Dec 2035 00:00:00 GMT", rule-id="tidy"')]
    with pytest.raises(BadInput, match=r"lifecycle rule.*21 Dec 2035"):
        storage.refuse_if_expiring()
    assert examine_bucket(bucket).verdict == "failed" and not Bucket(bucket).walk()


def test_events_that_have_reached_the_bucket_leave_the_temporary_folder(bucket):
    history = BucketHistory(bucket)
    lines = b"".join(encode_event("step", {"step": step, "metrics": {"x": [0] * 5000}}) for step in range(200))
    with history.folder() as folder:
        with history.kept(folder, "", print):
            Path(folder, "events.jsonl").write_bytes(lines)
        assert sum(512 * path.stat().st_blocks for path in Path(folder).iterdir()) < len(lines) / 2


def test_a_large_history_is_uploaded_as_often_as_a_small_one(bucket, tmp_path):
    history, waits = BucketHistory("s3://lab/run"), []
    history.append([encode_event("note", {"text": f"{number}" * 1000}) for number in range(1000)])
    history._keep_uploading(str(tmp_path), Mock(wait=lambda seconds: waits.append(seconds) or True), Mock())
    assert waits == [1.0]


def test_a_rule_for_large_objects_is_seen_on_a_saves_largest_shard(bucket, monkeypatch):
    shards, save = (storage := commits.storage_of(bucket)).shards(), commits.Save(1, 2)
    for rank, size in enumerate((10, 2000, 10)):
        shards.put(save, rank, [bytes(size)])
    monkeypatch.setattr(Bucket, "expiry", lambda store, name: "21 Dec 2035" if store.size(name) > 1000 else None)
    storage.refuse_if_expiring()
    with pytest.raises(BadInput, match=r"lifecycle rule.*21 Dec 2035"):
        storage.refuse_if_expiring(save)


@pytest.mark.parametrize("url", ["az://lab/run", "gs://lab/run"])
def test_a_store_that_does_not_show_its_rules_needs_the_users_word(url, monkeypatch):
    monkeypatch.setattr("meshcut.commits.storages.bucket.Bucket", mock.MagicMock())  # Nothing is sent anywhere.
    (storage := BucketStorage(url))._bucket.expiry.return_value = None
    with pytest.raises(BadInput, match="MESHCUT_NO_LIFECYCLE_RULES=1"):
        storage.refuse_if_expiring()
    monkeypatch.setenv("MESHCUT_NO_LIFECYCLE_RULES", "1")
    storage.refuse_if_expiring()
