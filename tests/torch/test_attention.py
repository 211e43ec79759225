"""Transformers' attention is fused as published. test_architectures.py compares the results with eager PyTorch."""

import pytest

from meshcut.frontend.trace import trace_job
from meshcut.ir.settings import own_settings
from meshcut.passes import FuseAttention, run_passes

torch, hf = pytest.importorskip("torch"), pytest.importorskip("transformers")

LENGTH = 20


def fused(kind, implementation, inputs=lambda ids: {}, **settings):
    """Returns the two fused operations of a model with one layer, which must hold no array of all pairs."""
    import meshcut.torch

    def make():
        sizes = {"vocab_size": 64, "hidden_size": 32, "intermediate_size": 48, "num_hidden_layers": 1, "head_dim": 8}
        heads = {"num_attention_heads": 4, "num_key_value_heads": 2, "sliding_window": 8}
        config = hf.AutoConfig.for_model(kind, **sizes, **heads, **settings)
        model = hf.AutoModelForCausalLM.from_config(config, attn_implementation=implementation)
        return model, torch.optim.SGD(model.parameters(), lr=0.1)

    def step(model, optimizer, ids):
        with torch.autocast("cpu"):
            loss = model(ids, labels=ids, use_cache=False, **inputs(ids)).loss
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        return {"loss": loss.item()}

    job = meshcut.torch.job({"data": 2}, make, step, torch.arange(120).reshape(6, LENGTH) % 64, batch_size=6)
    traced = trace_job(job)["step"]
    with own_settings(traced.settings):
        graph = run_passes(traced.graph, [FuseAttention()])
    assert not any(
        each.shape[-2:] in [(LENGTH, LENGTH), (LENGTH, LENGTH + 1)] for op in graph.walk() for each in op.results
    )
    return [op for op in graph.walk() if op.name.startswith("attention")]


@pytest.mark.parametrize("implementation", ["eager", "sdpa"])
def test_grouped_heads_a_window_and_padding_in_bfloat16(implementation):
    forward, backward = fused("mistral", implementation, lambda ids: {"attention_mask": ids > 9})
    assert str(forward.operands[1].type) == "bf16[6, 20, 2, 8]" and backward.params["form"].band == (-7, 0)
    assert backward.params["form"].is_coarse == (implementation == "sdpa")


def test_packed_documents_become_ranges_and_cost_no_more_than_their_window():
    form = fused("mistral", "sdpa", lambda ids: {"position_ids": ids % 7})[1].params["form"]
    assert (form.ranges, form.has_mask, form.may_have_empty_rows) == (3, False, False) and form.density < 0.34


def test_gemmas_cap_and_the_sinks_of_gpt_oss():
    assert fused("gemma2", "eager")[1].params["form"].cap == 50
    assert fused("gpt_oss", "eager", num_local_experts=4)[1].params["form"].has_sink


def counting_job(options):
    """Returns `make`, a step whose attention has the `options` for its model's counter, and `batch`."""

    def make():
        model = torch.nn.Linear(4, 4)
        model.count = 0
        return model, torch.optim.SGD(model.parameters(), 0.1)

    def step(model, optimizer, batch):
        model.count += 1
        x = model(batch)
        loss = torch.nn.functional.scaled_dot_product_attention(x, x, x, **options(model.count)).square().mean()
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        return {"loss": loss.item()}

    return make, step, lambda n: torch.randn(2, 2, 3, 4, generator=torch.Generator().manual_seed(n))


@pytest.mark.parametrize("scale", [lambda count: 1 / count, lambda count: count, lambda count: torch.ones(()) * count])
def test_the_scale_may_follow_a_counter(scale):
    import meshcut.torch
    from tests.torch.test_new_shapes import assert_like_eager

    code = counting_job(lambda count: {"scale": scale(count)})
    assert_like_eager(meshcut.torch.job({"data": 1}, *code), *code, 4)


def test_a_dropout_that_follows_a_counter_is_refused_with_its_line():
    import meshcut.torch

    with pytest.raises(meshcut.BadInput, match=r"(?s)Python needs a tensor's value here.*scaled_dot_product_attention"):
        meshcut.torch.job({"data": 1}, *counting_job(lambda count: {"dropout_p": 0.1 / count})).batch(0)
