"""Times what a batch loader does for a PyTorch job: getting ready, and then making and confirming each step's batch.

python -m benchmarks.pytorch.guards [LAYERS ...]       # in processor time; it runs on release 0.2.0 too
meshcut train benchmarks/pytorch/guards.py --set layers=8 --set width=256 --set pure=1 ...
"""

import statistics
import sys
import time
from functools import partial
from typing import Any

import torch
import transformers

import meshcut.torch

BATCHES = 20


def make(layers: int, width: int) -> tuple[Any, Any]:
    """Returns a Llama. The check's cost depends on the number of its operators, and not on their sizes."""
    sizes = {"hidden_size": width, "intermediate_size": 2 * width, "num_attention_heads": 2, "vocab_size": 16}
    model = transformers.LlamaForCausalLM(transformers.LlamaConfig(num_hidden_layers=layers, use_cache=False, **sizes))
    return model, torch.optim.AdamW(model.parameters())


def step(model: Any, optimizer: Any, ids: torch.Tensor) -> dict[str, Any]:
    """Takes an ordinary step."""
    (loss := model(ids, labels=ids).loss).backward()
    optimizer.step()
    optimizer.zero_grad()
    return {"loss": loss}


def build(mesh: Any, layers: Any = 2, width: Any = 16, length: Any = 8, pure: Any = "") -> meshcut.Job:
    """Returns the job. Any value of `pure` turns the check off."""
    schedule = partial(transformers.get_cosine_schedule_with_warmup, num_warmup_steps=5, num_training_steps=2000)
    model, options = partial(make, int(layers), int(width)), {"pure": True} if pure else {}
    return meshcut.torch.job(mesh, model, step, lambda n: torch.full((2, int(length)), n % 16), schedule, **options)


def main() -> None:
    """Prints the times for each number of layers."""
    make(1, 16)  # This imports the model's code.
    for layers in map(int, sys.argv[1:] or ["2", "32"]):
        job, times = build({"data": 1}, layers), []
        for number in range(BATCHES):
            start = time.process_time()
            job.batch(number)
            job.frontend.confirm_step(number)
            times.append(time.process_time() - start)
        print(f"{layers} layers: ready after {times[0]:.1f} s, and then {statistics.median(times) * 1e3:.1f} ms a step")


if __name__ == "__main__":
    main()
