"""Weights come in through `from_pretrained` and its like, and go out as a folder that it opens."""

import json
import os
import signal
import subprocess
import sys
import time

import jax
import numpy as np
import pytest

import meshcut
from tests.support.examples import EXAMPLES

torch = pytest.importorskip("torch")


@pytest.fixture
def hf():
    return pytest.importorskip("transformers")


def job_of(load, **options):
    import meshcut.torch
    from tests.torch.architectures import Architecture, text

    it = Architecture(load, lambda parameters: torch.optim.SGD(parameters, 0.1), options.pop("batch", text))
    return meshcut.torch.job({"data": 2}, it.make, it.step, it.batch, **options)


def first_state(job):
    """Returns the state before the first step, and the names of the leaves that are loaded in place."""
    from safetensors.torch import load_file

    read = []

    def load(path, name, like):
        read.append(jax.numpy.asarray(load_file(path)[name].double().numpy().astype(like.dtype)))
        return read[-1]

    state = job.frontend.init_reading(jax.random.key(0), load)
    return state, {name for name, leaf in state.items() if any(leaf is each for each in read)}


def assert_holds(state, model, but=()):
    for name, tensor in model.named_parameters():
        if not any(part in name for part in but):
            assert state[f"params/{name}"].dtype.name == str(tensor.dtype).removeprefix("torch.")
            np.testing.assert_array_equal(np.asarray(state[f"params/{name}"], "f"), tensor.detach().float())


@pytest.mark.parametrize(
    ("saved_as", "dtype"), [("bfloat16", "float32"), ("float32", "bfloat16"), ("bfloat16", "auto")]
)
def test_sharded_and_tied_weights_are_loaded_in_place(hf, tmp_path, saved_as, dtype):
    from tests.torch.architectures import llama

    llama().to(getattr(torch, saved_as)).save_pretrained(tmp_path, max_shard_size="10KB")
    load = lambda: hf.AutoModelForCausalLM.from_pretrained(tmp_path, dtype=dtype)
    state, in_place = first_state(job_of(load))
    assert_holds(state, load())
    assert in_place == {name for name in state if name.startswith("params/")}


def test_a_base_model_gets_its_prefix_and_a_new_head(hf, tmp_path):
    from tests.torch.architectures import bert, text

    bert().bert.save_pretrained(tmp_path)
    load = lambda: hf.AutoModelForSequenceClassification.from_pretrained(tmp_path, num_labels=30)
    state, in_place = first_state(job_of(load, batch=lambda n: text(n) | {"labels": np.arange(5)}))
    assert_holds(state, load(), but=("classifier", "pooler"))
    assert "params/bert.embeddings.word_embeddings.weight" in in_place
    assert np.std(state["params/classifier.weight"]) == pytest.approx(0.02, rel=0.1)


def test_what_make_does_to_loaded_weights_is_kept(hf, tmp_path):
    from tests.torch.architectures import llama

    def load():
        model = hf.AutoModelForCausalLM.from_pretrained(tmp_path)
        model.resize_token_embeddings(120)
        model.model.norm.weight.data.mul_(3)
        return model

    llama().save_pretrained(tmp_path)
    (state, _), want = first_state(job_of(load)), load()
    assert_holds(state, want, but=["embed_tokens"])
    table = want.model.embed_tokens.weight.detach()
    np.testing.assert_array_equal(state["params/model.embed_tokens.weight"][:101], table[:101])
    np.testing.assert_allclose(state["params/model.embed_tokens.weight"][101:], table[101:], atol=1e-4)


@pytest.mark.parametrize("assign", [False, True])
@pytest.mark.parametrize("kind", ["safetensors", "pickle"])
def test_a_state_dict_is_loaded(tmp_path, kind, assign):
    import safetensors.torch

    from tests.torch.architectures import images, resnet

    saved = resnet()
    saved(**jax.tree.map(torch.from_numpy, images(0)))
    (safetensors.torch.save_file if kind == "safetensors" else torch.save)(saved.state_dict(), tmp_path / "w")

    def load():
        model, read = resnet(), safetensors.torch.load_file if kind == "safetensors" else torch.load
        model.load_state_dict(read(tmp_path / "w"), assign=assign)
        return model

    state, _ = first_state(job_of(load, batch=images))
    assert_holds(state, saved)
    for name, buffer in saved.named_buffers():
        np.testing.assert_array_equal(state[f"buffers/{name}"], buffer)


class InMemory:
    """Reads a state as a commit's reader does."""

    def __init__(self, state):
        from types import SimpleNamespace

        self._arrays = {name: np.asarray(leaf) for name, leaf in state.items() if name != "key"}
        leaves = {
            n: SimpleNamespace(name=n, shape=x.shape, dtype=x.dtype, itemsize=x.itemsize)
            for n, x in self._arrays.items()
        }
        self.schema, self.commit = SimpleNamespace(by_name=leaves), SimpleNamespace(step=1)

    def read(self, name, box, out):
        out[...] = self._arrays[name][tuple(slice(*span) for span in box)]


def exported(job, path, dtype=None):
    """Takes a step, exports the state to `path`, and returns it."""
    from meshcut.weights.huggingface import export_huggingface

    state, _ = jax.jit(job.step)(first_state(job)[0], job.batch(0))
    export_huggingface(InMemory(state), job.frontend.model_folder(), path, dtype)
    return state


def names_in(folder):
    from safetensors import safe_open

    return sorted(name for file in folder.glob("*.safetensors") for name in safe_open(file, "pt").keys())  # noqa: SIM118


@pytest.mark.parametrize("name", ["mixtral", "gpt2", "t5"])
def test_an_export_has_the_arrays_that_save_pretrained_writes(tmp_path, monkeypatch, name):
    from tests.torch.architectures import ARCHITECTURES

    monkeypatch.setattr("meshcut.weights.huggingface.SHARD_BYTES", 50_000)
    (model := ARCHITECTURES[name].model()).save_pretrained(tmp_path / "in")
    job = job_of(lambda: type(model).from_pretrained(tmp_path / "in"))
    assert_holds(first_state(job)[0], model)
    state = exported(job, tmp_path / "out")
    assert_holds(state, type(model).from_pretrained(tmp_path / "out"))
    assert names_in(tmp_path / "out") == names_in(tmp_path / "in")
    assert len(list((tmp_path / "out").glob("*.safetensors"))) > 1


def test_a_lora_exports_its_adapter_alone_and_can_be_trained_further(hf, tmp_path):
    import peft

    from tests.torch.architectures import llama

    llama().save_pretrained(tmp_path / "base")
    base = lambda: hf.AutoModelForCausalLM.from_pretrained(tmp_path / "base")
    config = lambda: peft.LoraConfig(task_type="CAUSAL_LM", r=3, target_modules=["q_proj", "v_proj"])
    state = exported(job_of(lambda: peft.get_peft_model(base(), config())), tmp_path / "out")
    assert all("lora" in name for name in names_in(tmp_path / "out"))
    assert np.any(state["params/base_model.model.model.layers.0.self_attn.v_proj.lora_B.default.weight"])
    assert_holds(state, peft.AutoPeftModelForCausalLM.from_pretrained(tmp_path / "out"))
    again = lambda: peft.PeftModel.from_pretrained(base(), tmp_path / "out", is_trainable=True)
    assert_holds(first_state(job_of(again))[0], again())


def test_a_diffusion_model_makes_the_round_trip(tmp_path):
    import meshcut.torch
    from tests.torch.architectures import ARCHITECTURES

    (model := ARCHITECTURES["unet"].model()).save_pretrained(tmp_path / "in")
    it = ARCHITECTURES["unet"]._replace(model=lambda: type(model).from_pretrained(tmp_path / "in"))
    job = meshcut.torch.job({"data": 2}, it.make, it.step, it.batch)
    assert_holds(first_state(job)[0], model)
    assert_holds(exported(job, tmp_path / "out"), type(model).from_pretrained(tmp_path / "out"))


def test_an_export_replaces_only_an_earlier_export(hf, tmp_path):
    from tests.torch.architectures import llama

    job = job_of(llama)
    exported(job, tmp_path / "out")
    exported(job, tmp_path / "out", "bfloat16")
    assert hf.AutoModelForCausalLM.from_pretrained(tmp_path / "out").dtype == torch.bfloat16
    llama().save_pretrained(tmp_path / "theirs")
    (tmp_path / "out" / "notes.txt").write_text("mine")
    for folder in ("out", "theirs"):
        with pytest.raises(meshcut.BadInput, match="Cannot write a folder"):
            exported(job, tmp_path / folder)


def publish_a_tiny_model(hf, folder):
    import tokenizers

    from tests.torch.architectures import VOCABULARY, llama

    words = tokenizers.Tokenizer(tokenizers.models.BPE(unk_token="?"))
    words.train(
        [str(EXAMPLES / "demo.txt")], tokenizers.trainers.BpeTrainer(vocab_size=VOCABULARY, special_tokens=["?"])
    )
    hf.PreTrainedTokenizerFast(tokenizer_object=words).save_pretrained(folder)
    llama().bfloat16().save_pretrained(folder)


def events(run, kind):
    lines = (run / "events.jsonl").read_text().split("\n")[:-1] if (run / "events.jsonl").exists() else []
    return [event for event in map(json.loads, lines) if event["event"] == kind]


@pytest.mark.processes
def test_the_example_fine_tunes_through_a_kill_as_eager_pytorch_does(hf, tmp_path, monkeypatch):
    import runpy

    import meshcut.torch
    from tests.torch.eager_loop import eager

    publish_a_tiny_model(hf, tmp_path / "model")
    example, run, steps = EXAMPLES / "pytorch" / "fine_tune.py", tmp_path / "run", 100
    meshcut_command = [sys.executable, "-m", "meshcut.cli"]
    flags = ["--mesh", "data=4", "--set", f"name={tmp_path / 'model'}", "--run-dir", run, "--commit-every", "2"]
    with subprocess.Popen([*meshcut_command, "train", example, *flags, "--steps", str(steps)]) as command:
        while not events(run, "step") and command.poll() is None:
            time.sleep(0.005)
        os.kill(events(run, "worker_started")[1]["pid"], signal.SIGKILL)
    assert command.returncode == 0 and events(run, "abort")
    subprocess.run([*meshcut_command, "export", run, tmp_path / "out", "--huggingface"], check=True)

    monkeypatch.setattr(meshcut.torch, "job", lambda mesh, *arguments, batch_size: (*arguments, batch_size))
    make, step, rows, schedule, size = runpy.run_path(example)["build"]({}, name=tmp_path / "model")
    want = eager(make, step, lambda n: rows[torch.arange(n * size, (n + 1) * size) % len(rows)], schedule, {}, steps)
    losses = {event["step"]: event["metrics"]["loss"] for event in events(run, "step")}
    np.testing.assert_allclose([losses[n + 1] for n in range(steps)], [x["loss"] for x in want.metrics], atol=1e-4)

    model, tokenizer = (kind.from_pretrained(tmp_path / "out") for kind in (hf.AutoModelForCausalLM, hf.AutoTokenizer))
    for name, tensor in model.named_parameters():
        np.testing.assert_allclose(tensor.detach(), want.tensors[f"params/{name}"], atol=1e-4)
    assert model.generate(**tokenizer("Alice", return_tensors="pt"), min_new_tokens=3, max_new_tokens=3).shape[1] > 3


def test_make_may_scale_quantized_weights_by_a_number(tmp_path):
    from safetensors.torch import load_file, save_file

    from meshcut.compiler import Options
    from meshcut.runtime.launch.initial_weights import choose_start
    from meshcut.torch import job
    from tests.torch.hidden_state_jobs import prepared

    path = tmp_path / "codes.safetensors"
    save_file({"a.weight": torch.ones(2, 4, dtype=torch.int8), "a.weight_scale": torch.tensor(0.5)}, path)
    loads = lambda model: model.weight.data.copy_(
        load_file(path)["a.weight"] * load_file(path)["a.weight_scale"].item()
    )
    assert "params/weight" in choose_start(job({"data": 1}, **prepared(loads)), (), Options()).replaced
