"""Exports, weights and tokens in a bucket give what they do on a disk."""

import contextlib
import itertools
import json
from pathlib import Path

import jax.numpy as jnp
import numpy as np
import pytest

import meshcut
from meshcut import commits
from meshcut.data import TokenFiles
from meshcut.errors import BadInput
from meshcut.job.model_folder import FolderArray, ModelFolder, WeightsFile
from meshcut.storage.cloud.bucket import Bucket
from meshcut.weights.loading import reopen_weights
from tests.commits.support import save_step, small_schema, start_run
from tests.support.token_files import write_dolma, write_llmc, write_megatron
from tests.weights.support import assert_same, first_state, holding, saved, start_of, values


def contents(folder):
    return {str(path.relative_to(folder)): path.read_bytes() for path in filter(Path.is_file, folder.rglob("*"))}


def objects(url):
    return {name: Bucket(url).get(name)[0] for name in Bucket(url).walk()}


def upload(folder, url):
    for name, data in contents(folder).items():
        Bucket(url).write(name, data)


@pytest.fixture
def run(bucket):
    storage = commits.storage_of(url := f"{bucket}/run")
    array = FolderArray(leaf="params/w", leaf_shape=(9, 7), box=((0, 9), (0, 7)), shape=(9, 7), dtype="float32")
    weights = {"model.safetensors": WeightsFile({"w": array}, False)}
    folder = ModelFolder(weights=weights, files={"config.json": b"{}"})
    save_step(start_run(url, small_schema(), folder), storage.shards(), 1)
    return url


def test_an_export_is_the_same_in_a_bucket(run, bucket, proxy, tmp_path):
    for out in (tmp_path, f"{bucket}/out", f"{bucket}/out"):
        meshcut.export(run, f"{out}/w.safetensors")
        meshcut.export(run, f"{out}/model", huggingface=True)
    written = [path.rpartition("/")[2] for method, path, _ in proxy.requests if method == "PUT" and "/model/" in path]
    assert written == ["model.safetensors", "config.json", "model.safetensors"]
    assert objects(f"{bucket}/out") == contents(tmp_path) and len(contents(tmp_path)) == 3


def test_orbax_reads_what_was_exported_to_a_bucket(run, bucket, tmp_path):
    meshcut.export(run, f"{bucket}/tree", orbax=True, only="params/w")
    for name, data in objects(f"{bucket}/tree").items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_bytes(data)
    job = holding(lambda _: {"params": {"w": jnp.zeros((9, 7))}})
    with commits.read_saved(run) as reader:
        assert first_state(job, tmp_path)["params/w"].tobytes() == reader.read_whole("params/w").tobytes()


def test_an_export_replaces_nothing_that_is_not_one(run, bucket):
    Bucket(bucket).write("notes/precious.txt", b"!")
    before = objects(bucket)
    outs = (
        f"{run}/events.jsonl",
        f"{run}/log/000000/000000009.json",
        f"{run}/shards/x",
        run,
        f"{bucket}/notes",
        "s3://lab",
    )
    for out, kind in itertools.product(outs, ({}, {"huggingface": True}, {"orbax": True})):
        with pytest.raises(BadInput):
            meshcut.export(run, out, **kind)
    assert objects(bucket) == before


JOB = holding(lambda _: {"a": jnp.zeros((300, 400)), "b": jnp.zeros(3)})
WEIGHTS = {"a": values(300, 400), "b": values(3)}


@pytest.mark.parametrize("name", ["lr=3/all.safetensors", "lr=3", "model/", "model/model.safetensors.index.json"])
def test_weights_are_read_from_a_bucket(bucket, tmp_path, name):
    (tmp_path / "model").mkdir(), (tmp_path / "lr=3").mkdir()
    saved(tmp_path / "lr=3/all.safetensors", WEIGHTS)
    files = {key: saved(tmp_path / f"model/{key}.safetensors", {key: WEIGHTS[key]}).name for key in WEIGHTS}
    (tmp_path / "model/model.safetensors.index.json").write_text(json.dumps({"weight_map": files}))
    upload(tmp_path, bucket)
    assert_same(first_state(JOB, f"{bucket}/{name}"), WEIGHTS)


def test_weights_that_are_missing_or_have_been_replaced_are_refused(bucket, tmp_path):
    with pytest.raises(BadInput, match="no weights at"):
        start_of(JOB, bucket)
    upload(saved(tmp_path / "w.safetensors", WEIGHTS).parent, bucket)
    described = start_of(JOB, bucket).choice.describe(())
    upload(saved(tmp_path / "w.safetensors", WEIGHTS | {"b": values(3, seed=1)}).parent, bucket)
    with pytest.raises(BadInput, match="other values"), reopen_weights(described, commits.Disk()):
        pass


@pytest.fixture
def corpus(bucket, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    (folder := tmp_path / "corpus/all").mkdir(parents=True)
    tokens = np.random.default_rng(0).integers(300, 50_000, (6, 101 * 600), np.uint16)
    tokens[0].tofile(folder.parent / "raw.bin")
    np.save(folder.parent / "flat.npy", tokens[1])
    np.save(folder.parent / "rows.npy", tokens[2].reshape(-1, 101).astype(np.int64))
    write_llmc(folder / "llmc.bin", tokens[3])
    write_megatron(folder / "megatron", tokens[4])
    write_dolma(folder / "dolma", tokens[5])
    upload(folder.parent, bucket)
    return folder.parent


def batches(source, steps=2):
    return [np.asarray(rows).tolist() for step in range(steps) for rows in source(step).values()]


@pytest.mark.parametrize("pattern", ["all", "f*.npy", "rows.npy", "all/**/*.bin", "a*/m*", "all/megatron", "raw.bin"])
def test_tokens_are_the_same_in_a_bucket(corpus, bucket, pattern):
    dtype = np.uint16 if pattern == "raw.bin" else None
    expected = batches(TokenFiles(f"{corpus}/{pattern}", 64, 100, dtype=dtype))
    assert batches(TokenFiles(f"{bucket}/{pattern}", 64, 100, dtype=dtype)) == expected


def test_the_lengths_of_documents_are_told_from_the_tokens_in_a_bucket(bucket, tmp_path):
    draws, folder = np.random.default_rng(0), tmp_path / "lengths"
    folder.mkdir()
    np.save(folder / "doclen", counts := draws.integers(20, 80, 200))
    np.save(folder / "train", draws.zipf(1.3, counts.sum()) % 50_000)
    upload(folder, f"{bucket}/lengths")
    with pytest.raises(BadInput, match=r"doclen\.npy looks like the lengths of documents"):
        TokenFiles(f"{bucket}/lengths", 2, 8)


def test_files_of_several_kinds_are_refused_in_a_bucket(corpus, bucket):
    with pytest.raises(BadInput, match="more than one kind"):
        TokenFiles(f"{bucket}/*.npy", 64, 100)


@pytest.mark.parametrize("pattern", ["all", "all/*", "a*/m*"])
def test_a_folder_among_the_tokens_is_refused_as_on_a_disk(corpus, bucket, pattern):
    for name, refusal in (".cache", None), ("more", "matches the folder .*/all/more[.]"):
        (folder := corpus / "all" / name / "deep").mkdir(parents=True)
        (folder / "raw.bin").write_bytes((corpus / "raw.bin").read_bytes())
        upload(corpus, bucket)
        for place in corpus, bucket:
            with pytest.raises(BadInput, match=refusal) if refusal else contextlib.nullcontext():
                TokenFiles(f"{place}/{pattern}", 64, 100)


def test_the_cache_spares_requests_and_is_never_trusted_or_too_large(corpus, bucket, proxy, monkeypatch):
    source, expected = TokenFiles(f"{bucket}/all", 2000, 100), batches(TokenFiles(corpus / "all", 2000, 100))
    assert batches(source) == expected
    proxy.requests.clear()
    assert batches(source) == expected and not proxy.requests
    (cache,) = corpus.parent.glob("cache/meshcut/bucket/*")
    with open(cache, "r+b") as file:
        file.seek(-9, 2)
        file.write(b"damage")
    assert batches(source) == expected and len(proxy.requests) == 1
    monkeypatch.setenv("MESHCUT_BUCKET_CACHE", "0.2MB")
    assert batches(source) == expected and cache.stat().st_size <= 200_000


def test_tokens_that_are_replaced_are_never_mixed_with_the_old(corpus, bucket):
    names = "raw.bin", "all/llmc.bin"
    cached, uncached = (TokenFiles(f"{bucket}/{name}", 600, 100, dtype=np.uint16) for name in names)
    before = batches(cached)
    for name in names:
        (path := corpus / name).write_bytes(path.read_bytes()[:2000].ljust(path.stat().st_size, b"\1"))
    upload(corpus, bucket)
    assert batches(cached) == before
    with pytest.raises(BadInput, match=r"llmc.bin: the object has been replaced"):
        batches(uncached)
    again = TokenFiles(f"{bucket}/raw.bin", 600, 100, dtype=np.uint16)
    assert again.hash_corpus() != cached.hash_corpus()
    assert batches(again) == batches(TokenFiles(corpus / "raw.bin", 600, 100, dtype=np.uint16))
