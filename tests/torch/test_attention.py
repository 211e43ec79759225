"""Transformers' attention is fused as published. test_architectures.py compares the results with eager PyTorch."""

import pytest

from meshcut.frontend.trace import trace_job
from meshcut.ir.settings import own_settings
from meshcut.passes import FuseAttention, run_passes

torch, hf = pytest.importorskip("torch"), pytest.importorskip("transformers")

LENGTH = 20


@pytest.mark.parametrize("implementation", ["eager", "sdpa"])
def test_grouped_heads_a_window_and_padding_in_bfloat16(implementation):
    import meshcut.torch

    def make():
        sizes = {"vocab_size": 64, "hidden_size": 32, "intermediate_size": 48, "num_hidden_layers": 1}
        heads = {"num_attention_heads": 4, "num_key_value_heads": 2, "sliding_window": 8}
        model = hf.MistralForCausalLM(hf.MistralConfig(**sizes, **heads, attn_implementation=implementation))
        return model, torch.optim.SGD(model.parameters(), lr=0.1)

    def step(model, optimizer, ids):
        with torch.autocast("cpu"):
            loss = model(ids, labels=ids, attention_mask=ids > 9).loss
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        return {"loss": loss.item()}

    job = meshcut.torch.job({"data": 2}, make, step, torch.arange(120).reshape(6, LENGTH) % 64, batch_size=6)
    traced = trace_job(job)["step"]
    with own_settings(traced.settings):
        graph = run_passes(traced.graph, [FuseAttention()])
    assert not any(each.shape[-2:] == (LENGTH, LENGTH) for op in graph.walk() for each in op.results)
    forward, backward = (op for op in graph.walk() if op.name.startswith("attention"))
    assert str(forward.operands[1].type) == "bf16[6, 20, 2, 8]" and backward.params["form"].band == (-7, 0)
    assert backward.params["form"].is_coarse == (implementation == "sdpa")
