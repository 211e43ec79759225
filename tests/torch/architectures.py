"""Public architectures, unmodified but tiny, in sizes that a mesh of 3 x 2 does not divide."""

from functools import partial
from typing import Any, NamedTuple

import diffusers
import numpy as np
import peft
import torch
import transformers as hf
from torch import optim

VOCABULARY, ROWS, LENGTH = 101, 5, 11
DECODER = dict(vocab_size=VOCABULARY, hidden_size=40, intermediate_size=55, num_hidden_layers=2)
DECODER |= dict(num_attention_heads=5, num_key_value_heads=1, bos_token_id=1, eos_token_id=2, pad_token_id=0)


class Architecture(NamedTuple):
    model: Any
    optimizer: Any
    batch: Any
    loss: Any = lambda model, batch: model(**batch).loss

    def make(self):
        model = self.model().train()
        return model, self.optimizer([each for each in model.parameters() if each.requires_grad])

    def step(self, model, optimizer, batch):
        loss = self.loss(model, batch)
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
        return {"loss": loss.item()}


def text(n):
    """Rows of several lengths, padded as a tokenizer pads them."""
    generator = np.random.default_rng(n)
    mask = np.arange(LENGTH) < generator.integers(4, LENGTH + 1, (ROWS, 1))
    ids = generator.integers(3, VOCABULARY, (ROWS, LENGTH)) * mask
    return {"input_ids": ids, "attention_mask": mask.astype(np.int64), "labels": np.where(mask, ids, -100)}


def images(n):
    generator = np.random.default_rng(n)
    return {
        "pixel_values": generator.normal(size=(ROWS, 3, 20, 20)).astype("f"),
        "labels": generator.integers(0, 7, ROWS),
    }


def noisy_images(n):
    generator = np.random.default_rng(n)
    clean, noise = generator.normal(size=(2, ROWS, 3, 10, 10)).astype("f")
    return {"clean": clean, "noise": noise, "time": generator.integers(0, 1000, ROWS)}


def denoising_loss(model, batch):
    noisy = diffusers.DDPMScheduler().add_noise(batch["clean"], batch["noise"], batch["time"])
    return torch.nn.functional.mse_loss(model(noisy, batch["time"]).sample, batch["noise"])


def llama():
    model = hf.LlamaForCausalLM(hf.LlamaConfig(**DECODER, tie_word_embeddings=True))
    model.activation_checkpointing_enable()
    return model


def gpt2():
    dropout = dict(resid_pdrop=0, embd_pdrop=0, attn_pdrop=0)
    return hf.GPT2LMHeadModel(hf.GPT2Config(vocab_size=VOCABULARY, n_embd=35, n_layer=2, n_head=5, **dropout))


def t5():
    sizes = dict(vocab_size=VOCABULARY, d_model=35, d_kv=7, d_ff=55, num_layers=2, num_heads=5)
    return hf.T5ForConditionalGeneration(hf.T5Config(**sizes, dropout_rate=0.0, decoder_start_token_id=0))


def bert():
    sizes = dict(vocab_size=VOCABULARY, hidden_size=35, intermediate_size=55, num_hidden_layers=2)
    dropout = dict(hidden_dropout_prob=0.0, attention_probs_dropout_prob=0.0)
    return hf.BertForMaskedLM(hf.BertConfig(**sizes, **dropout, num_attention_heads=5))


def vit():
    sizes = dict(hidden_size=35, intermediate_size=55, num_hidden_layers=2, num_attention_heads=5)
    return hf.ViTForImageClassification(hf.ViTConfig(**sizes, image_size=20, patch_size=5, num_labels=7))


def resnet():
    sizes = dict(embedding_size=7, hidden_sizes=[7, 13], depths=[1, 1], layer_type="basic")
    return hf.ResNetForImageClassification(hf.ResNetConfig(**sizes, num_labels=7))


def unet():
    blocks = dict(down_block_types=("DownBlock2D", "AttnDownBlock2D"), up_block_types=("AttnUpBlock2D", "UpBlock2D"))
    sizes = dict(block_out_channels=(10, 20), layers_per_block=1, norm_num_groups=5, attention_head_dim=4)
    return diffusers.UNet2DModel(10, **blocks, **sizes)


def mixtral():
    return hf.MixtralForCausalLM(
        hf.MixtralConfig(**DECODER | {"intermediate_size": 52}, num_local_experts=5, output_router_logits=True)
    )


def lora():
    config = peft.LoraConfig(task_type="CAUSAL_LM", r=5, target_modules="all-linear")
    return peft.get_peft_model(hf.Qwen3ForCausalLM(hf.Qwen3Config(**DECODER, head_dim=8)), config)


adamw, sgd = partial(optim.AdamW, lr=1e-3), partial(optim.SGD, lr=0.05, momentum=0.9)
ARCHITECTURES = {
    "llama": Architecture(llama, adamw, text),
    "gpt2": Architecture(gpt2, sgd, text),
    "t5": Architecture(t5, partial(optim.Adagrad, lr=1e-2, initial_accumulator_value=1e-4), text),
    "bert": Architecture(bert, partial(optim.Adadelta, lr=1.0), text),
    "vit": Architecture(vit, partial(optim.RMSprop, lr=1e-4, eps=1e-4), images),
    "resnet": Architecture(resnet, sgd, images),
    "unet": Architecture(unet, sgd, noisy_images, denoising_loss),
    "mixtral": Architecture(mixtral, adamw, text),
    "lora": Architecture(lora, partial(optim.NAdam, lr=1e-3), text),
}
