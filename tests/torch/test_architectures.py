"""Public architectures train as they do in eager PyTorch, on a mesh that divides none of their sizes."""

import pytest
from jax.sharding import PartitionSpec as P


@pytest.mark.parametrize("name", ["llama", "gpt2", "t5", "bert", "vit", "resnet", "unet", "mixtral", "lora"])
def test_ten_steps_match_eager(name):
    pytest.importorskip("torch")
    from tests.torch.architectures import ARCHITECTURES
    from tests.torch.eager_loop import assert_matches_eager

    it = ARCHITECTURES[name]
    rules = {"batch_rules": {"": P("data")}, "state_rules": {r"^params/.*weight$": P("model")}}
    assert_matches_eager(it.make, it.step, it.batch, steps=10, mesh={"data": 3, "model": 2}, **rules)
