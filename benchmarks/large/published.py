"""Published models at their true size, from Transformers' and Diffusers' own code and their configs alone.

    meshcut plan benchmarks/large/published.py --set name=gpt-oss-120b --mesh data=32,model=8 --target h100

`MODELS` has each one's devices and batch. `--set layers=4`, `batch=` and `length=` make one smaller. The step is the
usual one: float32 weights, autocast to bfloat16, clipping and AdamW. Nothing is annotated. `float8=tensorwise` or
`float8=rowwise` converts the linear layers with torchao, which must then be installed.

Autocast leaves Transformers' experts in float32. So the mixtures cast their weights to bfloat16 as the step begins,
as FSDP's mixed precision does. `cast=yes` or `cast=no` chooses that for any model.

Qwen3-Next's loop over chunks is replaced by examples/pytorch/delta_rule.py, unless `scan=no`.
"""

import sys
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np

LLAMA = {"model_type": "llama", "vocab_size": 128256, "num_key_value_heads": 8, "max_position_embeddings": 131072}
LLAMA_8B = LLAMA | {"hidden_size": 4096, "intermediate_size": 14336, "num_hidden_layers": 32, "num_attention_heads": 32}
LLAMA_70B = LLAMA_8B | {"hidden_size": 8192, "intermediate_size": 28672, "num_hidden_layers": 80}
LLAMA_70B |= {"num_attention_heads": 64}
GEMMA_27B = {"model_type": "gemma3_text", "hidden_size": 5376, "intermediate_size": 21504, "num_hidden_layers": 62}
GEMMA_27B |= {"num_attention_heads": 32, "num_key_value_heads": 16, "head_dim": 128, "sliding_window": 1024}
QWEN_30B = {"model_type": "qwen3_moe", "num_hidden_layers": 48, "head_dim": 128, "output_router_logits": True}
NEMOTRON_8B = {"model_type": "nemotron_h"}
NEMOTRON_LAYERS = "M-M-M-M*-M-M-M-M-M*-M-M-M-M-M*-M-M-M-M-M*-M-M-M-M-M-"
NEMOTRON_KINDS = {"M": "linear_attention", "-": "mlp", "*": "full_attention"}
VIDEO_LATENTS, VIDEO_TEXT = (16, 21, 60, 104), (512, 4096)
"""81 frames of 480 x 832, which make 32,760 tokens, and the encoded prompt."""
MEAN_DOCUMENT = 4096


@dataclass(frozen=True)
class Model:
    kind: str
    """Which target it falls under: dense, float8, mixture or long."""
    devices: int
    batch: int
    length: int
    config: dict[str, Any] = field(default_factory=dict)
    """What differs from the library's defaults, which are often the published model's."""
    is_packed: bool = False
    float8: str = ""

    @property
    def mesh(self) -> dict[str, int]:
        return {"data": self.devices // 8, "model": 8}


MODELS = {
    "llama-8b": Model("dense", 64, 256, 8192, LLAMA_8B),
    "llama-70b": Model("dense", 512, 1024, 8192, LLAMA_70B),
    "llama-70b-float8": Model("float8", 512, 1024, 8192, LLAMA_70B, float8="tensorwise"),
    "gemma-27b": Model("dense", 256, 512, 8192, GEMMA_27B),  # Five local layers to each global one.
    "qwen-30b-a3b": Model("mixture", 64, 256, 4096, QWEN_30B),
    "gpt-oss-120b": Model("mixture", 256, 1024, 4096, {"model_type": "gpt_oss"}),  # Sinks, and alternating windows.
    "deepseek-671b": Model("mixture", 1024, 4096, 4096, {"model_type": "deepseek_v3"}),  # Latent attention.
    "qwen-next-80b": Model("mixture", 256, 1024, 4096, {"model_type": "qwen3_next"}),  # Linear attention, in chunks.
    "mamba-7b": Model("long", 64, 256, 8192, {"model_type": "mamba2"}),
    "nemotron-8b": Model("long", 64, 256, 8192, NEMOTRON_8B),  # State-space layers, with attention now and then.
    "wan-14b": Model("long", 128, 128, 32760),  # Video.
    "packed-32k": Model("long", 128, 128, 32768, LLAMA_8B, is_packed=True),
    "packed-131k": Model("long", 256, 32, 131072, LLAMA_8B, is_packed=True),
}


def language_model(config: dict[str, Any], layers: int | None):
    import torch
    from transformers import AutoConfig, AutoModelForCausalLM

    if config is NEMOTRON_8B:
        config = config | {"layers_block_type": [NEMOTRON_KINDS[each] for each in NEMOTRON_LAYERS[:layers]]}
    elif layers:
        config = config | {"num_hidden_layers": layers}
    return AutoModelForCausalLM.from_config(AutoConfig.for_model(**config), dtype=torch.float32)


def video_model(layers: int | None):
    from diffusers import WanTransformer3DModel

    return WanTransformer3DModel(num_layers=layers or 40)


def text_batch(number: int, rows: int, length: int, is_packed: bool):
    """A packed row holds several documents, which Transformers tells apart by their positions."""
    random = np.random.default_rng(number)
    ids = (32000 ** random.random((rows, length), np.float32)).astype(np.int32)  # Zipf's law.
    batch = {"input_ids": ids, "labels": ids}
    if is_packed:
        places = np.arange(length)
        starts = np.where(random.random((rows, length)) < 1 / MEAN_DOCUMENT, places, 0)
        batch["position_ids"] = places - np.maximum.accumulate(starts, axis=1)
    return batch


def video_batch(number: int, rows: int):
    latents, text = (np.zeros((rows, *shape), np.float32) for shape in (VIDEO_LATENTS, VIDEO_TEXT))
    return {"latents": latents, "text": text, "noise_level": np.random.default_rng(number).random(rows, np.float32)}


def text_loss(model, batch):
    return model(**batch, use_cache=False).loss


def video_loss(model, batch):
    import torch

    level, noise = batch["noise_level"], torch.randn_like(batch["latents"])
    noisy = torch.lerp(batch["latents"], noise, level.view(-1, 1, 1, 1, 1))
    velocity = model(noisy, 1000 * level, batch["text"]).sample
    return torch.nn.functional.mse_loss(velocity.float(), noise - batch["latents"])


def build(mesh, name="llama-8b", layers=None, batch=None, length=None, float8=None, cast=None, scan="yes"):
    import torch

    import meshcut.torch

    case, layers = MODELS[name], layers and int(layers)
    rows, length, recipe = int(batch or case.batch), int(length or case.length), float8 or case.float8

    casts = cast == "yes" if cast else case.kind == "mixture"

    if case.config.get("model_type") == "qwen3_next" and scan == "yes":
        sys.path.append(str(Path(__file__).resolve().parents[2] / "examples" / "pytorch"))
        import delta_rule
        from transformers.models.qwen3_next import modeling_qwen3_next

        delta_rule.use_in(modeling_qwen3_next)

    def narrowed(model):
        weights = {name: each.bfloat16() for name, each in model.named_parameters()}
        return lambda *args, **kwargs: torch.func.functional_call(model, weights, args, kwargs)

    def make():
        model = language_model(case.config, layers) if case.config else video_model(layers)
        if recipe:
            from torchao.float8 import Float8LinearConfig, convert_to_float8_training

            config = Float8LinearConfig.from_recipe_name(recipe)
            convert_to_float8_training(model, config=config, module_filter_fn=lambda _, name: name != "lm_head")
        return model.train(), torch.optim.AdamW(model.parameters(), lr=3e-4, betas=(0.9, 0.95), fused=True)

    def step(model, optimizer, batch):
        with torch.autocast("cuda", torch.bfloat16):
            loss = (text_loss if case.config else video_loss)(narrowed(model) if casts else model, batch)
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
        return {"loss": loss.item()}

    def make_batch(number):
        return text_batch(number, rows, length, case.is_packed) if case.config else video_batch(number, rows)

    return meshcut.torch.job(mesh, make, step, make_batch)
