"""An exported folder has all of the model that the run trains or draws, or the export is refused."""

from types import SimpleNamespace

import numpy as np
import pytest

torch = pytest.importorskip("torch")
import meshcut.torch  # noqa: E402
from meshcut import commits  # noqa: E402
from meshcut.commits import descriptions  # noqa: E402
from meshcut.runtime.launch.beginning import Beginning  # noqa: E402
from meshcut.runtime.launch.describing import describe_model  # noqa: E402
from tests.torch.eager_loop import initial_state  # noqa: E402


def bert():
    from transformers import BertConfig, BertModel

    return BertModel(
        BertConfig(vocab_size=8, hidden_size=8, num_hidden_layers=1, num_attention_heads=1, intermediate_size=8)
    )


def job_of(model, output, then=lambda model: None, **options):
    def make():
        return (made := model()), torch.optim.SGD(made.parameters(), 0.1)

    def step(model, optimizer, x):
        output(model, x).pooler_output.mean().backward()
        optimizer.step()
        optimizer.zero_grad()
        then(model)
        return {}

    return meshcut.torch.job({"data": 1}, make, step, lambda _: torch.ones(2, 3, 8), **options)


def test_a_part_that_the_step_leaves_frozen_is_exported_if_it_trains():
    job = job_of(
        lambda: torch.nn.ModuleDict({"generator": torch.nn.Linear(8, 8), "critic": bert()}),
        lambda model, x: model.critic(inputs_embeds=model.generator.requires_grad_()(x)),
        lambda model: model.generator.requires_grad_(False),
    )
    assert "generator.weight" in job.frontend.model_folder().weights["model.safetensors"].arrays


@pytest.mark.parametrize(
    "options",
    [{}, {"init_lora_weights": "olora"}, {"modules_to_save": ["pooler"]}, {"trainable_token_indices": [1]}, None],
    ids=str,
)
def test_an_adapter_on_a_base_that_no_file_has_is_exported_with_it(tmp_path, options):
    import peft
    from transformers import AutoModel

    from tests.torch.test_round_trip import exported

    def model():
        if options is None:
            (base := bert()).add_adapter(peft.LoraConfig(r=2, init_lora_weights=False))
            return base.eval()
        return peft.get_peft_model(bert(), peft.LoraConfig(**{"r": 2, "init_lora_weights": False} | options)).eval()

    def output(model, _=None):
        return model(torch.arange(6).view(2, 3))

    job = job_of(model, output, evaluate=lambda *given: {"y": output(*given).pooler_output}, eval_batch=lambda _: 0)
    want = job.evaluate(exported(job, tmp_path / "out"), job.eval_batch(1))["y"]
    loaded = [peft.AutoPeftModel.from_pretrained(tmp_path / "out")] if options is not None else []
    moved = (tmp_path / "out").rename(tmp_path / "moved")
    for each in (*loaded, peft.PeftModel.from_pretrained(AutoModel.from_pretrained(moved / "base"), moved)):
        np.testing.assert_allclose(output(each).pooler_output.detach(), want, atol=1e-6)


def test_an_adapter_gets_its_base_if_that_was_loaded_from_elsewhere_or_was_trained_before(tmp_path):
    import peft

    (base := bert()).save_pretrained(tmp_path)
    model = lambda: peft.get_peft_model(base.from_pretrained(tmp_path), peft.LoraConfig())
    job, storage = job_of(model, lambda model, x: model(inputs_embeds=x)), commits.storage_of(tmp_path)

    def described(file, earlier=None):
        array = SimpleNamespace(path=str(tmp_path / file))
        weights = SimpleNamespace(absent={}, arrays={"params/base_model.model.pooler.dense.bias": array})
        run = SimpleNamespace(invocation=SimpleNamespace(model=descriptions.name_of(earlier)))
        return describe_model(job, weights, Beginning(earlier, run), storage)

    assert "base/config.json" not in described("model.safetensors").files
    descriptions.keep(storage, whole := described("tuned.safetensors"))
    assert "base/config.json" in whole.files and described("model.safetensors", whole) == whole


@pytest.mark.parametrize("change", ["none", "olora", "scaled", "loaded", "rounded"])
def test_an_adapter_gets_its_base_if_make_has_changed_that(tmp_path, change):
    import peft
    from safetensors.torch import load_file
    from transformers import MixtralConfig, MixtralModel

    sizes = {"num_hidden_layers": 1, "num_attention_heads": 1, "num_key_value_heads": 1, "num_local_experts": 2}
    for name in ("published", "tuned"):
        MixtralModel(MixtralConfig(vocab_size=8, hidden_size=8, intermediate_size=8, **sizes)).to(
            torch.float32 if change == "rounded" else torch.bfloat16
        ).save_pretrained(tmp_path / name)

    def model():
        base = MixtralModel.from_pretrained(tmp_path / "published", dtype=torch.bfloat16).to("cuda").float()
        if change == "scaled":
            base.norm.weight.data.mul_(2)
        if change == "loaded":
            base.load_state_dict(load_file(tmp_path / "tuned/model.safetensors"), strict=False)
        return peft.get_peft_model(
            base, peft.LoraConfig(target_modules=["q_proj"], init_lora_weights=change != "olora" or change)
        )

    job = job_of(model, lambda model, x: SimpleNamespace(pooler_output=model(inputs_embeds=x)[0]))
    assert ("base/config.json" in job.frontend.model_folder().files) == (change not in ("none", "olora"))


def test_an_adapter_that_saves_only_its_seed_trains_with_pytorchs_own_draws(tmp_path):
    import peft

    (base := bert()).save_pretrained(tmp_path)
    model = lambda: peft.get_peft_model(base.from_pretrained(tmp_path), peft.FourierFTConfig(n_frequency=9))
    job = job_of(model, lambda model, x: model(inputs_embeds=x))
    [indices] = [leaf for name, leaf in initial_state(job).items() if name.startswith("kept/") and "query" in name]
    np.testing.assert_array_equal(indices, model().encoder.layer[0].attention.self.query.indices["default"])
    assert not job.frontend.model_folder().problem


@pytest.mark.parametrize("place", ["adapter", "base/tuned"])
def test_the_tokenizer_is_the_one_that_was_published_nearest_to_the_weights(tmp_path, place):
    import peft

    (base := bert()).save_pretrained(tmp_path / "base")
    (peft.get_peft_model(bert(), peft.LoraConfig()) if place == "adapter" else base).save_pretrained(tmp_path / place)
    for name in ("base/tokenizer.json", "base/vocab.txt", f"{place}/tokenizer.json"):
        (tmp_path / name).write_text(name)

    def model():
        loaded = base.from_pretrained(tmp_path / "base", subfolder=place.partition("/")[2])
        return (
            peft.PeftModel.from_pretrained(loaded, tmp_path / place, is_trainable=True)
            if place == "adapter"
            else loaded
        )

    files = job_of(model, lambda model, x: model(inputs_embeds=x)).frontend.model_folder().files
    assert files["tokenizer.json"].startswith(place.encode()) and "vocab.txt" not in files


@pytest.mark.processes
def test_tensors_of_64_bits_keep_them_from_the_file_to_the_export(tmp_path):
    from safetensors.torch import load_file, save_file

    wide = {"times": 1.7e9 + torch.arange(6.0).double().view(2, 3), "factor": torch.tensor(25214903917)}
    save_file(wide, tmp_path / "wide.safetensors")

    def make():
        model = torch.nn.Linear(1, 1)
        for name, tensor in load_file(tmp_path / "wide.safetensors").items():
            model.register_buffer(name, tensor)
        return model, None

    job = meshcut.torch.job({"data": 1}, make, lambda model, _, x: {"y": model(x)}, lambda _: torch.ones(1))
    meshcut.train(job, steps=1, run_dir=tmp_path / "run")
    meshcut.export(tmp_path / "run", tmp_path / "out", huggingface=True)
    exported = load_file(next(tmp_path.glob("out/*.safetensors")))
    torch.testing.assert_close({name: exported[name] for name in wide}, wide, rtol=0, atol=0)


@pytest.mark.parametrize("device_map", ["cuda", "auto", {"": 0}])
def test_a_device_map_and_a_generators_device_stand_for_the_mesh(tmp_path, device_map):
    (base := bert()).save_pretrained(tmp_path)

    def noisy(model, x):
        noise = torch.randn(8, device="cuda", generator=torch.Generator(device="cuda").manual_seed(0))
        return model(inputs_embeds=x.to(model.device) + noise)

    state = initial_state(job_of(lambda: base.from_pretrained(tmp_path, device_map=device_map), noisy))
    np.testing.assert_array_equal(state["params/pooler.dense.weight"], base.pooler.dense.weight.detach())
