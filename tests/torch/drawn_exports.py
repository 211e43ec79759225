"""Draws a way to load, alter, wrap and adapt a model, and checks its export against the library's own loader.

python -m tests.torch.drawn_exports FIRST_SEED LAST_SEED
"""

import contextlib
import os
import random
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import huggingface_hub
import jax
import numpy as np
import peft
import torch
import transformers as hf
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

import meshcut.torch
from meshcut.weights.huggingface import export_huggingface
from tests.torch.eager_loop import relative_error
from tests.torch.test_round_trip import InMemory, first_state

Model = hf.AutoModelForCausalLM
SIZES = {"vocab_size": 40, "hidden_size": 16, "intermediate_size": 24, "num_hidden_layers": 2, "head_dim": 8}
SIZES |= {"num_attention_heads": 2, "num_key_value_heads": 1, "initializer_range": 0.3}
SIZES |= {"pad_token_id": None, "bos_token_id": 1, "eos_token_id": 2}
KINDS = {
    "llama": {},
    "qwen3": {"tie_word_embeddings": True},
    "gemma2": {"sliding_window": 4},
    "mixtral": {"num_local_experts": 3},
    "glm4_moe": {"n_routed_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 8},
}
IDS = torch.tensor(np.random.default_rng(0).integers(3, 40, (2, 7)))


def tiny(kind, **more):
    return Model.from_config(hf.AutoConfig.for_model(kind, **SIZES | KINDS[kind] | more))


def publish(kind):
    """Writes, into the working directory, all that the ways to load need."""
    torch.manual_seed(0)
    tiny(kind).save_pretrained("base", max_shard_size="8KB")
    tiny(kind).save_pretrained("base/tuned")
    torch.save(tiny(kind).state_dict(), "tuned.pt")
    lora(Model.from_pretrained("base")).save_pretrained("first")
    (Path("hub/models--lab--tiny/refs")).mkdir(parents=True)
    for branch, commit in {"main": "a" * 40, "early": "b" * 40}.items():
        tiny(kind).save_pretrained(f"hub/models--lab--tiny/snapshots/{commit}")
        Path(f"hub/models--lab--tiny/refs/{branch}").write_text(commit)


def from_a_pickle(kind):
    (model := Model.from_pretrained("base")).load_state_dict(torch.load("tuned.pt"))
    return model


AS_PUBLISHED = {
    "relative": lambda kind: Model.from_pretrained("base"),
    "eager": lambda kind: Model.from_pretrained(os.path.abspath("base"), attn_implementation="eager"),
    "on the mesh": lambda kind: Model.from_pretrained("base", device_map="auto", use_cache=False),
    "hub": lambda kind: Model.from_pretrained("lab/tiny"),
}
LOADS = AS_PUBLISHED | {
    "revision": lambda kind: Model.from_pretrained("lab/tiny", revision="early"),
    "random": tiny,
    "pickle": from_a_pickle,
    "subfolder": lambda kind: Model.from_pretrained("base", subfolder="tuned"),
    "rounded": lambda kind: Model.from_pretrained("base", dtype=torch.bfloat16).float(),
    "rope": lambda kind: Model.from_pretrained(
        "base", rope_parameters={"rope_type": "linear", "factor": 4.0, "rope_theta": 1e4}
    ),
    "epsilon": lambda kind: Model.from_pretrained("base", rms_norm_eps=0.1),
    "merged": lambda kind: peft.PeftModel.from_pretrained(Model.from_pretrained("base"), "first").merge_and_unload(),
}


def prune(model):
    del model.model.layers[-1]
    model.config.num_hidden_layers = 1
    if getattr(model.config, "layer_types", None):
        model.config.layer_types = model.config.layer_types[:1]


def swap_projections(model):
    attention = model.model.layers[0].self_attn
    attention.k_proj, attention.v_proj = attention.v_proj, attention.k_proj


def untie(model):
    model.lm_head.weight = torch.nn.Parameter(2 * model.lm_head.weight.detach())


def scale_positions(model):
    model.model.rotary_emb.inv_freq.mul_(3)


def watch(module, given, result):
    result.norm()


def replace_forward(model):
    head = model.lm_head
    head.forward = lambda x: type(head).forward(head, x).tanh()


HARMLESS = {
    "pad token": lambda model: setattr(model.config, "pad_token_id", 5),
    "no cache": lambda model: setattr(model.config, "use_cache", False),
    "checkpointing": lambda model: model.activation_checkpointing_enable(),
    "input gradients": lambda model: model.enable_input_require_grads(),
    "watching hook": lambda model: model.model.norm.register_forward_hook(watch),
    "own loss": lambda model: setattr(model, "loss_function", lambda logits, *_, **__: logits.square().mean()),
}
SAVED = {
    "scaled": lambda model: model.model.norm.weight.data.add_(0.5),
    "one row": lambda model: model.model.embed_tokens.weight.data[int(IDS[0, 0])].zero_(),
    "transposed": lambda model: (x := model.model.layers[0].self_attn.q_proj.weight.data).copy_(x.T.clone()),
    "swapped": swap_projections,
    "pruned": prune,
    "resized": lambda model: model.resize_token_embeddings(44, mean_resizing=False),
    "untied": untie,
    "shared": lambda model: setattr(model.model.layers[0], "input_layernorm", model.model.norm),
    "end of text": lambda model: setattr(model.generation_config, "eos_token_id", 7),
}
"""A folder can hold these changes, but the published base lacks them."""
UNSAVED = {
    "hook": lambda model: model.model.norm.register_forward_hook(lambda module, given, result: 2 * result),
    "forward": replace_forward,
    "attribute": lambda model: setattr(model.model.layers[0].self_attn, "scaling", 2.0),
    "positions": scale_positions,
    "other module": lambda model: setattr(model.model, "norm", torch.nn.LayerNorm(16, bias=False)),
    "bias": lambda model: setattr(
        model.lm_head, "bias", torch.nn.Parameter(torch.arange(model.lm_head.out_features) / 9)
    ),
    "stale config": lambda model: setattr(model.config, "rms_norm_eps", 1.0),
}
"""No folder can hold these, so the export must be refused."""


class Passing(torch.nn.Module):
    """A wrapper of the user's own."""

    def __init__(self, inner):
        super().__init__()
        self.inner = inner

    def forward(self, *args, **kwargs):
        return self.inner(*args, **kwargs)


def each_layer(wrap):
    def wrapped(model):
        for number, layer in enumerate(model.model.layers):
            model.model.layers[number] = wrap(layer)

    return wrapped


WRAPPERS = {
    "none": lambda model: None,
    "compiled layers": each_layer(torch.compile),
    "compiled body": lambda model: setattr(model, "model", torch.compile(model.model)),
    "checkpoint wrappers": each_layer(checkpoint_wrapper),
    "own wrappers": each_layer(Passing),
    "dropout": lambda model: setattr(model.model, "norm", torch.nn.Sequential(torch.nn.Dropout(0.1), model.model.norm)),
}
OUTSIDE = {"none": lambda model: model, "compiled": torch.compile, "held": Passing}


def lora_config(**options):
    usual = {"task_type": "CAUSAL_LM", "r": 2, "target_modules": ["q_proj", "v_proj"], "init_lora_weights": False}
    return peft.LoraConfig(**usual | options)


def lora(model, name="default", **options):
    return peft.get_peft_model(model, lora_config(**options), name)


def second_adapter(model):
    (model := lora(model)).add_adapter("second", lora_config(r=3))
    model.set_adapter("second")
    return model


ADAPTERS = {
    "lora": lora,
    "named": lambda model: lora(model, "mine"),
    "second": second_adapter,
    "dora": lambda model: lora(model, use_dora=True, lora_dropout=0.1),
    "pissa": lambda model: lora(model, init_lora_weights="pissa"),
    "olora": lambda model: lora(model, init_lora_weights="olora"),
    "with norms": lambda model: lora(model, modules_to_save=["input_layernorm"]),
    "prompt": lambda model: peft.get_peft_model(
        model, peft.PromptTuningConfig(task_type="CAUSAL_LM", num_virtual_tokens=2)
    ),
    "all linear": lambda model: lora(model, target_modules="all-linear"),
    "inside": lambda model: model.add_adapter(lora_config()) or model,
}


class Case(NamedTuple):
    """The names of one choice from each table."""

    kind: str = "llama"
    load: str = "relative"
    changes: tuple[str, ...] = ()
    wrapper: str = "none"
    adapter: str | None = None
    outside: str = "none"

    @staticmethod
    def drawn(seed):
        draw = random.Random(seed)
        changes = draw.sample(list(HARMLESS), draw.randrange(3))
        changes += draw.sample(list(SAVED), draw.choice([0, 0, 1, 2]))
        changes += [draw.choice(list(UNSAVED))] * (draw.random() < 0.2)
        adapter = draw.choice(list(ADAPTERS)) if draw.random() < 0.7 else None
        if adapter == "prompt":  # PEFT refuses the two together.
            changes = [each for each in changes if each != "checkpointing"]
        load = draw.choice(list(draw.choice([AS_PUBLISHED, LOADS])))
        wrapper, outside = (draw.choice(["none", draw.choice(list(each))]) for each in (WRAPPERS, OUTSIDE))
        return Case(draw.choice(list(KINDS)), load, tuple(changes), wrapper, adapter, outside)

    def make(self):
        model = LOADS[self.load](self.kind)
        for name in self.changes:
            (HARMLESS | SAVED | UNSAVED)[name](model)
        WRAPPERS[self.wrapper](model)
        model = OUTSIDE[self.outside](ADAPTERS[self.adapter](model) if self.adapter else model).train()
        return model, torch.optim.SGD([each for each in model.parameters() if each.requires_grad], 0.1)

    def check(self):
        """Trains for a step and exports. It must run in an empty directory."""
        publish(self.kind)
        job = meshcut.torch.job({"data": 1}, self.make, step, batch, evaluate=outputs, eval_batch=batch)
        folder = job.frontend.model_folder()
        assert not folder.problem, folder.problem
        assert bool(folder.difference) == any(each in UNSAVED for each in self.changes), folder.difference
        if folder.difference:
            return
        state, _ = jax.jit(job.step)(first_state(job)[0], job.batch(0))
        export_huggingface(InMemory(state), folder, out := Path("out").absolute())
        with contextlib.chdir("hub"), torch.no_grad():  # A reader is in another directory.
            reader = Model if self.adapter in (None, "inside") else peft.AutoPeftModelForCausalLM
            kernel = {"attn_implementation": "eager"} if self.load == "eager" else {}
            opened = reader.from_pretrained(out, **kernel)
            got = outputs(opened, IDS)["logits"]
        assert relative_error(got, jax.jit(job.evaluate)(state, job.eval_batch(1))["logits"]) < 1e-4
        assert (opened.generation_config.eos_token_id == 7) == ("end of text" in self.changes)
        is_as_published = self.load in AS_PUBLISHED and not any(each in SAVED for each in self.changes)
        if self.adapter and is_as_published:
            assert not (out / "base").exists()


def batch(number):
    return IDS.clone()


def step(model, optimizer, ids):
    model(input_ids=ids, labels=ids, use_cache=False).loss.backward()
    optimizer.step()
    optimizer.zero_grad()
    return {}


def outputs(model, ids):
    return {"logits": model(input_ids=ids, use_cache=False).logits}


@contextlib.contextmanager
def offline_in(directory):
    """Returns a context in which a directory is the working one, and its `hub` is all that there is of the hub."""
    hub = mock.patch.multiple(huggingface_hub.constants, HF_HUB_OFFLINE=True, HF_HUB_CACHE=f"{directory}/hub")
    with contextlib.chdir(directory), mock.patch.dict(os.environ, HF_HUB_OFFLINE="1"), hub:
        yield


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        with tempfile.TemporaryDirectory() as directory, offline_in(directory):
            try:
                Case.drawn(seed).check()
                print(seed, "agrees", flush=True)
            except Exception as error:
                print(seed, "FAILS", Case.drawn(seed), repr(error)[:600], flush=True)
