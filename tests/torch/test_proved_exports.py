"""An exported folder opens, in its own library, as the model that was trained. Otherwise the export is refused."""

import functools
import json
import re
from pathlib import Path
from unittest import mock

import numpy as np
import pytest

torch = pytest.importorskip("torch")
import peft  # noqa: E402
import transformers as hf  # noqa: E402
from huggingface_hub import PyTorchModelHubMixin  # noqa: E402

import meshcut.torch  # noqa: E402
from meshcut.frontend.torch.exports import elsewhere  # noqa: E402
from tests.torch import drawn_exports as drawn  # noqa: E402
from tests.torch.drawn_exports import IDS, Case, Model, lora, tiny  # noqa: E402
from tests.torch.eager_loop import relative_error  # noqa: E402
from tests.torch.test_round_trip import assert_holds, exported  # noqa: E402


@pytest.fixture(autouse=True)
def offline(tmp_path):
    with drawn.offline_in(tmp_path):
        yield


@pytest.mark.parametrize("seed", range(24))
def test_a_drawn_export_gives_the_trained_models_outputs(seed):
    Case.drawn(seed).check()


@pytest.mark.parametrize("change", drawn.UNSAVED)
def test_a_change_that_no_folder_holds_is_found(change):
    Case(changes=(change,)).check()


def job_of(model, call=lambda model: model(IDS).logits, **options):
    def make():
        made = model().train()
        return made, torch.optim.SGD([each for each in made.parameters() if each.requires_grad], 0.1)

    def step(model, optimizer, _):
        call(model).float().square().mean().backward()
        optimizer.step()
        optimizer.zero_grad()
        return {}

    def evaluate(model, _):
        return {"y": call(model).float()}

    return meshcut.torch.job({"data": 1}, make, step, drawn.batch, evaluate=evaluate, eval_batch=drawn.batch, **options)


def assert_opens(model, load, call=lambda model: model(IDS).logits, tolerance=1e-4):
    """Returns the trained state, and the model that `load` makes of its export."""
    job = job_of(model, call)
    assert not job.frontend.model_folder().refusal
    state = exported(job, Path("out").absolute())
    opened = load("out").eval()
    assert relative_error(call(opened).detach().float(), job.evaluate(state, job.eval_batch(1))["y"]) < tolerance
    return state, opened


@pytest.mark.parametrize("labels", [2, 3])
def test_a_new_head_needs_the_base_only_if_the_published_config_would_give_another(labels):
    hf.BertModel(hf.BertConfig(**drawn.SIZES)).save_pretrained("base")

    def model():
        base = hf.AutoModelForSequenceClassification.from_pretrained("base", num_labels=labels)
        return peft.get_peft_model(base, peft.LoraConfig(task_type="SEQ_CLS", init_lora_weights=False))

    assert_opens(model, peft.AutoPeftModelForSequenceClassification.from_pretrained)
    assert Path("out/base").exists() == (labels == 3)


@pytest.mark.parametrize("way", ["loaded", "cast", "inside"])
def test_an_adapter_on_a_base_in_16_bits_goes_alone(way):
    tiny("llama").save_pretrained("base")

    def model():
        if way == "cast":
            return lora(Model.from_pretrained("base").bfloat16())
        base = Model.from_pretrained("base", dtype=torch.bfloat16)
        return lora(base) if way == "loaded" else drawn.ADAPTERS["inside"](base)

    folder = job_of(model).frontend.model_folder()
    assert folder.names_a_base and not folder.refusal


def test_a_setting_that_one_step_does_not_show_keeps_the_base():
    tiny("llama").save_pretrained("base")
    folder = job_of(lambda: lora(Model.from_pretrained("base", max_position_embeddings=99))).frontend.model_folder()
    assert json.loads(folder.files["base/config.json"])["max_position_embeddings"] == 99


def test_weights_that_are_trained_in_float32_among_narrow_ones_open_with_all_their_digits():
    def model():
        (made := tiny("llama").bfloat16()).model.norm.float()
        return made

    def call(model):
        with torch.autocast("cpu", torch.bfloat16):
            return model(IDS).logits

    state, opened = assert_opens(model, Model.from_pretrained, call, tolerance=0.05)
    np.testing.assert_array_equal(opened.model.norm.weight.detach(), state["params/model.norm.weight"])


@pytest.mark.parametrize("dtype", ["bfloat16", "float16"])
def test_a_dtype_rounds_only_what_the_library_would(dtype):
    (published := tiny("glm4_moe", first_k_dense_replace=0)).model.layers[0].mlp.gate.e_score_correction_bias.normal_()
    published.save_pretrained("base")
    job = job_of(lambda: Model.from_pretrained("base"))
    exported(job, Path("out"), dtype)
    exported(job, Path("wide"))
    wanted = Model.from_pretrained("wide", dtype=dtype).state_dict()
    torch.testing.assert_close(Model.from_pretrained("out").state_dict(), wanted, rtol=0, atol=0)
    assert sum(x.stat().st_size for x in Path("out").iterdir()) < 0.7 * sum(
        x.stat().st_size for x in Path("wide").iterdir()
    )


def by_parts(model):
    return model.lm_head(model.model(IDS).last_hidden_state)


@pytest.mark.parametrize("change", [None, "hook"])
def test_a_step_that_calls_only_parts_of_the_model_is_compared_by_those(change):
    def model():
        made = tiny("llama")
        drawn.UNSAVED.get(change, id)(made)
        return made

    assert bool(job_of(model, by_parts).frontend.model_folder().difference) == bool(change)


def test_a_patched_forward_is_found_if_the_step_calls_it_directly():
    def model():
        forward = (made := tiny("llama")).forward
        made.forward = lambda ids: hf.modeling_outputs.CausalLMOutput(logits=forward(ids).logits / 4)
        return made

    assert "something else" in job_of(model, lambda model: model.forward(IDS).logits).frontend.model_folder().difference


def test_a_decoder_that_takes_its_inputs_from_the_labels_is_compared_with_them():
    config = hf.T5Config(vocab_size=40, d_model=8, d_kv=4, d_ff=8, num_layers=1, num_heads=2, decoder_start_token_id=0)
    kind = hf.T5ForConditionalGeneration
    assert_opens(lambda: kind(config), kind.from_pretrained, lambda model: model(IDS, labels=IDS).logits)


@pytest.mark.parametrize("patch", ["forward", "constructor", "class", "function"])
def test_a_patch_to_the_library_itself_is_found(monkeypatch, patch):
    llama = hf.models.llama.modeling_llama

    @functools.wraps(construct := llama.LlamaAttention.__init__)
    def with_another_scale(self, *args, **kwargs):
        construct(self, *args, **kwargs)
        self.scaling = 2.0

    if patch == "forward":
        monkeypatch.setattr(llama.LlamaRMSNorm, "forward", lambda self, x: self.weight * x.tanh())
    if patch == "constructor":
        monkeypatch.setattr(llama.LlamaAttention, "__init__", with_another_scale)
    if patch == "class":
        monkeypatch.setattr(llama, "LlamaRMSNorm", torch.nn.LayerNorm)
    if patch == "function":
        monkeypatch.setattr(llama, "rotate_half", lambda x: x.flip(-1))
    assert "this job" in job_of(lambda: tiny("llama")).frontend.model_folder().difference


CONSTANTS = {
    "table": lambda patch: patch.setitem(hf.activations.ACT2FN, "silu", torch.nn.Tanh),
    "pytorch": lambda patch: patch.setattr(torch.nn.functional, "silu", torch.tanh),
    "function": lambda patch: patch.setattr(hf.models.llama.modeling_llama, "rotate_half", torch.neg),
}


@pytest.mark.parametrize(
    ("constant", "kind"), [*((each, "plain") for each in CONSTANTS), ("table", "adapted"), ("table", "subclass")]
)
def test_a_constant_that_the_job_sets_in_the_library_is_found(monkeypatch, constant, kind):
    tiny("llama").save_pretrained("base")
    load = {"subclass": Squashed.from_pretrained}.get(kind, Model.from_pretrained)
    CONSTANTS[constant](monkeypatch)
    job = job_of(lambda: lora(load("base")) if kind == "adapted" else load("base"))
    assert "this job has made to a library" in job.frontend.model_folder().refusal


def test_a_readers_own_settings_and_a_patch_that_changes_nothing_are_no_difference(monkeypatch, request):
    llama, matmul = hf.models.llama.modeling_llama, torch.backends.cuda.matmul
    monkeypatch.setattr(llama, "rotate_half", lambda x, own=llama.rotate_half: own(x))
    request.addfinalizer(functools.partial(setattr, matmul, "fp32_precision", matmul.fp32_precision))
    matmul.fp32_precision = "tf32"
    assert not job_of(lambda: tiny("llama")).frontend.model_folder().refusal


def test_a_folder_that_was_confirmed_needs_no_fresh_process_until_the_library_changes(monkeypatch):
    assert not job_of(lambda: tiny("llama")).frontend.model_folder().refusal
    with mock.patch.object(elsewhere, "fresh_process", None):
        assert not job_of(lambda: tiny("llama")).frontend.model_folder().refusal
    CONSTANTS["table"](monkeypatch)
    assert job_of(lambda: tiny("llama")).frontend.model_folder().refusal


class Scoring(hf.LlamaForCausalLM):
    temperature = 1.0

    def score(self, ids):
        return self.lm_head(self.model(ids).last_hidden_state / self.temperature)


def after_a_backward_pass(model):
    if torch.is_grad_enabled():
        model(IDS).logits.sum().backward()
    return model.score(IDS)


CALLS = {
    "after forward": lambda model: model(IDS).logits + model.score(IDS),
    "after backward": after_a_backward_pass,
}


@pytest.mark.parametrize(
    ("call", "owner"), [("after forward", None), ("after forward", "class"), *((each, "instance") for each in CALLS)]
)
def test_a_change_to_the_arithmetic_of_another_method_is_found(call, owner):
    def model():
        made = Scoring(tiny("llama").config)
        if owner:
            (made if owner == "instance" else Scoring).temperature = 4.0
        return made

    assert bool(job_of(model, CALLS[call]).frontend.model_folder().refusal) == bool(owner)


class Squashed(hf.LlamaForCausalLM):
    def forward(self, ids):
        return hf.modeling_outputs.CausalLMOutput(logits=super().forward(ids).logits.tanh())


def test_a_subclass_opens_with_its_own_code():
    tiny("llama").save_pretrained("base")
    assert_opens(lambda: Squashed.from_pretrained("base"), Squashed.from_pretrained)


class Policy(torch.nn.Module, PyTorchModelHubMixin):
    def __init__(self, width: int = 4, activation=torch.tanh):
        super().__init__()
        self.table, self.head = torch.nn.Embedding(40, width), torch.nn.Linear(width, 40)
        self.norm, self.head.weight, self.activation = torch.nn.BatchNorm1d(7), self.table.weight, activation

    def forward(self, ids):
        return self.head(self.activation(self.norm(self.table(ids))))


def test_a_class_of_the_users_own_opens_unless_an_argument_is_not_saved():
    state, opened = assert_opens(lambda: Policy(6), Policy.from_pretrained, lambda model: model(IDS))
    assert_holds(state, opened)
    assert (
        "something else"
        in job_of(lambda: Policy(6, torch.sin), lambda model: model(IDS)).frontend.model_folder().difference
    )


def test_an_adapter_on_a_plain_module_has_its_base():
    def plain():
        return torch.nn.Sequential(torch.nn.Embedding(40, 4), torch.nn.Linear(4, 4))

    def load(path):
        from safetensors.torch import load_model

        load_model(base := plain(), next(Path(path).glob("base/*.safetensors")))
        return peft.PeftModel.from_pretrained(base, path)

    config = peft.LoraConfig(target_modules=["1"], init_lora_weights=False)
    assert_opens(lambda: peft.get_peft_model(plain(), config), load, lambda model: model(IDS))


@pytest.mark.parametrize("is_changed", [False, True])
def test_an_adapter_of_diffusers_opens_on_its_base(is_changed):
    from diffusers import UNet2DConditionModel as UNet

    blocks = {"down_block_types": ("DownBlock2D",), "up_block_types": ("UpBlock2D",), "block_out_channels": (8,)}
    sizes = {"layers_per_block": 1, "norm_num_groups": 4, "cross_attention_dim": 8, "attention_head_dim": 2}
    UNet(in_channels=2, out_channels=2, **blocks, **sizes).save_pretrained("pipeline/unet")
    image, text = torch.randn(1, 2, 4, 4), torch.randn(1, 3, 8)

    def model():
        made = UNet.from_pretrained("pipeline", subfolder="unet").requires_grad_(False)
        if is_changed:
            made.conv_in.weight.mul_(2)
        made.add_adapter(peft.LoraConfig(r=2, lora_alpha=9, init_lora_weights=False, target_modules=["to_q", "to_v"]))
        return made

    def load(path):
        made = UNet.from_pretrained(f"{path}/base" if is_changed else "pipeline/unet")
        made.load_lora_adapter(path, weight_name="pytorch_lora_weights.safetensors", prefix=None)
        return made

    assert_opens(model, load, lambda model: model(image, torch.tensor([5]), text).sample)
    assert Path("out/base").exists() == is_changed


def publish_with_a_tokenizer(folder):
    from tokenizers import Tokenizer, models

    words = Tokenizer(models.WordLevel({str(number): number for number in range(36)}, "0"))
    hf.PreTrainedTokenizerFast(tokenizer_object=words).save_pretrained(folder)
    tiny("llama").save_pretrained(folder)


def test_the_tokenizer_is_the_one_that_the_job_has_changed():
    publish_with_a_tokenizer("base")
    tokenizer = hf.AutoTokenizer.from_pretrained("base")

    def model():
        return Model.from_pretrained("base")

    assert job_of(model).frontend.model_folder().files["tokenizer.json"] == Path("base/tokenizer.json").read_bytes()
    tokenizer.add_special_tokens({"pad_token": "<pad>"})
    exported(job_of(model), Path("out"))
    assert hf.AutoTokenizer.from_pretrained("out").pad_token_id == 36


def test_so_it_is_if_only_its_rules_differ_and_the_model_is_named_through_a_link():
    from tokenizers.normalizers import Lowercase

    publish_with_a_tokenizer("base")
    Path("link").symlink_to("base")
    tokenizer = hf.AutoTokenizer.from_pretrained("base")
    tokenizer.backend_tokenizer.normalizer = Lowercase()
    assert b"Lowercase" in job_of(lambda: Model.from_pretrained("link")).frontend.model_folder().files["tokenizer.json"]


def test_a_grown_model_does_not_get_the_published_tokenizer():
    def model():
        (made := Model.from_pretrained("base")).resize_token_embeddings(44, mean_resizing=False)
        return made

    publish_with_a_tokenizer("base")
    folder = job_of(model).frontend.model_folder()
    assert "tokenizer.json" not in folder.files and "tokenizer=" in folder.notes[0] and not folder.refusal


@pytest.mark.parametrize("has_tokenizer", [False, True])
def test_a_model_from_another_cache_is_exported_with_no_hub_in_reach(has_tokenizer):
    publish = publish_with_a_tokenizer if has_tokenizer else tiny("llama").save_pretrained
    publish(f"mine/models--lab--tiny/snapshots/{'a' * 40}")
    folder = job_of(
        lambda: lora(Model.from_pretrained("lab/tiny", revision="a" * 40, cache_dir="mine"))
    ).frontend.model_folder()
    assert not folder.refusal and folder.names_a_base and ("tokenizer.json" in folder.files) == has_tokenizer


@pytest.mark.processes
def test_a_job_whose_folder_would_differ_trains_and_is_told_so_at_its_start(capfd):
    def model():
        drawn.UNSAVED["hook"](made := tiny("llama"))
        return made

    meshcut.train(job_of(model), steps=1, run_dir="run")
    assert re.search(r"(?s)something else from \S+drawn_exports.py:\d+ on.*--unproved", "".join(capfd.readouterr()))
    with pytest.raises(meshcut.BadInput, match="would open as another one"):
        meshcut.export("run", "out", huggingface=True)
    with pytest.warns(UserWarning, match="opens as another model"):
        meshcut.export("run", "out", huggingface=True, unproved=True)
    assert Model.from_pretrained("out")


def test_a_model_from_outside_make_can_be_given_other_weights():
    from safetensors.torch import save_file

    from tests.weights.support import start_of

    linear = torch.nn.Linear(7, 2)
    save_file(torch.nn.Linear(7, 2).state_dict(), "other.safetensors")

    def step(model, optimizer, ids):
        model(ids.float()).sum().backward()
        optimizer.step()
        optimizer.zero_grad()
        return {}

    job = meshcut.torch.job({"data": 1}, lambda: (linear, torch.optim.Adam(linear.parameters())), step, drawn.batch)
    assert len(start_of(job, "params=other.safetensors").choice.arrays) == 2


def test_a_model_from_outside_make_may_have_pytorchs_last_bits_in_its_table_of_positions():
    model = tiny("llama", head_dim=64, rope_parameters={"rope_type": "default", "rope_theta": 1e5})
    assert not job_of(lambda: model).frontend.model_folder().refusal


def test_a_step_may_begin_with_a_frozen_adapter():
    def call(model):
        model.set_adapter("default")
        with torch.no_grad():
            reference = model(IDS).logits
        model.set_adapter("second")
        return model(IDS).logits - reference

    tiny("llama").save_pretrained("base")
    folder = job_of(lambda: drawn.second_adapter(Model.from_pretrained("base")), call).frontend.model_folder()
    assert not folder.refusal and json.loads(folder.files["adapter_config.json"])["r"] == 3
