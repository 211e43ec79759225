"""A run's usage, its histograms, images and text, and the profile of a run that is going."""

import gzip
import io
import json
import os
import signal
from pathlib import Path

import jax
import numpy as np
import pytest
from jax.sharding import PartitionSpec as P
from PIL import Image

import meshcut as api
from meshcut.backends.executable import Leaf
from meshcut.metrics import media
from meshcut.runtime.history.usage import count_tokens
from meshcut.storage.cloud.bucket import Bucket
from tests.commits.support import meshcut, meshcut_json
from tests.runtime import watched_job
from tests.runtime.commands import Command, eventually, train
from tests.runtime.test_monitoring import scrape, tensorboard_values
from tests.support.ports import free_ports

JOB = Path(watched_job.__file__)


def assert_has_media(charts: dict, group: str, step: int, batch: int) -> None:
    value = {name: dict(charts[f"{group}/{name}"])[step] for name in ("spread", "seen", "said/text_summary")}
    tokens = watched_job.tokens_of(batch)
    counts, edges = np.histogram(tokens, 5)
    histogram = value["spread"].histo
    assert (histogram.bucket, histogram.bucket_limit, histogram.sum) == (list(counts), list(edges[1:]), tokens.sum())
    pixels = np.asarray(Image.open(io.BytesIO(value["seen"].image.encoded_image_string)))
    assert np.abs(pixels - 255 * watched_job.PICTURE.transpose(1, 2, 0)).max() < 0.51
    assert value["said/text_summary"].tensor.string_val == [b"\n\n".join(map(bytes, tokens[:2].tolist()))]


def test_media_reach_tensorboard_and_weights_and_biases(tmp_path, monkeypatch):
    for name in ("DIR", "CACHE_DIR", "CONFIG_DIR", "DATA_DIR"):
        monkeypatch.setenv(f"WANDB_{name}", str(tmp_path))
    for name, value in {"MODE": "offline", "ERROR_REPORTING": "false", "BASE_URL": "http://127.0.0.1:9"}.items():
        monkeypatch.setenv(f"WANDB_{name}", value)
    flags = "--tensorboard", tmp_path / "curves", "--wandb", "trial", "--eval-every", 3
    with train(tmp_path / "run", *flags, steps=3, mesh="data=2", job=JOB) as run:
        assert run.result()["metrics"]["said"]["text"]["ids"] == [list(b"cdefg"), list(b"hijkl")]
        assert "without Weights" not in run.errors
    charts = tensorboard_values(tmp_path / "curves")
    assert_has_media(charts, "train", step=1, batch=0)
    assert_has_media(charts, "eval/set", step=3, batch=0)
    assert [len(charts[f"train/{name}"]) for name in ("spread", "seen")] == [3, 1]
    (folder,) = tmp_path.glob(f"wandb/offline-run-*-{run.events('commit')[0]['run']}")
    (stored,) = (path.read_bytes() for path in folder.glob("*.wandb"))
    assert all(tag in stored for tag in (b"train/loss", b"train/spread", b"histogram"))
    assert list(folder.rglob("*.png")) and any("cdefg" in path.read_text() for path in folder.rglob("*.html"))
    assert "agree with the record" in meshcut("replay", JOB, "--run-dir", tmp_path / "run")


def test_a_run_that_is_going_shows_its_usage_and_gives_a_profile(bucket, hurry, tmp_path):
    port = free_ports(2)
    address, common = f"127.0.0.1:{port + 1}", ("--secret-file", tmp_path / "secret", "--workers", 1)
    flags = "--set", f"hurry={hurry}", "--listen", address, "--metrics-port", port, "--machine", "a"
    assert "No command is training" in meshcut("profile", bucket, tmp_path / "trace.gz", exit_code=2)
    with train(bucket, *flags, *common, steps=10**6, mesh="data=2", job=JOB) as run:
        run.await_event("coordinator_started")
        with Command("agent", "--coordinators", address, *common, "--machine", "b", run_dir=bucket):
            before = run.await_event("step")["step"]
            with Command("agent", "--coordinators", address, *common, "--machine", "c", run_dir=bucket):
                eventually(lambda: scrape(port).get(("meshcut_step_seconds",)))  # The spare may beat the second step.
                seen = eventually(lambda: (found := scrape(port)).get(("meshcut_spare_machines",)) and found)
                assert "ui.perfetto.dev" in meshcut("profile", bucket, tmp_path / "trace.gz", "--steps", 3)
                eventually(lambda: run.events("usage")[-1]["spares"])
                status, table = meshcut_json("status", bucket), meshcut("status", bucket)
                assert not run.events("abort")
                os.kill(run.process.pid, signal.SIGINT)
                result, errors = run.result(130), run.errors

    seen = {name[0].removeprefix("meshcut_"): value for name, value in seen.items()}
    assert seen["tokens_per_second"] * seen["step_seconds"] == pytest.approx(30) and seen["machines"] == 2
    assert seen["utilization_ratio"] * seen["step_seconds"] == pytest.approx(2 * 30 * 8 / 2 / 1e11, rel=1e-3, abs=0)
    assert result["measured_process_bytes"] / 2 < status["usage"]["memory_bytes"] <= seen["worker_memory_bound_bytes"]
    assert (sorted(status["machines"]), status["usage"]["spares"]) == (["a", "b"], ["c"])
    assert all(words in text for words in ("tokens/s", "utilisation", "memory", "spare") for text in (table, errors))
    events = json.loads(gzip.decompress((tmp_path / "trace.gz").read_bytes()))["traceEvents"]
    steps = sorted((int(one["name"].split()[1]), one["pid"]) for one in events if one.get("cat") == "step")
    assert steps == [(steps[0][0] + later, pid) for later in range(3) for pid in (1, 2)] and steps[0][0] > before
    assert any(one.get("cat") == "collective" for one in events)
    assert not [name for name in Bucket(bucket).walk() if "profile" in name]


def test_a_histogram_counts_the_finite_values_without_gathering_them():
    values = np.random.default_rng(0).integers(-40, 81, (1001, 64)).astype(np.float32)
    values[0, :3] = np.nan, np.inf, -np.inf
    mesh = jax.sharding.Mesh(np.array(jax.devices()[:4]), ("x",))
    ((leaf, array),) = api.jit(api.Histogram, mesh, in_shardings=P("x"))(values[:1000]).items()
    finite = values[:1000][np.isfinite(values[:1000])]
    assert media.to_event(leaf, np.asarray(array))[1]["histogram"]["counts"] == list(np.histogram(finite, 30)[0])
    assert api.jit(api.Histogram, {"x": 4}, in_shardings=P("x")).plan(values).sent_bytes < 1000
    for same, counts in (np.zeros(3), [3, 0]), (np.full(3, np.nan), [0, 0]):
        assert list(api.Histogram(same, 2)[leaf][4:]) == counts


def test_media_are_kept_small_and_refuse_what_they_cannot_show():
    assert api.Image(np.full((1024, 512), 255, np.uint8))[media.IMAGE].shape == (342, 171, 1)
    assert api.Text(np.zeros((9, 2048), np.int32))[media.TEXT].shape == (2, 2048)
    for function, argument in (api.Image, np.zeros((8, 3, 9, 9))), (api.Text, "words"), (api.Histogram, np.zeros(0)):
        with pytest.raises(api.BadInput):
            function(argument)
    (line,) = media.texts_of({"said": {"text": {"ids": [[300]]}}}, bytes)["said"]
    assert "decode raised ValueError" in line


@pytest.mark.parametrize(
    ("leaves", "tokens"),
    [
        ({"attention_mask": "int32 4 8", "input_ids": "int32 4 9", "pixels": "float32 4 3 8 8"}, 36),
        ({"0": "uint16 4 8", "1": "uint16 4 8"}, 32),
        ({"image": "uint8 4 8 8", "label": "int32 4"}, None),
        ({"edges": "int32 2 50", "nodes": "float32 9 4"}, None),
    ],
)
def test_which_array_holds_the_tokens(leaves, tokens):
    split = {name: text.split() for name, text in leaves.items()}
    batch = [Leaf(name, tuple(map(int, shape)), dtype, None) for name, (dtype, *shape) in split.items()]
    assert count_tokens(batch) == tokens
