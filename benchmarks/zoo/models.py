"""PyTorch models of many kinds, written as their users write them, as jobs. The batch grows with the mesh.

meshcut train benchmarks/zoo/models.py --set kind=lstm --mesh data=8
"""

import math
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import nn
from torch.nn import functional as F

Batch = dict[str, torch.Tensor]
TABLE_ROWS = 1 << 18
SMOLLM2 = {
    "vocab_size": 49152,
    "hidden_size": 576,
    "intermediate_size": 1536,
    "num_hidden_layers": 30,
    "num_attention_heads": 9,
    "num_key_value_heads": 3,
    "tie_word_embeddings": True,
}


class Tagger(nn.Module):
    def __init__(self, layer: type[nn.RNNBase], width: int, **settings: Any) -> None:
        super().__init__()
        self.embed = nn.Embedding(8192, width)
        self.recurrent = layer(width, width, batch_first=True, **settings)
        self.head = nn.Linear(width * (1 + self.recurrent.bidirectional), 32)

    def forward(self, input_ids: torch.Tensor, labels: torch.Tensor) -> Batch:
        states, _ = self.recurrent(self.embed(input_ids))
        return {"loss": F.cross_entropy(self.head(states).flatten(0, 1), labels.flatten() % 32)}


class Recommender(nn.Module):
    def __init__(self, sparse: bool) -> None:
        super().__init__()
        self.tables = nn.ModuleList(nn.EmbeddingBag(TABLE_ROWS, 64, mode="sum", sparse=sparse) for _ in range(8))
        self.top = nn.Sequential(nn.Linear(512, 512), nn.ReLU(), nn.Linear(512, 256), nn.ReLU(), nn.Linear(256, 1))

    def forward(self, ids: torch.Tensor, labels: torch.Tensor) -> Batch:
        found = torch.cat([table(ids[:, at]) for at, table in enumerate(self.tables)], 1)
        return {"loss": F.binary_cross_entropy_with_logits(self.top(found / 10).squeeze(1), labels)}


def published(name: str, head: str, **settings: Any) -> nn.Module:
    import transformers

    return getattr(transformers, name + head)(getattr(transformers, f"{name}Config")(**settings))


def with_lora() -> nn.Module:
    import peft

    adapters = peft.LoraConfig(r=16, target_modules=["q_proj", "v_proj"])
    return peft.get_peft_model(published("Llama", "ForCausalLM", **SMOLLM2), adapters)


def tokens(length: int, vocabulary: int, random: np.random.Generator, count: int) -> Batch:
    ids = torch.tensor(random.zipf(1.2, (count, length)) % vocabulary)
    return {"input_ids": ids, "labels": ids.clone()}


def images(random: np.random.Generator, count: int) -> Batch:
    pixels = random.standard_normal((count, 3, 128, 128), np.float32)
    return {"pixel_values": torch.tensor(pixels), "labels": torch.tensor(random.integers(0, 1000, count))}


def clicks(random: np.random.Generator, count: int) -> Batch:
    ids = torch.tensor(random.zipf(1.2, (count, 8, 4)) % TABLE_ROWS)
    return {"ids": ids, "labels": (ids[:, 0, 0] % 2).float()}


class Kind(NamedTuple):
    model: Callable[[], nn.Module]
    examples: Callable[[np.random.Generator, int], Batch]
    per_worker: int
    optimizer: Callable[..., torch.optim.Optimizer] = partial(torch.optim.AdamW, lr=1e-4, fused=True)


SMALL = {"vocab_size": 4096, "hidden_size": 256}
MIXTRAL = {"intermediate_size": 512, "num_hidden_layers": 4, "num_attention_heads": 4, "num_key_value_heads": 4}
MAMBA = {"num_hidden_layers": 2, "num_heads": 8, "n_groups": 1, "state_size": 64, "chunk_size": 64, "use_cache": False}
VIT = {"hidden_size": 384, "num_hidden_layers": 6, "num_attention_heads": 6, "intermediate_size": 1536}
BERT = {"num_hidden_layers": 4, "hidden_dropout_prob": 0, "attention_probs_dropout_prob": 0}
ADAGRAD = partial(torch.optim.Adagrad, lr=0.01)
classifier = partial(published, head="ForImageClassification", num_labels=1000)
language_model = partial(published, head="ForCausalLM")

KINDS = {
    "lstm": Kind(partial(Tagger, nn.LSTM, 512, bidirectional=True), partial(tokens, 48, 8192), 32),
    "gru": Kind(partial(Tagger, nn.GRU, 256, num_layers=3), partial(tokens, 128, 8192), 16),
    "recommender": Kind(partial(Recommender, sparse=False), clicks, 512, ADAGRAD),
    "sparse_recommender": Kind(partial(Recommender, sparse=True), clicks, 512, ADAGRAD),
    "mixtral": Kind(
        partial(language_model, "Mixtral", num_local_experts=16, **SMALL, **MIXTRAL), partial(tokens, 128, 4096), 4
    ),
    "mamba": Kind(partial(language_model, "Mamba2", **SMALL, **MAMBA), partial(tokens, 128, 4096), 1),
    "smollm": Kind(partial(language_model, "Llama", **SMOLLM2), partial(tokens, 256, 49152), 1),
    "lora": Kind(with_lora, partial(tokens, 256, 49152), 1),
    "bert": Kind(partial(published, "Bert", "ForMaskedLM", **BERT), partial(tokens, 128, 30522), 2),
    "resnet": Kind(partial(classifier, "ResNet"), images, 4, partial(torch.optim.SGD, lr=1e-6, momentum=0.9)),
    "convnext": Kind(partial(classifier, "ConvNext", depths=[2, 2, 2, 2]), images, 4),
    "mobilenet": Kind(
        partial(classifier, "MobileNetV2", classifier_dropout_prob=0.0), images, 8, partial(torch.optim.SGD, lr=1e-6)
    ),
    "vit": Kind(partial(classifier, "ViT", image_size=128, **VIT), images, 4),
}


def make(kind: str) -> tuple[nn.Module, torch.optim.Optimizer]:
    model = KINDS[kind].model().train()
    return model, KINDS[kind].optimizer([each for each in model.parameters() if each.requires_grad])


def batch(kind: str, workers: int, number: int) -> Batch:
    return KINDS[kind].examples(np.random.default_rng(number), KINDS[kind].per_worker * workers)


def step(model: nn.Module, optimizer: torch.optim.Optimizer, batch: Batch) -> dict[str, float]:
    loss = model(**batch)["loss"]
    loss.backward()
    optimizer.step()
    optimizer.zero_grad()
    return {"loss": loss.item()}


def build(mesh: dict[str, int], kind: str, pure: bool = False) -> Any:
    import meshcut.torch

    batches = partial(batch, kind, math.prod(mesh.values()))
    return meshcut.torch.job(mesh, partial(make, kind), step, batches, pure=bool(pure))
