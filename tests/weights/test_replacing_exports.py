"""An earlier export stays whole until the one that replaces it is."""

import contextlib
import functools
import itertools
import json
from pathlib import Path

import pytest
import safetensors.numpy
from msgspec.structs import replace

import meshcut
from meshcut import commits
from meshcut.commits.storages import leases
from meshcut.errors import BadInput, MeshcutError
from meshcut.job.model_folder import FolderArray, ModelFolder, WeightsFile
from meshcut.storage.cloud.bucket import Bucket
from meshcut.weights import huggingface
from meshcut.weights.uploads import Upload
from tests.commits.support import MESH, blocks_of, leaf, save_step, small_schema, start_run, state_at

ARRAY = FolderArray(leaf="params/w", leaf_shape=(9, 7), box=((0, 9), (0, 7)), shape=(9, 7), dtype="float32")
OTHERS = {"generation_config.json": b"{}", "tokenizer_config.json": b"{}"}
MODEL = ModelFolder({"model.safetensors": WeightsFile({"w": ARRAY})}, {"config.json": b"{}"} | OTHERS)
ADAPTER = ModelFolder({"adapter_model.safetensors": WeightsFile({"w": ARRAY}, False)}, {"adapter_config.json": b"{}"})


@pytest.fixture
def run(tmp_path):
    log = start_run(run_dir := tmp_path / "run", small_schema())
    for step in 1, 2:
        save_step(log, commits.storage_of(run_dir).shards(), step)
    return run_dir


def export(run, step, out, folder=MODEL):
    with commits.read_saved(run, step) as reader:
        if isinstance(out, Path):
            huggingface.export_huggingface(reader, folder, out)
        else:
            Upload(out).huggingface(reader, folder, None)


def contents(out):
    if isinstance(out, Path):
        return {file.name: file.read_bytes() for file in out.iterdir()}
    return {name: Bucket(out).get(name)[0] for name in Bucket(out).walk()}


def weights_of(files):
    assert files.keys() >= MODEL.files.keys()
    return files[json.loads(files["model.safetensors.index.json"])["weight_map"]["w"]]


@pytest.fixture
def states(bucket, monkeypatch):
    """A list that gains the contents of the export's URL after each write and each deletion."""
    seen = []

    def watched(request):
        def watched_request(store, *args):
            request(store, *args)
            if store.url == f"{bucket}/out":
                seen.append(contents(store.url))

        return watched_request

    for name in "put", "delete":
        monkeypatch.setattr(Bucket, name, watched(getattr(Bucket, name)))
    return seen


def test_a_url_never_has_a_config_without_all_else_and_never_loses_a_whole_export(run, bucket, states):
    export(run, 1, f"{bucket}/out")
    assert ["config.json" in files for files in states] == [False] * 4 + [True]
    earlier = weights_of(states.pop())
    states.clear()
    export(run, 2, f"{bucket}/out")
    assert [weights_of(files) == earlier for files in states] == [True, False, False] and len(states[-1]) == 5


@pytest.mark.parametrize("folder", [MODEL, ADAPTER], ids=["model", "adapter"])
def test_an_export_that_meets_a_damaged_shard_leaves_the_earlier_one(run, bucket, folder):
    export(run, 1, out := f"{bucket}/out", folder)
    before = contents(out)
    for shard in run.glob("shards/step-000000002*/rank-*"):
        shard.write_bytes(bytes(shard.stat().st_size))
    with pytest.raises(MeshcutError):
        export(run, 2, out, folder)
    assert contents(out) == before


def test_an_interrupt_between_the_two_renames_leaves_the_earlier_export(run, tmp_path, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    export(run, 1, out := tmp_path / "out")
    before = contents(out)
    monkeypatch.setattr(huggingface, "put_in_place", interrupt)
    with pytest.raises(KeyboardInterrupt):
        export(run, 2, out)
    assert contents(out) == before


def test_a_users_copy_of_exported_weights_is_not_deleted(run, tmp_path):
    export(run, 1, out := tmp_path / "out")
    (out / "best.safetensors").write_bytes(weights_of(contents(out)))
    with pytest.raises(BadInput, match="Cannot write a folder"):
        export(run, 2, out)


def test_a_second_export_to_a_url_is_refused_while_one_is_under_way(run, bucket, monkeypatch):
    def switch_after_a_rival(upload, fixed, switch=Upload._put_in_order):
        monkeypatch.setattr(Upload, "_put_in_order", switch)
        with pytest.raises(BadInput, match="Another export"):
            export(run, 2, f"{bucket}/out")
        upload._put_in_order(fixed)

    export(run, 1, f"{bucket}/alone")
    monkeypatch.setattr(Upload, "_put_in_order", switch_after_a_rival)
    export(run, 1, f"{bucket}/out")
    assert contents(f"{bucket}/out") == contents(f"{bucket}/alone") and len(Bucket(bucket).walk()) == 10


def test_an_export_whose_lease_was_taken_for_dead_leaves_its_successors_folder_alone(run, bucket, monkeypatch):
    def switch_after_a_rival(upload, fixed, switch=Upload._put_in_order):
        monkeypatch.setattr(Upload, "_put_in_order", switch)
        export(run, 2, f"{bucket}/out")
        seen.append(contents(f"{bucket}/out"))
        upload._put_in_order(fixed)

    seen = []
    monkeypatch.setattr(leases, "WATCH_S", 0)
    monkeypatch.setattr(leases, "RENEW_EVERY_S", 600)
    export(run, 2, f"{bucket}/out")
    monkeypatch.setattr(Upload, "_put_in_order", switch_after_a_rival)
    with pytest.raises(MeshcutError, match="Another export"):
        export(run, 1, f"{bucket}/out")
    assert [contents(f"{bucket}/out")] == seen


@pytest.mark.parametrize("has_earlier_export", [True, False])
def test_a_file_that_is_added_while_an_export_runs_is_not_deleted(run, tmp_path, monkeypatch, has_earlier_export):
    out, read = tmp_path / "out", commits.Reader.read
    if has_earlier_export:
        export(run, 1, out)
    before = contents(out) if has_earlier_export else {}

    def add_notes_and_read(*arguments):
        out.mkdir(exist_ok=True)
        (out / "notes.txt").write_bytes(b"mine")
        read(*arguments)

    monkeypatch.setattr(commits.Reader, "read", add_notes_and_read)
    with pytest.raises(BadInput, match="Cannot write a folder"):
        export(run, 2, out)
    assert contents(out) == before | {"notes.txt": b"mine"}


def test_an_empty_folder_does_not_replace_an_export_that_a_kill_has_left_aside(run, tmp_path):
    export(run, 1, out := tmp_path / "out")
    before = contents(out.rename(tmp_path / ".out.replaced"))
    out.mkdir()
    for shard in run.glob("shards/step-000000002*/*"):
        shard.unlink()
    with pytest.raises(commits.Damaged):
        export(run, 2, out)
    assert contents(out) == before


def test_no_export_replaces_the_description_of_a_runs_model_in_a_bucket(bucket):
    start_run(bucket, small_schema())
    with pytest.raises(BadInput, match="belongs to the run"):
        Upload(f"{bucket}/model.msgpack")


WITH_BASE = ModelFolder(
    ADAPTER.weights | {"base/model.safetensors": WeightsFile({"w": ARRAY})}, ADAPTER.files | {"base/config.json": b"{}"}
)


def refuse_uploads(proxy, is_refused):
    """Has the store refuse those uploads of an export whose numbers are chosen."""
    numbers = itertools.count()
    proxy.fault = lambda method, path: (
        "read only" if method == "PUT" and "/out/" in path and is_refused(next(numbers)) else None
    )


def test_an_upload_of_an_adapter_and_its_base_that_fails_at_any_request_can_be_run_again(run, bucket, proxy):
    for first in itertools.count():
        refuse_uploads(proxy, first.__le__)
        with contextlib.suppress(MeshcutError):
            export(run, 1, out := f"{bucket}/{first}/out", WITH_BASE)
            break
        proxy.fault = lambda *_: None
        assert steps_in(contents(out)) is None
        export(run, 2, out, WITH_BASE)
        assert steps_in(contents(out)) == (2, 2) and len(contents(out)) == 5
    assert first == 5


def steps_in(files):
    """Returns the steps of the adapter and of the base that a reader would load, or None if it finds no config."""
    if not files.keys() >= WITH_BASE.files.keys():
        return None
    shard = json.loads(files["base/model.safetensors.index.json"])["weight_map"]["w"]
    arrays = (safetensors.numpy.load(files[name])["w"] for name in ("adapter_model.safetensors", f"base/{shard}"))
    states = {state_at(small_schema(), step)["params/w"].tobytes(): step for step in (1, 2)}
    return tuple(states[array.tobytes()] for array in arrays)


FROZEN = commits.Schema.of(MESH, [leaf(MESH, name, (9, 7), "float32", "data") for name in ("params/w", "frozen")])


@pytest.mark.parametrize("frozen, steps", [("adapter_model.safetensors", (1, 2)), ("base/model.safetensors", (2, 1))])
def test_an_upload_with_one_trained_part_may_be_killed_at_any_time(tmp_path, bucket, states, frozen, steps):
    log, shards, schema = start_run(run := tmp_path / "run", FROZEN), commits.Shards(run), FROZEN
    for step in 1, 2:
        state = state_at(schema, step) | {"frozen": state_at(schema, 1)["params/w"]}
        save = commits.Save(log.generation, step)
        ranks = range(schema.mesh.size)
        log.commit(step, [shards.write(schema, save, rank, blocks_of(schema, state, rank)) for rank in ranks], 2)
    file = replace(WITH_BASE.weights[frozen], arrays={"w": replace(ARRAY, leaf="frozen")})
    export(run, 1, out := f"{bucket}/out", folder := replace(WITH_BASE, weights=WITH_BASE.weights | {frozen: file}))
    before = contents(out)
    states.clear()
    export(run, 2, out, folder)
    assert set(map(steps_in, states)) == {(1, 1), steps} and steps_in(states[-1]) == steps
    assert len(states[-1]) == len(before) and not any(b'"step":"1"' in data for data in states[-1].values())


@pytest.mark.parametrize(
    ("first", "second"),
    [(WITH_BASE, WITH_BASE), (ADAPTER, WITH_BASE), (MODEL, replace(MODEL, files=MODEL.files | {"config.json": b"[]"}))],
    ids=["trained base", "new base", "other config"],
)
def test_an_upload_that_would_replace_two_files_is_refused_before_it_writes(run, bucket, states, first, second):
    export(run, 1, out := f"{bucket}/out", first)
    states.clear()
    with pytest.raises(BadInput, match="cannot replace two files at once"):
        export(run, 2, out, second)
    assert not states


def test_an_orbax_upload_that_failed_can_be_run_again(run, bucket, proxy):
    pytest.importorskip("orbax.checkpoint")
    upload = functools.partial(meshcut.export, run, out := f"{bucket}/out", orbax=True, only=["params/w"])
    refuse_uploads(proxy, (2).__le__)
    with pytest.raises(MeshcutError, match="Cannot write"):
        upload()
    proxy.fail(None)
    assert upload() == 2 and "_METADATA" in contents(out) and not any(name[0] == "." for name in contents(out))
    with pytest.raises(BadInput, match="Name a new one"):
        upload()
