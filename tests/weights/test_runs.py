"""Workers load their own blocks of the weights, and compute the rest of the state from those."""

import json
import subprocess
import sys

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.sharding import PartitionSpec as P
from safetensors import safe_open
from safetensors.numpy import load_file

import meshcut
from meshcut.job.frontend import Frontend
from tests.support.examples import EXAMPLES
from tests.support.token_files import write_megatron
from tests.weights.support import assert_same, holding, saved, values

STORED = {"w": values(9, 7), "expert.0": values(5, 6, seed=1), "expert.1": values(5, 6, seed=2)}


def job_reading(path):
    def init_reading(key, read):
        experts = [read(path, f"expert.{n}", jax.ShapeDtypeStruct((5, 6), jnp.float32)) for n in range(2)]
        return state_of(jax.random.normal(key, (9, 7)), experts)

    return holding(
        lambda key: init_reading(key, lambda path, name, like: jnp.zeros(like.shape, like.dtype)),
        {"x": 2, "y": 2},
        state_rules={"^w$": P("x", "y"), "master": P(None, ("y", "x")), "head|experts": P(None, "x")},
        frontend=Frontend(init_reading),
    )


def state_of(w, experts):
    half = w.astype(jnp.bfloat16)
    head = half.T.astype("f4") / jnp.abs(half).max().astype("f4")
    return {"w": half, "master": w, "head": head, "experts": jnp.stack(experts), "first": experts[0]}


@pytest.mark.processes
@pytest.mark.parametrize("engine", ["native", "jax"])
def test_a_run_starts_from_the_weights_and_resumes_without_them(tmp_path, engine):
    file = saved(tmp_path / "model.safetensors", STORED)
    flags = {"run_dir": tmp_path / "run", "engine": engine, "init_from": file, "observers": []}
    first = meshcut.train(job_reading(file), steps=1, **flags)
    assert first.measured_process_bytes <= first.process_bytes
    file.unlink()
    assert meshcut.train(job_reading(file), steps=2, **flags).plan_hash == first.plan_hash
    meshcut.export(tmp_path / "run", out := tmp_path / "out.safetensors")
    assert_same(load_file(out), state_of(jnp.asarray(STORED["w"]), [STORED["expert.0"], STORED["expert.1"]]))
    with safe_open(out, "np") as exported:
        assert exported.metadata()["format"] == "pt"  # Transformers 4 requires it.


@pytest.mark.processes
def test_check_compares_the_steps_from_the_weights(tmp_path):
    file = saved(tmp_path / "model.safetensors", STORED)
    result = meshcut.check(job_reading(file), init_from=file, force_rewrites=False)
    assert result and {"head", "experts"} <= {each.leaf for each in result.comparisons if "weights" in each.stage}


def test_weights_change_no_hash_and_what_follows_from_them_is_split_and_counted(tmp_path):
    def init_reading(key, read):
        like = jax.ShapeDtypeStruct((512, 512), jnp.float32)
        return jnp.stack([read(tmp_path / "w.safetensors", f"e{n}", like) for n in range(4)])

    saved(tmp_path / "w.safetensors", {f"e{n}": np.zeros((512, 512), "f4") for n in range(4)})
    fields = {"init": lambda key: jnp.zeros((4, 512, 512)), "mesh": {"x": 8}, "state_rules": {"": P(None, "x")}}
    plain, loading = (
        meshcut.plan(holding(**fields, frontend=Frontend(each))).compiled.bundle for each in (None, init_reading)
    )
    assert (plain.plan_hash, plain.program_hash) == (loading.plan_hash, loading.program_hash)
    assert [leaf.block_shape for leaf in loading.functions["derive"].inputs[2:]] == [(64, 512)] * 4
    assert loading.peak_bytes > plain.peak_bytes


@pytest.mark.processes
@pytest.mark.parametrize(
    "flags", [["--commit-every=5"], ["--commit-every=1000"]], ids=["to a commit", "to the weights"]
)
def test_a_llama_is_fine_tuned_on_megatrons_tokens_through_a_kill_as_on_one_device(tmp_path, monkeypatch, flags):
    """This is benchmarks/real_input.py, with a tiny model in place of a published one."""
    monkeypatch.syspath_prepend(EXAMPLES)
    from finetune import read_config, shapes_of

    sizes = {"hidden_size": 32, "intermediate_size": 48, "num_attention_heads": 4, "num_key_value_heads": 2}
    config = sizes | {"model_type": "llama", "num_hidden_layers": 2, "vocab_size": 300, "tie_word_embeddings": True}
    (tmp_path / "config.json").write_text(json.dumps(config | {"rope_theta": 1e4, "rms_norm_eps": 1e-5}))
    shapes = shapes_of(read_config(tmp_path))
    weights = {name: 0.3 * values(*shape, seed=n) + (len(shape) == 1) for n, (name, shape) in enumerate(shapes.items())}
    saved(tmp_path / "model.safetensors", {name: array.astype("bfloat16") for name, array in weights.items()})
    write_megatron(tmp_path / "text", (np.random.default_rng(0).zipf(1.3, 20_000) % 300).astype("<i4"))
    command = [sys.executable, EXAMPLES.with_name("benchmarks") / "real_input.py", ".", "--tokens=text", "--steps=600"]
    done = subprocess.run([*command, *flags], cwd=tmp_path, capture_output=True, text=True)
    print(done.stdout)
    assert done.returncode == 0, done.stderr
