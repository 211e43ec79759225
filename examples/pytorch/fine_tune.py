"""Fine-tunes a published language model on a text file. docs/pytorch.md goes through it."""

from functools import partial
from pathlib import Path

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer, get_cosine_schedule_with_warmup

import meshcut.torch


def build(mesh, name="HuggingFaceTB/SmolLM2-135M-Instruct", text=Path(__file__).parents[1] / "demo.txt"):
    ids = torch.tensor(AutoTokenizer.from_pretrained(name)(Path(text).read_text("utf-8-sig")).input_ids)

    def make():
        model = AutoModelForCausalLM.from_pretrained(name, dtype=torch.float32).train()
        return model, torch.optim.AdamW(model.parameters(), lr=1e-4)

    def step(model, optimizer, ids):
        loss = model(ids, labels=ids).loss
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
        return {"loss": loss.item()}

    schedule = partial(get_cosine_schedule_with_warmup, num_warmup_steps=5, num_training_steps=100)
    return meshcut.torch.job(mesh, make, step, ids.unfold(0, 64, 16), schedule, batch_size=8)
