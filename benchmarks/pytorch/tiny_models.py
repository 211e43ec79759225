"""Tiny versions of the architectures in Transformers and Diffusers, each with a batch and a loss, for sweep.py.

A Transformers model gets its default configuration with every size made small, so its code runs as published.
"""

import inspect
import re
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import diffusers
import torch
import transformers as hf
from transformers.models.auto import modeling_auto

VOCABULARY, ROWS, LENGTH, LAYERS, PIXELS, END_TOKEN, IMAGE_TOKEN = 128, 3, 16, 4, 32, 3, 5
SIZES = {
    VOCABULARY: r"(src_|tgt_|decoder_|encoder_)?vocab_size(_per_layer_input)?",
    64: r"hidden_size|d_model|n_embd|dim|emb_dim|embed_dim|embedding_size|word_embed_proj_dim|out_hidden_size"
    r"|projection_dim|projection_size|lru_width|attention_hidden_size|max_position_embeddings|n_positions",
    48: r".*intermediate_size(_mlp)?|.*ffn_dim|d_ff|d_inner|dff|dim_ff|ffn_hidden_size|hidden_dim",
    PIXELS: r"image_size",
    16: r"(swa_|global_|v_|linear_key_|linear_value_|linear_|index_)?head_dim|d_kv|d_head|dim_head|kv_channels"
    r"|(kv|q|o)_lora_rank|hidden_size_per_layer_input",
    8: r"qk_[nr]ope_head_dim|rotary_dim|patch_size|sliding_window|local_attention|attention_chunk_size|index_topk"
    r"|(mamba_)?chunk_size|(ssm_)?state_size|mamba_d_state",
    4: r"(num|encoder|decoder)_attention_heads|n_heads?|num_heads|num_key_value_heads|linear_num_.*heads|index_n_heads"
    r"|(num|n)_(local_|routed_)?experts|moe_num_experts|zero_expert_num|mamba_(n|num)_heads"
    r"|(num|n)_(hidden_|encoder_|decoder_)?layers?|(en|de)coder_layers",
    2: r"num_experts_per_tok(en)?|moe_top_?k|moe_k|top_k_experts",
    1: r"n_groups?|topk_group|mamba_n_groups|first_k_dense_replace|(bos|decoder_start|cls)_token_id",
    END_TOKEN: r"(eos|sep|forced_eos)_token_id",
    0: r"pad_token_id|num_kv_shared_layers",
    IMAGE_TOKEN: r"image_token_(id|index)",
}
RANDOM = r".*(drop|jitter).*"
"""These rates become zero, because random bits differ from PyTorch's."""
REQUIRED = r"pad_token_id|.*_experts(_per_tok)?|head_dim|num_key_value_heads|vocab_size"
"""These get a size even where the default is None."""
GROUPED_HEADS = {"num_key_value_heads": 2}
WITH_PATCHES = ("Qwen2VL", "Qwen2_5_VL", "Qwen3VL", "Qwen3VLMoe", "Qwen3_5", "Qwen3_5Moe")
_MROPE = {"rope_parameters": {"rope_type": "default", "rope_theta": 1e4, "mrope_section": [2, 3, 3]}}
_QWEN_VL = {"text_config": _MROPE, "vision_config": {"depth": 2, "deepstack_visual_indexes": [0]}}
ADJUSTED: dict[str, dict[str, Any]] = {
    "mamba2": {"head_dim": 32},
    "bamba": {"mamba_d_head": 32, "attn_layer_indices": [1]},
    "granitemoehybrid": {"mamba_d_head": 32, "layer_types": ["mamba", "attention"] * 2},
    "jamba": {"attn_layer_period": 2, "attn_layer_offset": 1},
    "lfm2_moe": {"layer_types": ["conv", "full_attention"] * 2},
    "gpt_neo": {"attention_types": [[["global", "local"], 2]]},
    "cpmant": {"init_std": 0.02},
    "cvt": {"drop_path_rate": [0.0] * 3},
    "dots1": {"n_shared_experts": 1},
    "zaya": {"num_experts_per_tok": 1},
    **{name: {"attention_hidden_size": 128} for name in ("zamba", "zamba2")},
    **{name: {"decoder_start_token_id": 0} for name in ("t5", "longt5", "switch_transformers")},
    **{name: {"patch_size": 2} for name in ("convnext", "convnextv2", "mobilevitv2")},
    **{name: {"num_heads": [2, 4], "depths": [2, 2], "window_size": 2} for name in ("swin", "swinv2", "donut-swin")},
    "falcon_h1": {"mamba_d_head": 16, "mamba_d_ssm": 64},
    "whisper": {"num_mel_bins": 8, "max_source_positions": LENGTH},
    "gemma3": {"mm_tokens_per_image": 4},
    **dict.fromkeys(("qwen2_vl", "qwen2_5_vl", "qwen3_vl", "qwen3_vl_moe", "qwen3_5", "qwen3_5_moe"), _QWEN_VL),
}
"""Sizes that must fit others in a way that `SIZES` cannot know."""


class Tiny(NamedTuple):
    """An architecture, and how its users train it."""

    create: Callable[[], Any]
    batch: Callable[[int], dict[str, Any]]
    loss: Callable[[Any, dict[str, Any]], Any] = lambda model, batch: model(**_accepted(model, batch)).loss


def _accepted(model, batch):
    has_no_mask = "attention_mask" not in (names := inspect.signature(model.forward).parameters) and len(names) > 2
    return {name: each for name, each in batch.items() if name != "attention_mask" or not has_no_mask}


def shrunk(config, adjusted):
    """Returns a configuration like this one, with small sizes and a layer of each kind."""
    defaults, changes = config.to_dict(), {}
    for name, value in defaults.items():
        if isinstance(part := vars(config).get(name), hf.PreTrainedConfig):
            changes[name] = shrunk(part, adjusted.get(name, {})).to_dict()
        elif isinstance(value, float) and re.fullmatch(RANDOM, name):
            changes[name] = 0.0
        elif type(value) is int or (value is None and re.fullmatch(REQUIRED, name)):
            changes.update((name, size) for size, names in SIZES.items() if re.fullmatch(names, name))
        elif isinstance(value, list) and len(value) == defaults.get("num_hidden_layers") and "layer" in name:
            changes[name] = ([each for at, each in enumerate(value) if each not in value[:at]] * LAYERS)[:LAYERS]
    if "num_key_value_heads" in changes and defaults["num_key_value_heads"] != defaults.get("num_attention_heads"):
        changes |= GROUPED_HEADS
    if defaults.get("qk_rope_head_dim"):  # With latent attention, this decides the size of a head.
        changes.pop("head_dim", None)
    parts = [name for name in adjusted if name.endswith("_config")]
    return type(config)(**changes | {name: value for name, value in adjusted.items() if name not in parts})


def _generator(n):
    return torch.Generator().manual_seed(n)


def _normal(n, *shape):
    return torch.randn(ROWS, *shape, generator=_generator(n + sum(shape)))


def padded_text(n):
    """Returns rows of several lengths, padded as a tokenizer pads them."""
    mask = torch.arange(LENGTH) < torch.randint(8, LENGTH + 1, (ROWS, 1), generator=_generator(n))
    ids = torch.randint(10, VOCABULARY, (ROWS, LENGTH), generator=_generator(n)) * mask
    return {"input_ids": ids, "attention_mask": mask.long(), "labels": ids.where(mask, -100)}


def _labelled_text(n):
    batch = padded_text(n)
    batch["input_ids"][torch.arange(ROWS), batch["attention_mask"].sum(1) - 1] = END_TOKEN
    return batch | {"labels": (torch.arange(ROWS) + n) % 2}


def _images(n):
    return {"pixel_values": _normal(n, 3, PIXELS, PIXELS), "labels": (torch.arange(ROWS) + n) % 2}


def _captioned(count, n):
    """Returns text that begins with `count` tokens, which stand for an image."""
    starts = {"input_ids": IMAGE_TOKEN, "attention_mask": 1, "labels": -100}
    text = {name: torch.nn.functional.pad(x, (count, 0), value=starts[name]) for name, x in padded_text(n).items()}
    return _images(n) | text


def _with_types(count, n, name="token_type_ids"):
    return (batch := _captioned(count, n)) | {name: (batch["input_ids"] == IMAGE_TOKEN).long()}


def _patches(n):
    patches = {"pixel_values": _normal(n, 16, 384).flatten(0, 1), "image_grid_thw": torch.tensor([[1, 4, 4]] * ROWS)}
    return _with_types(4, n, "mm_token_type_ids") | patches


def _tiles(n):
    return _captioned(4, n) | {"pixel_values": _normal(n, 1, 3, PIXELS, PIXELS)}


def _contrastive_loss(model, batch):
    return model(batch["input_ids"], batch["pixel_values"], batch["attention_mask"], return_loss=True).loss


def _transformer(class_name, *batch_and_loss):
    def create():
        kind = getattr(hf, class_name)
        return kind(shrunk(kind.config_class(), ADJUSTED.get(kind.config_class.model_type, {})))

    return class_name, Tiny(create, *batch_and_loss)


def _diffuser(class_name, config, shapes, **constants):
    """`shapes` are those of the model's inputs, without the batch's dimension."""

    def batch(n):
        inputs = {name: _normal(n, *shape) for name, shape in shapes.items()} | constants
        return inputs | ({"timestep": inputs["timestep"].abs()} if "timestep" in inputs else {})

    create = partial(getattr(diffusers, class_name), **config)
    return class_name, Tiny(create, batch, lambda model, batch: (model(**batch).sample - 1).square().mean())


def _transformers():
    tasks = {"CAUSAL_LM": padded_text, "MASKED_LM": padded_text, "SEQ_TO_SEQ_CAUSAL_LM": padded_text}
    for task, batch in (tasks | {"IMAGE_CLASSIFICATION": _images}).items():
        for names in getattr(modeling_auto, f"MODEL_FOR_{task}_MAPPING_NAMES").values():
            yield _transformer(names if isinstance(names, str) else names[0], batch)
    for name in ("Bert", "ModernBert", "DebertaV2", "Bart", "T5", "Llama", "Qwen3"):
        yield _transformer(f"{name}ForSequenceClassification", _labelled_text)
    multimodal = {
        "Whisper": lambda n: {"input_features": _normal(n, 8, 2 * LENGTH), "labels": padded_text(n)["labels"]},
        "Llava": partial(_captioned, 16),
        "Gemma3": partial(_with_types, 4),
        "PaliGemma": partial(_with_types, 16),
        "Mistral3": lambda n: _captioned(4, n) | {"image_sizes": torch.full((ROWS, 2), PIXELS)},
        **dict.fromkeys(("Idefics3", "SmolVLM"), _tiles),
        **dict.fromkeys(WITH_PATCHES, _patches),
    }
    yield from (_transformer(f"{name}ForConditionalGeneration", batch) for name, batch in multimodal.items())
    yield from (_transformer(name, partial(_captioned, 0), _contrastive_loss) for name in ("CLIPModel", "SiglipModel"))


def _diffusers():
    def blocks(down, up):
        return {"down_block_types": down, "up_block_types": up, "block_out_channels": (32, 64), "layers_per_block": 1}

    image, text = {"sample": (4, 8, 8), "timestep": ()}, {"encoder_hidden_states": (6, 16)}
    plain = blocks(("DownBlock2D", "AttnDownBlock2D"), ("AttnUpBlock2D", "UpBlock2D"))
    yield _diffuser("UNet2DModel", plain | {"in_channels": 4}, image)
    crossed = blocks(("CrossAttnDownBlock2D", "DownBlock2D"), ("UpBlock2D", "CrossAttnUpBlock2D"))
    yield _diffuser("UNet2DConditionModel", crossed | {"cross_attention_dim": 16}, image | text)
    coders = blocks(("DownEncoderBlock2D",) * 2, ("UpDecoderBlock2D",) * 2)
    yield _diffuser("AutoencoderKL", coders, {"sample": (3, 8, 8)})
    yield _diffuser("VQModel", coders, {"sample": (3, 8, 8)})
    small = {"num_layers": 2, "attention_head_dim": 16, "num_attention_heads": 2, "in_channels": 4}
    latent, video = {"hidden_states": (4, 8, 8), "timestep": ()}, {"hidden_states": (4, 2, 8, 8), "timestep": ()}
    yield _diffuser("PixArtTransformer2DModel", small | {"sample_size": 8, "cross_attention_dim": 16}, latent | text)
    joint, pooled = {"joint_attention_dim": 16, "pooled_projection_dim": 8}, {"pooled_projections": (8,)}
    yield _diffuser("SD3Transformer2DModel", small | joint | {"caption_projection_dim": 32}, latent | text | pooled)
    tokens = {"hidden_states": (9, 4), "timestep": ()} | text
    ids = {"img_ids": torch.arange(27.0).view(9, 3), "txt_ids": torch.zeros(6, 3)}
    yield _diffuser("FluxTransformer2DModel", small | joint | {"axes_dims_rope": (4, 6, 6)}, tokens | pooled, **ids)
    sana = {"num_cross_attention_heads": 2, "cross_attention_head_dim": 16, "cross_attention_dim": 32}
    yield _diffuser("SanaTransformer2DModel", small | sana | {"caption_channels": 16}, latent | text)
    yield _diffuser("WanTransformer3DModel", small | {"text_dim": 16, "ffn_dim": 48}, video | text)


MODELS = dict([*_transformers(), *_diffusers()])
