"""Times what a batch loader does for a PyTorch job: getting ready, and then making each batch behind the wall.

python -m benchmarks.pytorch.guards [LAYERS ...]
"""

import sys
import time
from functools import partial
from typing import Any

import torch
import transformers

import meshcut.torch

BATCHES = 200


def make(layers: int) -> tuple[Any, Any]:
    """Returns a narrow Llama, since the guards' cost depends on the number of its objects and not on their sizes."""
    sizes = {"hidden_size": 16, "intermediate_size": 32, "num_attention_heads": 2, "vocab_size": 16}
    model = transformers.LlamaForCausalLM(transformers.LlamaConfig(num_hidden_layers=layers, **sizes))
    return model, torch.optim.AdamW(model.parameters())


def step(model: Any, optimizer: Any, ids: torch.Tensor) -> dict[str, Any]:
    """Takes an ordinary step."""
    (loss := model(ids, labels=ids).loss).backward()
    optimizer.step()
    optimizer.zero_grad()
    return {"loss": loss}


def main() -> None:
    """Prints the times for each number of layers."""
    schedule = partial(transformers.get_cosine_schedule_with_warmup, num_warmup_steps=5, num_training_steps=BATCHES)
    make(1)  # This imports the model's code.
    for layers in map(int, sys.argv[1:] or ["2", "32"]):
        job = meshcut.torch.job(
            {"data": 1}, partial(make, layers), step, lambda n: torch.full((2, 8), n % 16), schedule
        )
        start = time.perf_counter()
        job.batch(0)
        ready = time.perf_counter()
        for number in range(BATCHES):
            job.batch(1 + number)
        each_ms = (time.perf_counter() - ready) / BATCHES * 1e3
        print(f"{layers} layers: ready after {ready - start:.1f} s, and then {each_ms:.2f} ms a batch")


if __name__ == "__main__":
    main()
