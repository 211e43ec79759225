"""Trains tiny versions of Hugging Face's architectures as Meshcut translates them, and compares with eager PyTorch.

python -m benchmarks.pytorch.sweep [REGEX] [--jobs 8] [--mesh] [-v]   # cases such as "Llama.*/packed"

Each case saves a model, loads it with `from_pretrained` in `make`, takes two steps on one device, and compares the loss
and every gradient. It then checks that the exported folder loads as the weights that were trained.
"""

import argparse
import collections
import contextlib
import copy
import multiprocessing
import re
import tempfile
import traceback
import warnings
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple
from unittest import mock

import diffusers
import jax
import numpy as np
import peft
import safetensors.numpy
import torch
import transformers as hf
from benchmarks.pytorch.tiny_models import LENGTH, MODELS, ROWS, WITH_PATCHES, padded_text
from torch.nn import functional

import meshcut.torch
from tests.torch import eager_loop

CURRENT = """Llama Qwen2 Qwen3 Qwen3Moe Qwen3Next Gemma2 Gemma3 Mistral Mixtral Phi3 DeepseekV3 GptOss Olmo2 Olmoe
    GraniteMoeHybrid Lfm2""".split()  # noqa: SIM905
"""The decoders that are also trained by every recipe."""


class Recipe(NamedTuple):
    """A way to train a model. What is None is as the architecture has it."""

    prepare: Callable[[Any], Any] = lambda model: model
    loss: Callable[[Any, Any], Any] | None = None
    batch: Callable[[int], Any] | None = None
    tolerance: float = 1e-3
    options: Any = None
    """Further arguments of `from_pretrained`."""


def _packed(n):
    lengths = 3 + n + torch.arange(ROWS)[:, None]
    ids, positions = padded_text(n)["input_ids"].clamp(min=10), torch.arange(LENGTH) % lengths
    return {"input_ids": ids, "position_ids": positions, "labels": ids.where(positions > 0, -100)}


def _with_positions(n):
    """Qwen's own scripts for fine-tuning compute these in the collator."""
    batch = MODELS["Qwen2VLForConditionalGeneration"].batch(n)
    return batch | {"position_ids": batch["attention_mask"].cumsum(1) // torch.arange(1, 4).view(3, 1, 1)}


def _checkpointed(model):
    model.activation_checkpointing_enable()
    return model


def _with_all_experts(model):
    """In bfloat16 a token's best experts often tie, and rounding would choose among them."""
    for each in model.modules():
        if hasattr(each, "top_k"):
            each.top_k = model.config.num_experts_per_tok = 4
    return model


def _autocast_loss(model, batch):
    with torch.autocast("cpu", torch.bfloat16):
        return model(**batch).loss


def _with_frozen_copy(model):
    return torch.nn.ModuleDict({"policy": model, "frozen": copy.deepcopy(model).requires_grad_(False).eval()})


def _dpo_loss(models, batch):
    def log_likelihood(model):
        logits = model(batch["input_ids"], batch["attention_mask"]).logits
        return -functional.cross_entropy(logits[:, :-1].mT, batch["labels"][:, 1:], reduction="none").sum(1)

    is_pair = isinstance(models, torch.nn.ModuleDict)
    with torch.no_grad(), contextlib.nullcontext() if is_pair else models.disable_adapter():
        reference = log_likelihood(models.frozen if is_pair else models)
    return -functional.logsigmoid(
        0.1 * (log_likelihood(models.policy if is_pair else models) - reference).diff()
    ).mean()


def _distillation_loss(models, batch):
    student, teacher = models.policy(**batch), (2 * models.frozen(**batch).logits).softmax(-1)
    return student.loss + functional.kl_div(student.logits.log_softmax(-1), teacher, reduction="batchmean")


def _adapter(kind, **options):
    return Recipe(lambda model: peft.get_peft_model(model, kind(task_type="CAUSAL_LM", **options)))


RECIPES = {
    "packed": Recipe(batch=_packed, loss=lambda model, batch: model(**batch, use_cache=False).loss),
    "unpadded": Recipe(loss=lambda model, batch: model(batch["input_ids"], labels=batch["input_ids"]).loss),
    "checkpointed": Recipe(_checkpointed),
    "autocast": Recipe(_with_all_experts, _autocast_loss, tolerance=0.1),
    "dpo": Recipe(_with_frozen_copy, _dpo_loss),
    "distilled": Recipe(_with_frozen_copy, _distillation_loss),
    "lora": _adapter(peft.LoraConfig, target_modules="all-linear"),
}
_FACTORS = {"short_factor": [1.0] * 8, "long_factor": [2.0] * 8, "original_max_position_embeddings": 12}
FOR_LLAMA = {
    "eager-attention": RECIPES["packed"]._replace(options={"attn_implementation": "eager"}),
    "device-map": Recipe(options={"device_map": "auto"}),
    **{
        kind: Recipe(options={"rope_parameters": {"rope_type": kind, "rope_theta": 1e4, "factor": 2.0} | more})
        for kind, more in (("dynamic", {}), ("yarn", {}), ("longrope", _FACTORS))
    },
    "dpo-lora": RECIPES["lora"]._replace(loss=_dpo_loss),
    "dora": _adapter(peft.LoraConfig, use_dora=True),
    "rslora": _adapter(peft.LoraConfig, use_rslora=True, target_modules=["embed_tokens"], modules_to_save=["lm_head"]),
    "lora-tokens": _adapter(peft.LoraConfig, trainable_token_indices=[11, 12, 13]),
    "pissa": _adapter(peft.LoraConfig, init_lora_weights="pissa"),
    "olora": _adapter(peft.LoraConfig, init_lora_weights="olora"),
    "adalora": _adapter(peft.AdaLoraConfig, total_step=100),
    "ia3": _adapter(peft.IA3Config),
    "loha": _adapter(peft.LoHaConfig),
    "lokr": _adapter(peft.LoKrConfig),
    "oft": _adapter(peft.OFTConfig, oft_block_size=8),
    "vera": _adapter(peft.VeraConfig, r=8),
    "layer-norms": _adapter(peft.LNTuningConfig),
    "prompt": _adapter(peft.PromptTuningConfig, num_virtual_tokens=4),
    "prefix": _adapter(peft.PrefixTuningConfig, num_virtual_tokens=4),
    "p-tuning": _adapter(peft.PromptEncoderConfig, num_virtual_tokens=4, encoder_hidden_size=16),
}
CASES = {f"{name}/plain": Recipe() for name in MODELS}
CASES |= {f"{name}ForCausalLM/{way}": recipe for name in CURRENT for way, recipe in RECIPES.items()}
CASES |= {f"LlamaForCausalLM/{way}": recipe for way, recipe in FOR_LLAMA.items()}
CASES |= {f"{name}ForConditionalGeneration/positions": Recipe(batch=_with_positions) for name in WITH_PATCHES}
MESH = {"data": 2, "model": 3}
MOST_PARAMETERS = 40e6


class Case:
    """One architecture, published in a folder and trained by one recipe."""

    def __init__(self, name, folder, dtype):
        tiny, self.recipe, self.folder = MODELS[name.partition("/")[0]], CASES[name], folder
        self.dtype = dtype
        self.batch, self.loss = self.recipe.batch or tiny.batch, self.recipe.loss or tiny.loss
        with torch.device("meta"):
            assert sum(each.numel() for each in tiny.create().parameters()) < MOST_PARAMETERS, "it is not tiny"
        torch.manual_seed(0)
        model = tiny.create()
        for each in model.parameters():  # Weights that start at zero would hide the gradients behind them.
            each.data += 0.02 * torch.randn_like(each)
        model.save_pretrained(folder / "published")
        self.load = partial(type(model).from_pretrained, **self.recipe.options or {})

    def make(self):
        model = self.recipe.prepare(self.load(self.folder / "published").to(self.dtype).train())
        return model, torch.optim.SGD([each for each in model.parameters() if each.requires_grad], lr=1e-3)

    def step(self, model, optimizer, batch):
        optimizer.zero_grad()
        loss = self.loss(model, {name: x.to(self.dtype) if x.is_floating_point() else x for name, x in batch.items()})
        loss.backward()
        optimizer.step()
        return {"loss": loss} | {name: each.grad for name, each in model.named_parameters() if each.grad is not None}

    def errors(self, on_mesh=False):
        """Returns the relative error of the loss, of each gradient, and of each weight as loaded and as exported."""
        job = meshcut.torch.job(MESH if on_mesh else {"data": 1}, self.make, self.step, self.batch)
        state = eager_loop.initial_state(job)
        got = eager_loop.translated(job, state, 2, on_mesh)
        with mock.patch("torch.topk", _stable_topk), mock.patch("torch.Tensor.topk", _stable_topk):
            want = eager_loop.eager(self.make, self.step, self.batch, None, state, 2)
        errors = {name: float(got.tensors[name]) for name in state if name.startswith("checks/")}
        for n, (ours, theirs) in enumerate(zip(got.metrics, want.metrics, strict=True)):
            errors |= {
                f"{name} in step {n + 1}": eager_loop.relative_error(ours[name], theirs[name]) for name in theirs
            }
        return errors | self.errors_of_round_trip(job, state, got.tensors)

    def errors_of_round_trip(self, job, first, trained):
        """Compares the loaded weights with eager PyTorch's, and the export with what `save_pretrained` writes."""
        model = self.make()[0]
        is_adapter = isinstance(model, peft.PeftModel)  # Its own weights are drawn, and may be taken from the base's.
        loaded = {} if is_adapter else dict(model.named_parameters())
        errors = {f"loaded {name}": not np.array_equal(first[f"params/{name}"], x.data) for name, x in loaded.items()}
        for name, each in eager_loop.tensors_of(model).items():
            each.data.copy_(torch.from_numpy(np.array(trained.get(name, each.data.numpy()))))
        model._keys_to_ignore_on_save = None  # Marian would leave out weights that it has trained.
        getattr(model, "policy", model).save_pretrained(self.folder / "saved")
        self.export(job.frontend.model_folder(), trained)
        ours, theirs = (self.reloaded(self.folder / name, is_adapter).state_dict() for name in ("exported", "saved"))
        return errors | {f"exported {name}": not torch.equal(ours[name], theirs[name]) for name in theirs}

    def reloaded(self, folder, is_adapter):
        torch.manual_seed(0)
        is_adalora = self.recipe is FOR_LLAMA["adalora"]  # PEFT cannot load that one frozen.
        base = self.load(self.folder / "published" if is_adapter else folder)
        return peft.PeftModel.from_pretrained(base, folder, is_trainable=is_adalora) if is_adapter else base

    def export(self, described, state):
        if described.refusal:
            raise meshcut.BadInput(described.refusal)
        assert described.names_a_base == ("adapter_config.json" in described.files), "it has a needless base"
        (folder := self.folder / "exported").mkdir()
        for name, content in described.files.items():
            (folder / name).write_bytes(content)
        for name, file in described.weights.items():
            arrays = {
                key: np.asarray(state[each.leaf])[tuple(slice(*ends) for ends in each.box)].reshape(each.shape).copy()
                for key, each in file.arrays.items()
            }
            safetensors.numpy.save_file({key: np.asarray(x) for key, x in arrays.items()}, folder / name)


def _stable_topk(x, k, dim=-1, largest=True, sorted=True):
    """PyTorch leaves open which of several ties `topk` takes. This takes the first, as Meshcut does."""
    return torch.return_types.topk(
        [each.narrow(dim, 0, k) for each in x.sort(dim=dim, descending=largest, stable=True)]
    )


def outcome(name, on_mesh=False, dtype=torch.float32):
    """Returns a case's name, what became of it, and the details."""
    with tempfile.TemporaryDirectory() as folder:
        try:
            case = Case(name, Path(folder), dtype)
            assert case.step(*case.make(), case.batch(0))["loss"].isfinite()
        except Exception:
            return name, "does not run in eager PyTorch", traceback.format_exc(-3)
        try:
            with jax.enable_x64(dtype == torch.float64):
                errors = case.errors(on_mesh)
        except meshcut.BadInput as error:
            return name, "refused", str(error)
        except Exception:
            return name, "crashes", traceback.format_exc(-6)
    worst = max(errors, key=lambda key: np.nan_to_num(errors[key], nan=np.inf))
    details = f"{errors[worst]:.1e} at {worst}"
    if errors[worst] <= case.recipe.tolerance:
        return name, "agrees" if dtype == torch.float32 else "agrees in float64", details
    if dtype == torch.float32 and " in step " in worst and case.recipe == Recipe():
        return outcome(name, on_mesh, torch.float64)  # Deep networks with batch norms over three rows magnify rounding.
    return name, "differs", details


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="?", default="")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--mesh", action="store_true", help="plan each step, and run it on six virtual devices")
    parser.add_argument("-v", "--verbose", action="store_true", help="print the whole of each error")
    arguments, counts = parser.parse_args(), collections.Counter()
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    jax.config.update("jax_num_cpu_devices", 6)
    for library in (hf, diffusers):
        library.utils.logging.set_verbosity_error()
        library.utils.logging.disable_progress_bar()
    names = [name for name in CASES if re.search(arguments.cases, name)]
    with multiprocessing.get_context("fork").Pool(arguments.jobs, maxtasksperchild=8) as pool:
        for name, result, details in pool.imap_unordered(partial(outcome, on_mesh=arguments.mesh), names):
            print(f"{name}: {result}: {details if arguments.verbose else details.splitlines()[0]}", flush=True)
            counts[result] += 1
    print(*(f"{count:5} {result}" for result, count in counts.most_common()), sep="\n")


if __name__ == "__main__":
    main()
