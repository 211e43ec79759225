"""An exported folder has all of the model that the run trains or draws, or the export is refused."""

import numpy as np
import pytest

torch = pytest.importorskip("torch")
import meshcut.torch  # noqa: E402
from tests.torch.eager_loop import initial_state  # noqa: E402


def bert():
    from transformers import BertConfig, BertModel

    return BertModel(
        BertConfig(vocab_size=8, hidden_size=8, num_hidden_layers=1, num_attention_heads=1, intermediate_size=8)
    )


def job_of(model, output, then=lambda model: None):
    def make():
        return (made := model()), torch.optim.SGD(made.parameters(), 0.1)

    def step(model, optimizer, x):
        output(model, x).pooler_output.mean().backward()
        optimizer.step()
        optimizer.zero_grad()
        then(model)
        return {}

    return meshcut.torch.job({"data": 1}, make, step, lambda _: torch.ones(2, 3, 8))


def test_a_part_that_the_step_leaves_frozen_is_exported_if_it_trains():
    job = job_of(
        lambda: torch.nn.ModuleDict({"generator": torch.nn.Linear(8, 8), "critic": bert()}),
        lambda model, x: model.critic(inputs_embeds=model.generator.requires_grad_()(x)),
        lambda model: model.generator.requires_grad_(False),
    )
    assert "generator.weight" in job.model_folder().weights["model.safetensors"].arrays


def test_an_adapter_on_a_base_that_no_file_has_is_refused():
    import peft

    job = job_of(lambda: peft.get_peft_model(bert(), peft.LoraConfig()), lambda model, x: model(inputs_embeds=x))
    assert "would be saved without params/base_model" in job.model_folder().problem


def test_an_adapter_that_saves_only_its_seed_trains_with_pytorchs_own_draws(tmp_path):
    import peft

    (base := bert()).save_pretrained(tmp_path)
    model = lambda: peft.get_peft_model(base.from_pretrained(tmp_path), peft.FourierFTConfig(n_frequency=9))
    job = job_of(model, lambda model, x: model(inputs_embeds=x))
    [indices] = [leaf for name, leaf in initial_state(job).items() if name.startswith("kept/") and "query" in name]
    np.testing.assert_array_equal(indices, model().encoder.layer[0].attention.self.query.indices["default"])
    assert not job.model_folder().problem
