"""What a user of a large published model waits for, and is told."""

import importlib.util
import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import torch
import transformers

import meshcut.torch
from meshcut.errors import DoesNotFit
from meshcut.frontend.trace import trace_job
from tests.support.examples import EXAMPLES


def test_a_state_that_cannot_fit_is_refused_as_soon_as_it_is_known():
    def job(steps):
        def make():
            model = torch.nn.Linear(1 << 15, 1 << 15, bias=False)
            return model, torch.optim.AdamW(model.parameters())

        def step(model, optimizer, x):
            model(x).sum().backward()
            optimizer.step()
            steps()
            return {}

        return meshcut.torch.job({"data": 2}, make, step, lambda n: np.ones((2, 1 << 15), np.float32))

    with pytest.raises(DoesNotFit, match=r"its weights alone would need 2.1 GB a device"):
        meshcut.plan(job(lambda: pytest.fail("the step was recorded")), memory="2GB")
    with pytest.raises(DoesNotFit, match=r"its optimizer's state alone would need 6.4 GB(.|\n)*Try 8 devices"):
        meshcut.plan(job(lambda: None), memory="5GB")


class Codes(torch.Tensor):
    """Wraps 8-bit codes and their scale, as torchao's tensors do."""

    def __new__(cls, x, axis):
        wrapper = torch.Tensor._make_wrapper_subclass(cls, x.shape, dtype=x.dtype)
        wrapper.scale = x.abs().amax(axis, keepdim=True).log2().ceil().exp2()
        wrapper.codes = (x / wrapper.scale).to(torch.float8_e4m3fn)
        return wrapper

    def __tensor_flatten__(self):
        return ["codes", "scale"], None

    @classmethod
    def __torch_dispatch__(cls, op, types, args=(), kwargs=None):
        x, y = args
        return torch._scaled_mm(x.codes, y.codes, x.scale, y.scale, out_dtype=torch.float32)


def float8_job(forward):
    def make():
        model = torch.nn.Sequential(torch.nn.Linear(32, 32, bias=False))
        return model, torch.optim.SGD(model.parameters(), 0.1)

    def step(model, optimizer, x):
        (loss := forward(model, x).float().square().mean()).backward()
        optimizer.step()
        optimizer.zero_grad()
        return {"loss": loss}

    return meshcut.torch.job({"data": 2}, make, step, lambda n: np.random.default_rng(n).random((32, 32), np.float32))


def test_a_tensor_that_wraps_others_calls_its_own_operators():
    def forward(model, x):
        return model(x) + torch.mm(Codes(x, 1), Codes(model[0].weight.detach().T, 0))

    result = meshcut.check(float8_job(forward), virtual=True, force_rewrites=False)
    assert result, result.failures


@pytest.mark.parametrize("recipe", ["tensorwise", "rowwise"])
def test_torchaos_float8_agrees_with_eager_pytorch(recipe):
    """It runs apart, because Transformers imports torchao wherever it finds it."""
    apart = Path(sys.prefix, "torchao")
    if not (apart.is_dir() or importlib.util.find_spec("torchao")):
        pytest.skip("could not import torchao, which `make test` installs")
    job = EXAMPLES.parent / "benchmarks" / "large" / "small_torchao.py"
    command = [sys.executable, "-m", "meshcut.cli", "check", job, "--set", f"recipe={recipe}", "--mesh", "data=2"]
    environment = os.environ | {"PYTHONPATH": str(apart)}
    done = subprocess.run([*command, "--virtual", "--json"], env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    figures = json.loads(done.stdout.splitlines()[-1])
    assert figures["passed"] and any("float8" in each for each in figures["rewrites"]), figures


def test_the_example_of_a_scan_over_chunks_is_the_library_s_function(monkeypatch):
    library = pytest.importorskip("transformers.models.qwen3_next.modeling_qwen3_next")
    monkeypatch.syspath_prepend(EXAMPLES / "pytorch")
    import delta_rule

    monkeypatch.setattr(library, "torch_chunk_gated_delta_rule", delta_rule.in_library)
    delta_rule.use_in(library)

    def make():
        sizes = {"linear_num_key_heads": 2, "linear_num_value_heads": 4, "linear_key_head_dim": 8}
        config = transformers.Qwen3NextConfig(hidden_size=16, linear_value_head_dim=4, **sizes)
        model = library.Qwen3NextGatedDeltaNet(config, 0)
        return model, torch.optim.SGD(model.parameters(), 0.1)

    def step(model, optimizer, x):
        model(x).square().mean().backward()
        optimizer.step()
        optimizer.zero_grad()
        return {}

    job = meshcut.torch.job({"data": 2}, make, step, lambda n: np.random.default_rng(n).random((2, 150, 16), "f"))
    assert "scan" in {op.name for op in trace_job(job)["step"].graph.walk()}
    result = meshcut.check(job, steps=1, virtual=True, force_rewrites=False)
    assert result, result.failures


def test_no_operation_is_charged_to_a_decorator():
    def make():
        sizes = {"hidden_size": 16, "intermediate_size": 16, "num_attention_heads": 2, "num_hidden_layers": 1}
        model = transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=32, **sizes))
        return model, torch.optim.SGD(model.parameters(), 0.1)

    def step(model, optimizer, ids):
        model(ids, labels=ids).loss.backward()
        optimizer.step()
        return {}

    graph = trace_job(meshcut.torch.job({"data": 2}, make, step, lambda n: np.zeros((2, 4), int)))["step"].graph
    files = {frame.file.rpartition("/")[2] for op in graph.walk() for frame in op.source.stack}
    assert "modeling_llama.py" in files and files.isdisjoint({"deprecation.py", "generic.py", "modeling_layers.py"})
