"""Transformers' grouped matmuls are routed as published. test_architectures.py compares them with eager PyTorch."""

import pytest

from meshcut.frontend.trace import trace_job
from meshcut.ir.settings import own_settings
from meshcut.passes import AddReshardPoints, RouteBiases, RouteExperts, run_passes
from meshcut.passes.routing import still_sorted

torch, hf = pytest.importorskip("torch"), pytest.importorskip("transformers")


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
@pytest.mark.parametrize("family", ["Mixtral", "GptOss"])
def test_a_mixture_keeps_no_sort_and_no_lookup_over_its_tokens(family, dtype):
    import meshcut.torch

    def make():
        sizes = {"vocab_size": 64, "hidden_size": 32, "intermediate_size": 48, "num_hidden_layers": 1}
        sizes |= {"num_attention_heads": 4, "num_key_value_heads": 2, "head_dim": 8}
        config = getattr(hf, f"{family}Config")(**sizes, num_local_experts=5, num_experts_per_tok=2)
        model = hf.AutoModelForCausalLM.from_config(config).to(getattr(torch, dtype))
        return model, torch.optim.SGD(model.parameters(), lr=0.1)

    def step(model, optimizer, ids):
        loss = model(ids, labels=ids).loss
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        return {"loss": loss.item()}

    job = meshcut.torch.job({"data": 2}, make, step, torch.arange(120).reshape(6, 20) % 64, batch_size=6)
    traced = trace_job(job)["step"]
    with own_settings(traced.settings):
        assert not still_sorted(traced.graph)
        graph = run_passes(traced.graph, [RouteExperts(), *[RouteBiases()] * (family == "GptOss"), AddReshardPoints()])
    on_rows = [op.name for op in graph.walk() if any(each.shape[:1] == (240,) for each in op.operands)]
    assert on_rows.count("expert_block") == 2
    assert {"sort", "gather", "scatter", "scatter-add", "ragged_dot_general"}.isdisjoint(on_rows), on_rows
